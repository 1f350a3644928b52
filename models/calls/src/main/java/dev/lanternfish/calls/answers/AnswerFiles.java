package dev.lanternfish.calls.answers;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The files of answers in a store. None is ever overwritten, but they are merged into others. */
public final class AnswerFiles {
  /** Answers move from the first to the second. */
  public static final ImmutableList<String> FOLDERS =
      ImmutableList.of(CacheNamespace.ROOT, CacheNamespace.RUNS);

  private static final int VERIFIED_AT_ONCE = 1 << 20;

  private AnswerFiles() {}

  public static boolean isOurs(String key) {
    return Segment.Name.parse(key).isPresent() || Manifest.isOurs(key);
  }

  /**
   * Enters the segments of earlier releases. It leaves out young series of several parts, which an
   * old worker that is still stopping would merge.
   */
  public static void recordEarlierFormats(ObjectStore store) {
    long settled = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
    record(
        store,
        SegmentListing.list(store, CacheNamespace.ROOT).stream()
            .filter(each -> each.name().isOfEarlierFormat())
            .collect(Collectors.groupingBy(each -> each.name().series()))
            .values()
            .stream()
            .filter(
                parts -> parts.size() == 1 || parts.getLast().name().createdAtMillis() < settled)
            .flatMap(List::stream)
            .map(each -> each.file().key())
            .toList());
  }

  /**
   * Enters the files of answers among these in their manifests. None may be of a growing series.
   */
  public static void record(ObjectStore store, List<String> keys) {
    keys.stream()
        .filter(
            key ->
                FOLDERS.stream().anyMatch(key::startsWith) && Segment.Name.parse(key).isPresent())
        .collect(Collectors.groupingBy(CacheNamespace::ofFile))
        .forEach(
            (namespace, files) ->
                Manifest.update(store, namespace, files, List.of(), System.currentTimeMillis()));
  }

  public static boolean isManifest(String key) {
    return Manifest.isOurs(key);
  }

  /** The files that a manifest names: none if it is gone or damaged. */
  public static List<String> listedIn(ObjectStore store, String manifest) {
    return Manifest.expectedFiles(store, List.of(manifest)).orElse(List.of());
  }

  /**
   * Reads a whole file, and fails with its name if it is damaged. A manifest also fails with the
   * names of missing files. Other keys pass.
   */
  public static void verify(ObjectStore store, ObjectStore.Listed file) {
    String key = file.key();
    if (Manifest.isOurs(key)) {
      Manifest.verify(store, key, System.currentTimeMillis());
    } else if (isOurs(key)
        && !(CacheNamespace.isRun(key)
            ? isSoundRun(store, file)
            : new SegmentReader(store, file).isSound())) {
      throw StoreException.damaged(store.uri(key), null);
    }
  }

  private static boolean isSoundRun(ObjectStore store, ObjectStore.Listed file) {
    RunDirectory directory = RunDirectory.read(store, file);
    byte[] end = directory.encode();
    return Arrays.equals(end, Records.fetch(store, file, file.size() - end.length, end.length))
        && directory.blocks.stream()
            .map(block -> Records.fetch(store, file, block.offset(), block.bytes()))
            .allMatch(record -> Records.is(Records.Kind.FINGERPRINTS, record))
        && Iterators.size(new SortedAnswers(store, file, VERIFIED_AT_ONCE).of(Segment.allShards()))
            == directory.pages.stream().mapToInt(RunDirectory.Page::count).sum();
  }

  /**
   * What a file shares with any in its folder that it is merged into. Another key is a series by
   * itself.
   */
  public static String series(String key) {
    return CacheNamespace.isRun(key)
        ? key.substring(0, key.lastIndexOf('/'))
        : Segment.Name.parse(key).map(name -> String.valueOf(name.series())).orElse(key);
  }
}
