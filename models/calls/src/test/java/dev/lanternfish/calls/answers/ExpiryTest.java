package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.DAY;
import static dev.lanternfish.calls.answers.Samples.NAMESPACE;
import static dev.lanternfish.calls.answers.Samples.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.AnswerLifetime;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest {
  private static final AnswerLifetime LOWERED =
      AnswerLifetime.of(Duration.ofDays(30)).changedTo(Duration.ofDays(1), NOW);

  private final WatchedStore store = new WatchedStore();
  private final DirectManifests manifests = new DirectManifests(store);
  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRaisedTtlKeepsEarlierAnswers(boolean merged) {
    long bought = NOW - 40 * DAY;
    List<Entry> entries =
        new Samples()
            .entries(50, 9).stream()
                .map(
                    each ->
                        Entry.of(each.key(), new Stored(bought, bought + 31 * DAY, 1, new byte[9])))
                .toList();
    store.put(
        CacheNamespace.prefix(NAMESPACE.id()) + Segment.Name.of(bought, 1, entries),
        Segment.encode(entries));
    AnswerLifetime raised =
        AnswerLifetime.of(Duration.ofDays(30)).changedTo(Duration.ofDays(365), bought + DAY);
    var lifetimes = new Lifetimes(Map.of(NAMESPACE.id(), raised));
    if (merged) {
      manifests.merge(AnswerFile.list(store, ""), NOW, raised);
      entries = entries.stream().map(each -> each.keptFor(raised)).toList();
    }

    String file = AnswerFile.list(store, "").getFirst().key();
    manifests.enterAll();
    byte[] content = store.get(file).orElseThrow();
    store.delete(file);
    assertThat(manifests.missingFiles().orElseThrow()).hasMessageContaining(file);
    store.put(file, content);

    try (var worker = new Worker(folder.resolve("worker"), store, 1 << 30)) {
      Worker.deleteExpired(store, lifetimes, NOW);
      assertThat(worker.find(entries)).hasSize(50);
      Worker.deleteExpired(store, lifetimes, NOW + 367 * DAY);
    }
    assertThat(manifests.missingFiles()).isEmpty();
    assertThat(AnswerFile.list(store, "")).isEmpty();
  }

  @Test
  void aWorkerWhoseClockIsFarAheadDeletesNothing() {
    List<Entry> entries = new Samples().entries(50, 9);
    store.put(
        CacheNamespace.prefix(NAMESPACE.id()) + Segment.Name.of(NOW, 1, entries),
        Segment.encode(entries));
    try (var worker = new Worker(folder.resolve("worker"), store, 1 << 30)) {
      ((DiskAnswers) worker.answers.disk)
          .upkeep.expire(Lifetimes.AS_WRITTEN, Instant.now().plus(Duration.ofDays(100)));
      assertThat(worker.find(entries)).isEqualTo(entries);
    }
  }

  /** One input is asked about again and again, and each answer is deleted at any time once due. */
  @Test
  void underAnySettingsNoAnswerIsLostEarlyOrUsedAfterItsReplacement() {
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed);
      AnswerLifetime lifetime = AnswerLifetime.of(Duration.ofDays(30));
      List<Stored> kept = new ArrayList<>();
      long newest = 0;
      for (long now = NOW; now < NOW + 200 * DAY; now += random.nextLong(1, 8 * DAY)) {
        if (random.nextInt(3) == 0) {
          lifetime = lifetime.changedTo(Duration.ofHours(1L << random.nextInt(12)), now);
        } else if (random.nextInt(4) == 0) {
          kept.add(new Stored(now, now + lifetime.ttlMillis() + DAY, 1, new byte[0]));
          newest = now;
        }
        for (Stored each : List.copyOf(kept)) {
          if (lifetime.expiry(each.storedAtMillis(), each.expiresAtMillis()) <= now
              && random.nextInt(4) == 0) {
            assertThat(now - each.storedAtMillis())
                .as("seed " + seed)
                .isGreaterThan(lifetime.ttlMillis());
            kept.remove(each);
          }
        }
        long found = kept.isEmpty() ? 0 : kept.getLast().storedAtMillis();
        if (now - found < lifetime.ttlMillis() && found >= lifetime.usableSinceMillis()) {
          assertThat(found).as("seed " + seed).isEqualTo(newest);
        }
      }
    }
  }

  @Test
  void aSettingThatHasStayedLowBringsExpiryForward() {
    AnswerLifetime lowered =
        AnswerLifetime.of(Duration.ofDays(30)).changedTo(Duration.ofDays(1), NOW + 1);
    assertThat(lowered.expiry(NOW, NOW + 31 * DAY)).isLessThan(NOW + 7 * DAY);
  }

  @Test
  void aLowSettingThatIsTakenBackInTimeCostsNoAnswer() {
    long bought = NOW - 20 * DAY;
    AnswerLifetime restored = LOWERED.changedTo(Duration.ofDays(30), NOW + 3 * DAY - 1);
    assertThat(LOWERED.expiry(bought, bought + 31 * DAY)).isEqualTo(NOW + 4 * DAY);
    assertThat(restored.expiry(bought, bought + 31 * DAY)).isEqualTo(bought + 31 * DAY);
    assertThat(restored.usableSinceMillis()).isLessThan(bought);
  }

  @Test
  void aLowSettingSparesWhatAnUnfinishedJobMayRead() {
    long bought = NOW - 20 * DAY;
    long written = bought + 31 * DAY;
    assertThat(LOWERED.sparingJobOf(NOW - 1).expiry(bought, written)).isEqualTo(written);

    AnswerLifetime besideALaterJob = LOWERED.sparingJobOf(NOW + 5 * DAY);
    assertThat(besideALaterJob.expiry(bought, written)).isEqualTo(NOW + 4 * DAY);
    assertThat(besideALaterJob.expiry(NOW + 5 * DAY, NOW + 40 * DAY))
        .as("a batch's answer, which is written to outlast its job's deadline")
        .isEqualTo(NOW + 40 * DAY);
  }
}
