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

/**
 * Finds the runs that a namespace has, and the files that it should have and lacks. Methods block.
 */
final class RunListing {
  private static final long MISSING_SIZE = -1;
  private static final int MOST_ATTEMPTS = 100;

  /** A worker whose clock is ahead deletes expired runs early. */
  static final Duration CLOCK_SKEW = Duration.ofHours(12);

  private RunListing() {}

  /**
   * @param runs they have every answer that was in a run at the call, and include missing ones
   * @param replacements the keys of the segments of replacements that the manifest names
   */
  record Found(List<Listed> runs, List<String> replacements) {}

  static List<Listed> list(ObjectStore store, long namespace) {
    return find(store, namespace).runs();
  }

  static Found find(ObjectStore store, long namespace) {
    String prefix = CacheNamespace.runPrefix(namespace);
    for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
      List<ObjectStore.Listed> files = listUntilSteady(store, prefix);
      Optional<List<String>> expected = Manifest.expectedFiles(store, keys(files));
      if (expected.isEmpty()) {
        continue;
      }
      List<Listed> present = SegmentListing.parse(files);
      List<Listed> absent =
          absent(expected.get().stream().filter(CacheNamespace::isRun).toList(), present);
      List<String> replacements =
          expected.get().stream().filter(RunListing::isSegmentOfReplacements).toList();
      if (absent.isEmpty() || Retirements.isMarked(store, namespace)) {
        return new Found(present, replacements);
      }
      // A merge writes a new manifest before it deletes anything.
      if (keys(store.list(prefix)).equals(keys(files))) {
        return new Found(Stream.concat(present.stream(), absent.stream()).toList(), replacements);
      }
    }
    throw StoreException.unclear("other workers keep changing the files in " + prefix, null);
  }

  /** Those of the expected segments that are gone, though no merge or erasure has deleted them. */
  static List<Listed> missingSegments(
      ObjectStore store, long namespace, List<String> expected, List<Listed> present) {
    List<Listed> gone =
        absent(expected, present).stream()
            .filter(each -> store.stat(each.file().key()).isEmpty())
            .toList();
    if (gone.isEmpty() || Retirements.isMarked(store, namespace)) {
      return List.of();
    }
    List<String> stillExpected = find(store, namespace).replacements();
    return gone.stream().filter(each -> stillExpected.contains(each.file().key())).toList();
  }

  private static boolean isSegmentOfReplacements(String key) {
    return !CacheNamespace.isRun(key)
        && Segment.Name.parse(key).filter(Segment.Name::replaces).isPresent();
  }

  static boolean isMissing(Listed listed) {
    return listed.file().size() == MISSING_SIZE;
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
    List<ObjectStore.Listed> unlisted =
        expected.stream()
            .filter(key -> !listed.contains(key))
            .map(key -> new ObjectStore.Listed(key, MISSING_SIZE, Instant.EPOCH))
            .toList();
    return SegmentListing.parse(unlisted);
  }

  private static List<String> keys(List<ObjectStore.Listed> files) {
    return Lists.transform(files, ObjectStore.Listed::key);
  }
}
