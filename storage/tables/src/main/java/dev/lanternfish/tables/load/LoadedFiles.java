package dev.lanternfish.tables.load;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.tables.load.LoadRecord.Segment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads and writes the segments of {@link LoadRecord}s. Thread-safe; methods block. */
public final class LoadedFiles {
  /** A file takes about 300 bytes of heap. */
  private static final int CACHED_FILES = 300_000;

  private final ObjectStore store;
  private final Cache<Segment, Map<String, ScanSource.File>> segments =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_FILES)
          .<Segment, Map<String, ScanSource.File>>weigher((segment, _) -> segment.files())
          .build();

  public LoadedFiles(ObjectStore store) {
    this.store = store;
  }

  /** Gives, for a URI, the version of the file that was loaded last. */
  public Function<String, Optional<ScanSource.File>> in(LoadRecord record) {
    List<Map<String, ScanSource.File>> newestFirst =
        record.segments().reversed().stream().map(this::read).toList();
    return uri ->
        newestFirst.stream().map(files -> files.get(uri)).filter(Objects::nonNull).findFirst();
  }

  /** A file that another write has loaded since one of these loads chose it. */
  public Optional<String> findOvertaken(List<Load> loads, LoadRecord record) {
    Function<String, Optional<ScanSource.File>> loaded = in(record);
    return loads.stream()
        .flatMap(
            load ->
                load.source().files().stream()
                    .map(ScanSource.File::uri)
                    .filter(uri -> !loaded.apply(uri).equals(load.replaced(uri))))
        .findFirst();
  }

  /**
   * Stores the list of the loads' files, and merges older segments if that is due.
   *
   * @param keys gives an unused key among the table's files
   * @return how to add both to any version of the record, which needs no request to the store
   */
  public UnaryOperator<LoadRecord> prepare(
      List<Load> loads, LoadRecord newest, Supplier<String> keys) {
    Segment own = write(loads.stream().flatMap(load -> load.source().files().stream()), keys.get());
    List<LoadRecord.Feed> feeds = loads.stream().map(Load::feed).toList();
    List<Segment> parts = newest.dueForMerge();
    if (parts.isEmpty()) {
      return record -> record.adding(own, feeds);
    }
    Segment merged =
        write(parts.stream().flatMap(part -> read(part).values().stream()), keys.get());
    return record -> record.merging(parts, merged).adding(own, feeds);
  }

  private Segment write(Stream<ScanSource.File> files, String key) {
    Map<String, ScanSource.File> latest = byUri(files);
    byte[] content = Sealed.write(latest.values());
    store.put(key, content);
    Segment segment = new Segment(key, latest.size(), content.length);
    segments.put(segment, latest);
    return segment;
  }

  private Map<String, ScanSource.File> read(Segment segment) {
    Map<String, ScanSource.File> files = segments.getIfPresent(segment);
    if (files == null) {
      String key = segment.key();
      byte[] content = store.require(key, () -> store.get(key));
      files = byUri(Stream.of(Sealed.read(content, ScanSource.File[].class, store.uri(key))));
      segments.put(segment, files);
    }
    return files;
  }

  private static Map<String, ScanSource.File> byUri(Stream<ScanSource.File> files) {
    return files.collect(Collectors.toMap(ScanSource.File::uri, file -> file, (_, later) -> later));
  }
}
