package dev.lanternfish.engine.activity;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdleTimeTest {
  private static final Duration NO_TIME = Duration.ofNanos(-1);

  private final IdleTime idle = new IdleTime();

  @Test
  void aStatementIsNotIdleWhileItHasAPlan() {
    idle.setHasPlan(true);
    assertThat(idle.exceeds(NO_TIME)).isFalse();

    idle.setHasPlan(false);
    assertThat(idle.exceeds(NO_TIME)).isTrue();
  }

  @Test
  void unlessThatWaitsForItsInput() {
    idle.setHasPlan(true);

    assertThat(idle.awaiting(Stream.generate(() -> idle.exceeds(NO_TIME)).iterator()).next())
        .isTrue();
    assertThat(idle.exceeds(NO_TIME)).isFalse();
  }
}
