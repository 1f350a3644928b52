package dev.lanternfish.tables.load;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.errorprone.annotations.Keep;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.tables.files.KnownColumn;
import dev.lanternfish.tables.files.KnownColumns;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.load.LoadRecord.Segment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and writes the segments of {@link LoadRecord}s. Thread-safe; methods block. */
public final class LoadedFiles {
  /** About what a file takes of the heap. */
  private static final int BYTES_PER_FILE = 300;

  private static final int CACHED_FILES = 300_000;

  /** One load reads about so much to add digests that 0.4.0 did not take. */
  private static final long LATE_DIGEST_BYTES = 1L << 30;

  /**
   * A segment's file.
   *
   * @param columns those that its loads added or changed
   * @param digested files of earlier segments, with a digest if they could still be read for one
   * @param parts for each of the files, its {@link FilePart}. Those that 0.5.0 or an earlier
   *     release loaded have null, or the list is empty.
   * @param times the same, for when each was loaded
   */
  private record Stored(
      List<ScanSource.File> files,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<KnownColumn> columns,
      List<FormerFeed> feeds,
      @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
          List<ScanSource.File> digested,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<@Nullable String> parts,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<@Nullable Instant> times,
      @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
          List<QuarantinedFile> quarantined) {
    /** 0.4.0 wrote only the list. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    @Keep
    static Stored of(List<ScanSource.File> files) {
      return new Stored(files, List.of(), List.of(), List.of(), List.of(), List.of(), List.of());
    }

    Stream<Entry> entries() {
      return IntStream.range(0, files.size())
          .mapToObj(
              i ->
                  new Entry(
                      files.get(i),
                      parts.isEmpty() ? null : parts.get(i),
                      times.isEmpty() ? null : times.get(i)));
    }
  }

  /** A loaded file, and which {@link FilePart} of it was read, if that is known. */
  private record Entry(ScanSource.File file, @Nullable String part, @Nullable Instant time) {}

  /**
   * A segment's files by URI, and its columns and feeds by name.
   *
   * @param respelled those of the files whose URI is not plain, by the plain one
   * @param quarantined by their plain URIs
   */
  private record Content(
      Map<String, Entry> files,
      ListMultimap<String, Entry> respelled,
      Map<String, KnownColumn> columns,
      Map<String, FormerFeed> feeds,
      Map<String, ScanSource.File> digested,
      Map<String, QuarantinedFile> quarantined) {
    /** Of those with one name, the last counts. */
    static Content of(
        Stream<Entry> files,
        Stream<KnownColumn> columns,
        Stream<FormerFeed> feeds,
        Stream<ScanSource.File> digested,
        Stream<QuarantinedFile> quarantined) {
      Map<String, FormerFeed> oldestFirst = new LinkedHashMap<>();
      feeds.forEachOrdered(
          feed -> {
            oldestFirst.remove(feed.name());
            oldestFirst.put(feed.name(), feed);
          });
      Map<String, Entry> all = byUri(files, entry -> entry.file.uri());
      return new Content(
          all,
          Multimaps.index(
              Maps.filterKeys(all, uri -> !uri.equals(Locations.plain(uri))).values(),
              entry -> Locations.plain(entry.file.uri())),
          columns.collect(
              toMap(KnownColumn::name, column -> column, (_, later) -> later, LinkedHashMap::new)),
          oldestFirst,
          byUri(digested, ScanSource.File::uri),
          byUri(quarantined, each -> Locations.plain(each.file().uri())));
    }

    /** All that some segments say, but nothing of the files with some plain URIs. */
    static Content merged(List<Content> oldestFirst, Set<String> forgotten) {
      Predicate<ScanSource.File> stays = file -> !forgotten.contains(Locations.plain(file.uri()));
      return of(
          flat(oldestFirst, Content::files).filter(entry -> stays.test(entry.file)),
          flat(oldestFirst, Content::columns),
          flat(oldestFirst, Content::feeds),
          flat(oldestFirst, Content::digested).filter(stays),
          flat(oldestFirst, Content::quarantined).filter(each -> stays.test(each.file())));
    }

    static <T> Stream<T> flat(List<Content> segments, Function<Content, Map<String, T>> part) {
      return segments.stream().flatMap(each -> part.apply(each).values().stream());
    }

    Stream<Entry> spellingsOf(String plain) {
      return Stream.concat(Stream.ofNullable(files.get(plain)), respelled.get(plain).stream());
    }

    private static <T> Map<String, T> byUri(Stream<T> files, Function<T, String> uri) {
      return files.collect(toMap(uri, file -> file, (_, later) -> later));
    }
  }

  /** What one version of a record says. */
  static final class Lookup {
    private final List<Content> newestFirst;
    private final Locations locations;

    private Lookup(List<Content> newestFirst, Locations locations) {
      this.newestFirst = newestFirst;
      this.locations = locations;
    }

    /** The version that was loaded last, under any spelling of its path. */
    Optional<ScanSource.File> file(ScanSource.File now) {
      return entry(now).map(Entry::file);
    }

    /** Empty unless the file is loaded, and the record says which {@link FilePart} was read. */
    Optional<String> part(ScanSource.File now) {
      return entry(now).map(Entry::part);
    }

    /** Empty once the table has loaded another version of the file, or the loaded one is back. */
    Optional<QuarantinedFile> quarantined(ScanSource.File now) {
      String plain = Locations.plain(now.uri());
      return newestFirst.stream()
          .map(each -> each.quarantined.get(plain))
          .filter(Objects::nonNull)
          .findFirst()
          .filter(
              held -> !held.ended() && Objects.equals(held.loadedBefore(), file(now).orElse(null)));
    }

    /** A loaded file whose later version is in quarantine counts as quarantined. */
    List<RecordedFile> all() {
      Map<String, RecordedFile> byUri = new TreeMap<>();
      Content.flat(newestFirst.reversed(), Content::files)
          .forEach(
              entry -> {
                CancellationCheck.spend(BYTES_PER_FILE);
                byUri.put(entry.file.uri(), new RecordedFile(entry.file.uri(), null, entry.time));
              });
      Content.flat(newestFirst, Content::quarantined)
          .flatMap(each -> quarantined(each.file()).stream())
          .forEach(
              held ->
                  byUri.put(
                      held.file().uri(), new RecordedFile(held.file().uri(), held, held.at())));
      return List.copyOf(byUri.values());
    }

    private Optional<Entry> entry(ScanSource.File now) {
      String plain = Locations.plain(now.uri());
      return newestFirst.stream()
          .map(
              each ->
                  each.spellingsOf(plain)
                      .filter(then -> locations.areOneFile(then.file.uri(), now.uri()))
                      .max(Comparator.comparingLong(then -> then.file.version())))
          .flatMap(Optional::stream)
          .findFirst();
    }

    /** A recorded file, with the digest that a later load has added. */
    ScanSource.File withDigest(ScanSource.File file) {
      return Location.lacksDigest(file)
          ? digested(file.uri())
              .filter(same -> same.version() == file.version() && same.bytes() == file.bytes())
              .orElse(file)
          : file;
    }

    boolean isInDoubt(Location at, ScanSource.File now) {
      return file(now).filter(then -> at.isInDoubt(withDigest(then), now)).isPresent();
    }

    private Optional<ScanSource.File> digested(String uri) {
      return newestFirst.stream()
          .map(each -> each.digested.get(uri))
          .filter(Objects::nonNull)
          .findFirst();
    }

    /** The next files that need one, newest first. */
    private List<ScanSource.File> dueForDigest() {
      List<ScanSource.File> due = new ArrayList<>();
      long bytes = 0;
      for (Content segment : newestFirst) {
        for (Entry entry : segment.files.values()) {
          ScanSource.File file = entry.file;
          if (bytes < LATE_DIGEST_BYTES
              && Location.lacksDigest(file)
              && digested(file.uri()).isEmpty()) {
            due.add(file);
            bytes += file.bytes();
          }
        }
      }
      return due;
    }

    /** Those of releases before 0.6.0, in all their versions. */
    List<FormerFeed> feeds() {
      return Content.flat(newestFirst, Content::feeds).toList();
    }

    KnownColumns columns() {
      Content all =
          Content.of(
              Stream.empty(),
              Content.flat(newestFirst.reversed(), Content::columns),
              Content.flat(newestFirst.reversed(), Content::feeds),
              Stream.empty(),
              Stream.empty());
      return FormerFeed.fold(all.feeds.values(), all.columns.values());
    }

    /** Whether another write has loaded a file since this load chose it. */
    boolean hasOvertaken(Load load, ScanSource.File chosen) {
      return !file(chosen).equals(load.replaced(chosen.uri()));
    }

    Optional<String> findOvertaken(Load load) {
      return load.source().files().stream()
          .filter(file -> hasOvertaken(load, file))
          .map(ScanSource.File::uri)
          .findFirst()
          .or(() -> Optional.of(load.source().name()).filter(_ -> load.clashesWith(columns())));
    }
  }

  private final ObjectStore store;
  private final Locations locations;
  private final Cache<Segment, Content> segments =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_FILES)
          .<Segment, Content>weigher(
              (segment, content) ->
                  segment.files()
                      + content.digested.size()
                      + 3 * content.quarantined.size()
                      + content.columns.size()
                      + content.feeds.values().stream()
                          .mapToInt(feed -> 1 + feed.columns().size() / 2)
                          .sum())
          .build();

