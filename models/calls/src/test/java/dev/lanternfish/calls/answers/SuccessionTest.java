package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.DAY;
import static dev.lanternfish.calls.answers.Samples.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.InMemoryStore;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SuccessionTest {
  /** The file is five days old, and was written to last for two. */
  @ParameterizedTest
  @CsvSource({"1, true", "4, false"})
  void aFileMayBeGoneOnlyIfItExpiredBeforeItsTtlWasRaised(int raisedDaysAgo, boolean mayBeGone) {
    long id = Samples.NAMESPACE.id();
    var entries = new Samples().entries(1, 1, NOW - 3 * DAY);
    String key = CacheNamespace.prefix(id) + Segment.Name.of(NOW - 5 * DAY, 1, entries);
    AnswerLifetime raised =
        AnswerLifetime.of(Duration.ofDays(1))
            .changedTo(Duration.ofDays(90), NOW - raisedDaysAgo * DAY);
    var succession =
        new Succession(
            new InMemoryStore(),
            new InMemoryStore(),
            new Lifetimes(Map.of(id, raised)),
            Set.of(key),
            Set.of(),
            Set.of());

    assertThat(succession.accountsFor(key)).isEqualTo(mayBeGone);
  }
}
