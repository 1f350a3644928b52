package dev.lanternfish.server;

import static dev.lanternfish.server.Secrets.ADMIN_PASSWORD;
import static dev.lanternfish.server.Secrets.CLUSTER_SECRET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
  @Test
  void theDefaultPasswordFollowsFromTheSecretAndIsNotIt() throws IOException {
    assertThat(password(Map.of(CLUSTER_SECRET, "one secret")))
        .doesNotContain("one secret")
        .isEqualTo(password(Map.of(CLUSTER_SECRET, "one secret", ADMIN_PASSWORD, "")))
        .isNotEqualTo(password(Map.of(CLUSTER_SECRET, "another")));
  }

  @Test
  void aChosenPasswordIsUsedUnlessItIsTheSecret() throws IOException {
    assertThat(password(Map.of(CLUSTER_SECRET, "s", ADMIN_PASSWORD, "p"))).isEqualTo("p");
    assertThatThrownBy(() -> password(Map.of(CLUSTER_SECRET, "s", ADMIN_PASSWORD, "s")))
        .hasMessageContaining("must differ");
  }

  @Test
  void aMissingSecretIsNamed() throws IOException {
    assertThatThrownBy(() -> password(Map.of())).hasMessageContaining("set LANTERNFISH_SECRET");
  }

  @Test
  void aChangeOfTheFileCountsOnceItHasSettledAndIsOfUse(@TempDir Path dir) throws IOException {
    String old = "the old secret of the cluster";
    String next = "the next secret of the cluster";
    Path file = Files.writeString(dir.resolve("secret"), old + "\n");
    var secrets = new Secrets(Map.of(Secrets.CLUSTER_SECRET_FILE, file.toString()));
    Reloaded<List<String>> current = secrets.clusterSecrets();
    assertThat(secrets.adminPassword()).isEqualTo(password(Map.of(CLUSTER_SECRET, old)));

    for (String useless : List.of("", next + "\ntail==\n")) {
      Files.writeString(file, useless);
      assertThat(List.of(current.poll(), current.poll())).containsOnly(false);
      assertThat(current.isFailing()).isTrue();
    }
    Files.delete(file);
    assertThat(current.poll()).isFalse();
    assertThat(current.get()).containsExactly(old);

    Files.writeString(file, "\uFEFF" + old + " \r\n\r\n" + next);
    assertThat(List.of(current.poll(), current.poll(), current.poll()))
        .containsExactly(false, true, false);
    assertThat(current.get()).containsExactly(old, next);
    assertThat(current.isFailing()).isFalse();
  }

  private static String password(Map<String, String> environment) throws IOException {
    return new Secrets(environment).adminPassword();
  }

  @Test
  void aSecretWhoseLettersWereLostInDecodingIsRefused() {
    assertThatThrownBy(() -> password(Map.of(CLUSTER_SECRET, "\uFFFD".repeat(24))))
        .hasMessageContaining("UTF-8");
  }
}