  public LoadedFiles(ObjectStore store, Locations locations) {
    this.locations = locations;
    this.store = store;
  }

  Lookup in(LoadRecord record) {
    Content oldest =
        Content.of(
            Stream.empty(),
            Stream.empty(),
            record.feeds().stream(),
            Stream.empty(),
            Stream.empty());
    return new Lookup(
        Stream.concat(record.segments().reversed().stream().map(this::read), Stream.of(oldest))
            .toList(),
        locations);
  }

  /**
   * A file that another write has loaded since one of these loads chose it, or the path of a load
   * that gives a column another type than such a write has.
   */
  public Optional<String> findOvertaken(List<Load> loads, LoadRecord record) {
    Lookup loaded = in(record);
    return loads.stream().flatMap(load -> loaded.findOvertaken(load).stream()).findFirst();
  }

  /**
   * Stores the loads' files and columns, with digests for older files that lack them, and merges
   * older segments if that is due.
   *
   * @param keys gives an unused key among the table's files
   * @return how to add both to any version of the record, which needs no request to the store
   */
  public UnaryOperator<LoadRecord> prepare(
      List<Load> loads, LoadRecord newest, Supplier<String> keys) {
    Segment own =
        write(
            Content.of(
                loads.stream().flatMap(LoadedFiles::entriesOf),
                loads.stream().flatMap(load -> load.changedColumns().stream()),
                Stream.empty(),
                Stream.concat(
                        in(newest).dueForDigest().reversed().stream(), accepted(loads, in(newest)))
                    .map(file -> locations.resolve(file).withDigest(file)),
                loads.stream().flatMap(load -> load.quarantineChanges().stream())),
            keys.get());
    List<Segment> parts = newest.dueForMerge();
    if (parts.isEmpty()) {
      return record -> record.adding(own);
    }
    Segment merged = merge(parts, Set.of(), keys.get());
    return record -> record.merging(parts, merged).adding(own);
  }

