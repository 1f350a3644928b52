package dev.lanternfish.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.model.Gateway;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AccessTokensTest {
  private static final String CLIENT = "app 1:s3c+r/e:t%=";
  private static final Post POST =
      new Post("embeddings", "{\"input\":\"a\"}".getBytes(UTF_8), 1 << 16);

  private final LiveGateway live = new LiveGateway(Gateway.Api.OPENAI, Map.of("CLIENT", CLIENT));

  @BeforeEach
  void insistOnTokens() {
    configure(Map.of("oauth_client", CLIENT, "oauth_scope", "a/.default b"));
  }

  @AfterEach
  void stop() {
    live.close();
  }

  @Test
  void oneTokenServesManyRequests() {
    assertThat(List.of(status(), status(), status())).containsOnly(200);
    assertThat(tokenRequests()).isOne();
  }

  @Test
  void aTokenIsRenewedBeforeItExpires() {
    configure(Map.of("token_life", "2s"));
    await().until(() -> status() != 200 || tokenRequests() >= 4);
    assertThat(live.service.client().stats().failed).isZero();
  }

  @Test
  void aRevokedTokenIsReplacedAfterOneRefusal() {
    assertThat(status()).isEqualTo(200);
    configure(Map.of("token_generation", 1));
    assertThatThrownBy(this::status).hasMessageContaining("turned away");
    assertThat(status()).isEqualTo(200);
  }

  @Test
  void aRenewedTokenThatIsRefusedAtItsFirstUseCountsAsRevoked() {
    configure(Map.of("token_life", "2s"));
    assertThat(status()).isEqualTo(200);
    long before = tokenRequests();
    await().until(() -> live.trouble() == null && tokenRequests() >= before + 2);
    configure(Map.of("fail_with", "unauthorized"));
    assertThatThrownBy(this::status).hasMessageContaining("turned away");
  }

  @Test
  void aSecondRevocationSoonAfterIsReportedAsARefusal() {
    aRevokedTokenIsReplacedAfterOneRefusal();
    configure(Map.of("token_generation", 2));
    assertThat(List.of(status(), status())).containsExactly(401, 200);
  }

  @Test
  void aGatewayThatRefusesEveryTokenCausesNoStormOfRenewals() {
    configure(Map.of("fail_with", "unauthorized"));
    assertThat(List.of(status(), status(), status())).containsOnly(401);
    assertThat(tokenRequests()).isOne();
  }

  @Test
  void anOutageOfTheTokenServiceIsTroubleOnlyOnceTheTokenHasRunOut() {
    configure(Map.of("token_life", "4s"));
    status();
    configure(Map.of("token_service_down", true));
    await().until(() -> live.trouble() == null && tokenRequests() > 1);
    assertThat(status()).isEqualTo(200);

    assertThat(await().until(live::trouble, Objects::nonNull))
        .isEqualTo(new GatewayClient.Trouble("its token_url gave no token (HTTP 503)", false));
    configure(Map.of("token_service_down", false));
    assertThat(status()).isEqualTo(200);
  }

  @Test
  void aWrongSecretIsLastingTrouble() {
    configure(Map.of("oauth_client", "app 1:other"));
    assertThat(await().until(live::trouble, Objects::nonNull))
        .isEqualTo(
            new GatewayClient.Trouble(
                "its token_url gave no token (HTTP 401 invalid_client)", true));
  }

  private int status() {
    return live.send(POST).status();
  }

  private long tokenRequests() {
    return live.service.client().stats().tokenRequests;
  }

  private void configure(Map<String, ?> options) {
    live.service.client().configure(options);
  }
}
