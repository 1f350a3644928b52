package dev.lanternfish.calls.answers;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The files of answers in a store. None is ever overwritten, but they are merged into others. */
public final class AnswerFiles {
  /** Answers move from the first to the second. */
  public static final ImmutableList<String> FOLDERS =
      ImmutableList.of(CacheNamespace.ROOT, CacheNamespace.RUNS);

  private static final int VERIFIED_AT_ONCE = 1 << 20;

  private AnswerFiles() {}

  public static boolean isOurs(String key) {
    return Segment.Name.parse(key).isPresent() || ManifestFile.isOurs(key);
  }

  /**
   * Gives every namespace a manifest of today's format, which names all its files. It leaves out
   * one with a young series of several parts, which an old worker that is still stopping would
   * join. That gets its manifest when it is first used.
   */
  public static void recordEarlierFormats(ObjectStore store) {
    long settled = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
    List<AnswerFile> segments = AnswerFile.list(store, CacheNamespace.ROOT);
    Set<Long> growing =
        Multimaps.asMap(Multimaps.index(segments, file -> file.name().series())).values().stream()
            .filter(
                parts -> parts.size() > 1 && parts.getLast().name().createdAtMillis() >= settled)
            .flatMap(parts -> namespacesOf(AnswerFile.keys(parts)))
            .collect(Collectors.toSet());
    List<String> keys = new ArrayList<>(AnswerFile.keys(segments));
    store.list(CacheNamespace.RUNS).forEach(file -> keys.add(file.key()));
    namespacesOf(keys).filter(id -> !growing.contains(id)).forEach(id -> sweep(store, id));
  }

  /** Makes the manifests of these files' namespaces name every file that is there. */
  public static void record(ObjectStore store, List<String> keys) {
    namespacesOf(keys).forEach(id -> sweep(store, id));
  }

  private static Stream<Long> namespacesOf(List<String> keys) {
    return keys.stream()
        .filter(CacheNamespace.HOLDS_FILE.and(AnswerFiles::isOurs))
        .map(CacheNamespace::ofFile)
        .distinct();
  }

  private static void sweep(ObjectStore store, long namespace) {
    if (!Retirements.isMarked(store, namespace)) {
      var versions = new ManifestVersions(store, namespace);
      var _ = versions.sweep();
      // An erasure that began meanwhile may have passed the folder already.
      if (Retirements.isMarked(store, namespace)) {
        Retirements.eraseFiles(store, namespace);
      }
    }
  }

  public static boolean isManifest(String key) {
    return ManifestFile.isOurs(key);
  }

  /** The files that a manifest names: none if it is gone or damaged. */
  public static List<String> listedIn(ObjectStore store, String manifest) {
    return ManifestVersions.fetchIfSound(store, manifest)
        .<List<String>>map(found -> found.files().keySet().asList())
        .orElse(List.of());
  }

  /**
   * Reads a whole file, and fails with its name if it is damaged. A manifest also fails with the
   * names of missing files. Other keys pass.
   */
  public static void verify(ObjectStore store, ObjectStore.Listed file) {
    String key = file.key();
    if (ManifestFile.isOurs(key)) {
      ManifestVersions.fetch(store, key, System.currentTimeMillis())
          .ifPresent(manifest -> requireFiles(store, CacheNamespace.ofFile(key), manifest));
    } else if (isOurs(key)
        && !(CacheNamespace.isRun(key)
            ? isSoundRun(store, file)
            : new SegmentReader(store, file).isSound())) {
      throw StoreException.damaged(store.uri(key), null);
    }
  }

  /** Only a file that the newest version still names is missing, since merges go on meanwhile. */
  private static void requireFiles(ObjectStore store, long namespace, Manifest manifest) {
    Set<String> listed = Set.copyOf(AnswerFile.keys(AnswerFile.list(store, namespace)));
    List<String> absent =
        Sets.difference(manifest.files().keySet(), listed).stream()
            .filter(file -> store.stat(file).isEmpty())
            .toList();
    if (absent.isEmpty()) {
      return;
    }
    String missing =
        absent.stream()
            .filter(new ManifestVersions(store, namespace).read()::names)
            .map(file -> StoreException.missing(store.uri(file)).getMessage())
            .collect(Collectors.joining(", "));
    if (!missing.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_FILE,
          "%s: restore what is missing, or delete every .manifest in \"%s\" to go on without those answers"
              .formatted(missing, store.uri(CacheNamespace.runPrefix(namespace))));
    }
  }

  private static boolean isSoundRun(ObjectStore store, ObjectStore.Listed file) {
    RunDirectory directory = RunDirectory.read(store, file);
    byte[] end = directory.encode();
    return Arrays.equals(end, Fetch.WHOLE.from(store, file, file.size() - end.length, end.length))
        && directory.blocks.stream()
            .map(block -> Fetch.WHOLE.from(store, file, block.offset(), block.bytes()))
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
