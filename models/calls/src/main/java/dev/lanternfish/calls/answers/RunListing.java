package dev.lanternfish.calls.answers;

import com.google.common.collect.Lists;
import dev.lanternfish.calls.answers.SegmentListing.Listed;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the runs that a namespace has, and those that it should have and lacks. Methods block. */
final class RunListing {
  private static final long MISSING_SIZE = -1;
  private static final int MOST_ATTEMPTS = 100;

  /** A worker whose clock is ahead deletes expired runs early. */
  private static final Duration CLOCK_SKEW = Duration.ofHours(12);

  private RunListing() {}

  /** Runs that have every answer that was in a run when this was called, missing ones included. */
  static List<Listed> list(ObjectStore store, long namespace) {
    String prefix = CacheNamespace.runPrefix(namespace);
    for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
      List<ObjectStore.Listed> files = listUntilSteady(store, prefix);
      Optional<List<String>> expected = Manifest.expectedRuns(store, keys(files));
      if (expected.isEmpty()) {
        continue;
      }
      List<Listed> present = SegmentListing.parse(files);
      List<Listed> absent = absent(expected.get(), present);
      if (absent.isEmpty() || Retirements.isMarked(store, namespace)) {
        return present;
      }
      // A merge writes a new manifest before it deletes anything.
      if (keys(store.list(prefix)).equals(keys(files))) {
        return Stream.concat(present.stream(), absent.stream()).toList();
      }
    }
    throw StoreException.unclear("other workers keep changing the files in " + prefix, null);
  }

  static boolean isMissing(Listed run) {
    return run.file().size() == MISSING_SIZE;
  }

  /** One listing may miss both a run and its replacement, so it lists until two agree. */
  private static List<ObjectStore.Listed> listUntilSteady(ObjectStore store, String prefix) {
    List<String> last = Listed.keys(SegmentListing.list(store, prefix));
    while (true) {
      List<ObjectStore.Listed> files = store.list(prefix);
      List<String> next = Listed.keys(SegmentListing.parse(files));
      if (next.equals(last)) {
        return files;
      }
      last = next;
    }
  }

  private static List<Listed> absent(List<String> expected, List<Listed> present) {
    Set<String> listed = Set.copyOf(Listed.keys(present));
    long mayBeExpired = System.currentTimeMillis() + CLOCK_SKEW.toMillis();
    List<ObjectStore.Listed> unlisted =
        expected.stream()
            .filter(key -> !listed.contains(key))
            .map(key -> new ObjectStore.Listed(key, MISSING_SIZE, Instant.EPOCH))
            .toList();
    return SegmentListing.parse(unlisted).stream()
        .filter(run -> run.name().expiresAtMillis() > mayBeExpired)
        .toList();
  }

  private static List<String> keys(List<ObjectStore.Listed> files) {
    return Lists.transform(files, ObjectStore.Listed::key);
  }
}
