package dev.lanternfish.scheduler.statement;

import static dev.lanternfish.scheduler.statement.AdmissionRetries.LONGEST_PAUSE_MILLIS;
import static dev.lanternfish.scheduler.statement.AdmissionRetries.MOST_EAGER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.scheduler.statement.AdmissionRetries.Waiter;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionRetriesTest {
  private final AdmissionRetries retries = new AdmissionRetries();

  private List<Waiter> join(int count) {
    return Stream.generate(retries::join).limit(count).toList();
  }

  @Test
  void aThousandWaitingUsersTryAtMostTwoHundredTimesASecond() {
    List<Waiter> all = join(1000);
    for (int early = 0; early < 5; early++) {
      all.forEach(Waiter::nextPauseMillis);
    }
    double rate = all.stream().mapToDouble(each -> 1000.0 / each.nextPauseMillis()).sum();
    assertThat(rate).isLessThan(200);
  }

  @Test
  void theOldestBehindTriesAtOnceWhenAnEagerOneLeaves() {
    List<Waiter> all = join(100_000);
    var oldest = all.get(MOST_EAGER + 1).nextTry();
    var younger = all.get(MOST_EAGER + 2).nextTry();

    all.get(MOST_EAGER).close();
    assertThat(oldest).isNotDone();

    all.getFirst().close();
    assertThat(oldest).isDone();
    assertThat(younger).isNotDone();
    assertThat(all.get(MOST_EAGER + 1).nextPauseMillis()).isEqualTo(LONGEST_PAUSE_MILLIS);
  }

  @Test
  void aStatementTriesAgainThoughThoseBeforeItNeverFit() {
    assertThat(join(MOST_EAGER + 5).getLast().nextTry()).succeedsWithin(Duration.ofSeconds(20));
  }

  @Test
  void aStatementBacksOffFromShortPausesOnceACrowdHasLeft() {
    join(100).forEach(Waiter::close);
    Waiter last = join(MOST_EAGER).getLast();
    assertThat(Stream.generate(last::nextPauseMillis).limit(7))
        .containsExactly(2L, 4L, 8L, 16L, 32L, 64L, 64L);
  }
}