  private Segment merge(List<Segment> parts, Set<String> forgotten, String key) {
    return write(Content.merged(parts.stream().map(this::read).toList(), forgotten), key);
  }

  /** The plain URIs of the loaded and the quarantined files that a reader's path matches. */
  public Set<String> matching(LoadRecord record, String path) {
    return locations
        .resolve(path)
        .matchesAmong(
            in(record).all().stream().map(file -> Locations.plain(file.uri())).collect(toSet()));
  }

  /** Stores a record without some of those. It keeps the columns that they have shown. */
  public LoadRecord without(LoadRecord record, Set<String> forgotten, String key) {
    return new LoadRecord(List.of(merge(record.segments(), forgotten, key)), record.feeds());
  }

  private static Stream<Entry> entriesOf(Load load) {
    String part = FilePart.in(load.source());
    Instant now = Instant.now();
    return load.source().files().stream().map(file -> new Entry(file, part, now));
  }

  /** The files in doubt as they are now. There may be more than one statement could read. */
  private Stream<ScanSource.File> accepted(List<Load> loads, Lookup loaded) {
    return loads.stream()
        .filter(Load::acceptsFilesInDoubt)
        .flatMap(load -> locations.resolve(load.source().name()).allMatches())
        .filter(now -> loaded.isInDoubt(locations.resolve(now.uri()), now));
  }

  private Segment write(Content content, String key) {
    byte[] bytes =
        Sealed.write(
            new Stored(
                content.files.values().stream().map(Entry::file).toList(),
                List.copyOf(content.columns.values()),
                List.copyOf(content.feeds.values()),
                List.copyOf(content.digested.values()),
                content.files.values().stream().<@Nullable String>map(Entry::part).toList(),
                content.files.values().stream().<@Nullable Instant>map(Entry::time).toList(),
                List.copyOf(content.quarantined.values())));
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
      content =
          Content.of(
              stored.entries(),
              stored.columns.stream(),
              stored.feeds.stream(),
              stored.digested.stream(),
              stored.quarantined.stream());
      segments.put(segment, content);
    }
    return content;
  }
}
