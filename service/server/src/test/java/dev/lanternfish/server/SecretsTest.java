package dev.lanternfish.server;

import static dev.lanternfish.server.Secrets.ADMIN_PASSWORD;
import static dev.lanternfish.server.Secrets.CLUSTER_SECRET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class SecretsTest {
  @Test
  void theDefaultPasswordFollowsFromTheSecretAndIsNotIt() {
    assertThat(password(Map.of(CLUSTER_SECRET, "one secret")))
        .doesNotContain("one secret")
        .isEqualTo(password(Map.of(CLUSTER_SECRET, "one secret", ADMIN_PASSWORD, "")))
        .isNotEqualTo(password(Map.of(CLUSTER_SECRET, "another")));
  }

  @Test
  void aChosenPasswordIsUsedUnlessItIsTheSecret() {
    assertThat(password(Map.of(CLUSTER_SECRET, "s", ADMIN_PASSWORD, "p"))).isEqualTo("p");
    assertThatThrownBy(() -> password(Map.of(CLUSTER_SECRET, "s", ADMIN_PASSWORD, "s")))
        .hasMessageContaining("must differ");
  }

  @Test
  void aMissingSecretIsNamed() {
    assertThatThrownBy(() -> password(Map.of())).hasMessageContaining("set LANTERNFISH_SECRET");
  }

  private static String password(Map<String, String> environment) {
    return new Secrets(environment).adminPassword();
  }
}
