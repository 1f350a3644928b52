package dev.lanternfish.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  @Test
  void theLastGoodKeyOutlivesTheConnectionsThatUsedIt(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("key"), "sk-last");
    var gateway =
        new Gateway(
            "main",
            URI.create("http://127.0.0.1/v1"),
            new Quota(0, 0, 0, 0),
            null,
            Duration.ofMinutes(1),
            Gateway.Http.AUTO,
            file.toString(),
            List.of(),
            null);
    new Credentials(null, gateway, Map.of(), () -> {}).target(0);
    Files.delete(file);

    assertThat(new Credentials(null, gateway, Map.of(), () -> {}).target(0).headers)
        .asString()
        .contains("sk-last");
    assertThatThrownBy(
            () -> new Credentials(null, gateway.placedAt(1), Map.of(), () -> {}).target(0))
        .as("a later gateway of that name")
        .hasMessageContaining("has none");
  }
}
