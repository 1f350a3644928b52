package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.DAY;
import static dev.lanternfish.calls.answers.Samples.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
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
            new InMemoryStore(), new Lifetimes(Map.of(id, raised)), Set.of(key), Set.of());

    assertThat(succession.unaccountedFor(Set.of(key)).isEmpty()).isEqualTo(mayBeGone);
  }

  /** The oracle is a map from each text to the date of its newest answer. */
  @Test
  void aFileIsKeptExactlyIfItHasAnAnswerThatTheOthersLack() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      var store = new WatchedStore();
      Map<String, List<Entry>> contents = new HashMap<>();
      Set<String> gone = new HashSet<>();
      for (int files = 0; files < 8; files++) {
        List<Entry> entries =
            random
                .ints(random.nextInt(1, files < 4 ? 4 : 60), 0, 40)
                .distinct()
                .mapToObj(
                    text ->
                        Entry.of(
                            new CallKey(text % 3, text % 5, text, 0),
                            new Stored(NOW + random.nextInt(2), NOW + 9 * DAY, 1, new byte[1])))
                .toList();
        store.addSegment(entries);
        if (random.nextBoolean()) {
          new DirectManifests(store)
              .merge(newFiles(store, contents), NOW, AnswerLifetime.AS_WRITTEN);
        }
        String key = newFiles(store, contents).getFirst().key();
        contents.put(key, entries);
        if (files < 4) {
          gone.add(key);
        }
      }
      Set<String> kept = Sets.difference(contents.keySet(), gone);
      Map<CallKey, Long> newest = new HashMap<>();
      kept.stream()
          .flatMap(key -> contents.get(key).stream())
          .forEach(entry -> newest.merge(entry.key(), entry.storedAtMillis(), Math::max));

      assertThat(new Succession(store, Lifetimes.AS_WRITTEN, gone, kept).unaccountedFor(gone))
          .as("seed %d", seed)
          .isEqualTo(
              Sets.filter(
                  gone,
                  key ->
                      contents.get(key).stream()
                          .anyMatch(
                              each ->
                                  newest.getOrDefault(each.key(), 0L) < each.storedAtMillis())));
    }
  }

  private static List<AnswerFile> newFiles(ObjectStore store, Map<String, ?> known) {
    return AnswerFile.list(store, "").stream()
        .filter(file -> !known.containsKey(file.key()))
        .toList();
  }
}
