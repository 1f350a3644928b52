package dev.lanternfish.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import java.net.URI;
import java.time.Duration;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFileTest {
  private final KeyFile keys =
      KeyFile.of(
          new Gateway(
              "main",
              URI.create("http://127.0.0.1/v1"),
              new Quota(0, 0, 0, 0),
              null,
              Duration.ofMinutes(1),
              Gateway.Http.AUTO),
          UUID.randomUUID().toString());

  @BeforeEach
  void replaceAnAcceptedKey() {
    isSentAgainAfter(keys.choose("old"), 200);
    keys.choose("new");
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 401, 403})
  void theFormerKeyServesUntilItIsRefusedToo(int status) {
    assertThat(isSentAgainAfter("new", status)).isTrue();
    assertThat(isSentAgainAfter("old", 200)).isFalse();
    assertThat(keys.choose("new")).isEqualTo("old");

    isSentAgainAfter("old", status);
    assertThat(keys.choose("new")).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 403})
  void aRowThatBothKeysFailOnGetsItsRefusal(int status) {
    isSentAgainAfter("new", status);
    assertThat(isSentAgainAfter("old", status)).isFalse();

    isSentAgainAfter("new", 200);
    assertThat(isSentAgainAfter("new", status)).isFalse();
    assertThat(keys.choose("new")).isEqualTo("new");
  }

  @Test
  void refusedRowsDoNotEachBringBackARefusedKey() {
    isSentAgainAfter("new", 401);
    isSentAgainAfter("old", 400);
    isSentAgainAfter("new", 401);
    isSentAgainAfter("old", 400);

    assertThat(keys.choose("new")).isEqualTo("old");
  }

  /** Refusals come sooner than answers. */
  @Test
  void anyAnswerToTheNewKeyEndsTheDoubtThatRefusedRowsRaised() {
    Random random = new Random(6940);
    for (int change = 0; change < 200; change++) {
      String former = keys.choose(null);
      String key = "key " + change;
      isSentAgainAfter(former, 200);
      keys.choose(key);
      for (int reply = random.nextInt(6); reply > 0; reply--) {
        isSentAgainAfter(random.nextBoolean() ? key : former, random.nextBoolean() ? 400 : 403);
      }

      isSentAgainAfter(key, 200);
      isSentAgainAfter(former, 200);

      assertThat(keys.choose(key)).isEqualTo(key);
      assertThat(isSentAgainAfter(former, 403)).isTrue();
    }
  }

  private boolean isSentAgainAfter(String key, int status) {
    Target.StatusListener listener = keys.listenerFor(key);
    listener.drew(status);
    return listener.excuses(status);
  }
}
