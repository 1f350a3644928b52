package dev.lanternfish.tables.load;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.Keep;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.tables.files.Feed;
import dev.lanternfish.tables.load.LoadRecord.Segment;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Reads and writes the segments of {@link LoadRecord}s. Thread-safe; methods block. */
public final class LoadedFiles {
  /** A file takes about 300 bytes of heap. */
  private static final int CACHED_FILES = 300_000;

  /** A segment's file. */
  private record Stored(List<ScanSource.File> files, List<Feed> feeds) {
    /** 0.4.0 wrote only the list. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    @Keep
    static Stored of(List<ScanSource.File> files) {
      return new Stored(files, List.of());
    }
  }

  /** A segment's files by URI, and its feeds by name. */
  private record Content(Map<String, ScanSource.File> files, Map<String, Feed> feeds) {
    /** Of those with one name, the last counts. */
    static Content of(Stream<ScanSource.File> files, Stream<Feed> feeds) {
      Map<String, Feed> oldestFirst = new LinkedHashMap<>();
      feeds.forEachOrdered(
          feed -> {
            oldestFirst.remove(feed.name());
            oldestFirst.put(feed.name(), feed);
          });
      return new Content(
          files.collect(toMap(ScanSource.File::uri, file -> file, (_, later) -> later)),
          oldestFirst);
    }
  }

  /** What one version of a record says. */
  static final class Lookup {
    private final List<Content> newestFirst;

    private Lookup(List<Content> newestFirst) {
      this.newestFirst = newestFirst;
    }

    /** The version that was loaded last. */
    Optional<ScanSource.File> file(String uri) {
      return newestFirst.stream()
          .map(each -> each.files.get(uri))
          .filter(Objects::nonNull)
          .findFirst();
    }

    Optional<Feed> feed(String name) {
      return newestFirst.stream()
          .map(each -> each.feeds.get(name))
          .filter(Objects::nonNull)
          .findFirst();
    }

    /** The feeds of a name's {@link FeedNames#family}, newest first. */
    List<Feed> family(String name) {
      String family = FeedNames.family(name);
      return newestFirst.stream()
          .flatMap(each -> List.copyOf(each.feeds.values()).reversed().stream())
          .filter(feed -> FeedNames.family(feed.name()).equals(family))
          .toList();
    }

    /** Whether another write has loaded a file since this load chose it. */
    boolean hasOvertaken(Load load, ScanSource.File chosen) {
      return !file(chosen.uri()).equals(load.replaced(chosen.uri()));
    }

    Optional<String> findOvertaken(Load load) {
      return load.source().files().stream()
          .filter(file -> hasOvertaken(load, file))
          .map(ScanSource.File::uri)
          .findFirst()
          .or(
              () ->
                  feed(load.feed().name())
                      .filter(recorded -> load.changesFeed() && !load.mayReplace(recorded))
                      .map(_ -> load.source().name()));
    }
  }

  private final ObjectStore store;
  private final Cache<Segment, Content> segments =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_FILES)
          .<Segment, Content>weigher(
              (segment, content) ->
                  segment.files()
                      + content.feeds.values().stream()
                          .mapToInt(feed -> 1 + feed.columns().size() / 2)
                          .sum())
          .build();

  public LoadedFiles(ObjectStore store) {
    this.store = store;
  }

  Lookup in(LoadRecord record) {
    Content oldest = Content.of(Stream.empty(), record.feeds().stream());
    return new Lookup(
        Stream.concat(record.segments().reversed().stream().map(this::read), Stream.of(oldest))
            .toList());
  }

  /**
   * A file that another write has loaded since one of these loads chose it, or a pattern whose
   * columns both have changed.
   */
  public Optional<String> findOvertaken(List<Load> loads, LoadRecord record) {
    Lookup loaded = in(record);
    return loads.stream().flatMap(load -> loaded.findOvertaken(load).stream()).findFirst();
  }

  /**
   * Stores the loads' files and feeds, and merges older segments if that is due.
   *
   * @param keys gives an unused key among the table's files
   * @return how to add both to any version of the record, which needs no request to the store
   */
  public UnaryOperator<LoadRecord> prepare(
      List<Load> loads, LoadRecord newest, Supplier<String> keys) {
    Segment own =
        write(
            Content.of(
                loads.stream().flatMap(load -> load.source().files().stream()),
                loads.stream()
                    .flatMap(load -> load.feedAmong(loads).stream())
                    .sorted(Comparator.comparingInt(feed -> feed.columns().size()))),
            keys.get());
    List<Segment> parts = newest.dueForMerge();
    if (parts.isEmpty()) {
      return record -> record.adding(own);
    }
    List<Content> older = parts.stream().map(this::read).toList();
    Segment merged =
        write(
            Content.of(
                older.stream().flatMap(part -> part.files.values().stream()),
                older.stream().flatMap(part -> part.feeds.values().stream())),
            keys.get());
    return record -> record.merging(parts, merged).adding(own);
  }

  private Segment write(Content content, String key) {
    byte[] bytes =
        Sealed.write(
            new Stored(List.copyOf(content.files.values()), List.copyOf(content.feeds.values())));
    store.put(key, bytes);
    Segment segment = new Segment(key, content.files.size(), bytes.length);
    segments.put(segment, content);
    return segment;
  }

  private Content read(Segment segment) {
    Content content = segments.getIfPresent(segment);
    if (content == null) {
      String key = segment.key();
      Stored stored =
          Sealed.read(store.require(key, () -> store.get(key)), Stored.class, store.uri(key));
      content = Content.of(stored.files.stream(), stored.feeds.stream());
      segments.put(segment, content);
    }
    return content;
  }
}
