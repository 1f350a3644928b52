package dev.lanternfish.tables.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.tables.files.Feed;
import dev.lanternfish.tables.text.TextOptions;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The files that one call with {@code only_new} has chosen. All that its commit needs is among the
 * source's options, so a job that keeps the source can commit in any later run.
 */
public record Load(ScanSource.Files source) {
  private static final String FILENAME = "filename";
  private static final String FEED = "feed of the load";
  private static final String OWN_NAME = "own name of the feed";
  private static final String FILLED = "columns that the load fills";
  private static final String ACCEPTS = "accepts files in doubt";
  private static final String REPLACES = "reloads ";

  public static Optional<Load> of(ScanSource source) {
    return source instanceof ScanSource.Files files && files.options().containsKey(FEED)
        ? Optional.of(new Load(files))
        : Optional.empty();
  }

  /**
   * @param replaced what the record says of those of the files that it has, by their URIs
   */
  static Load of(
      ScanSource.Files found,
      Feed feed,
      String ownName,
      List<String> filled,
      Map<String, ScanSource.File> replaced) {
    Map<String, String> notes = new HashMap<>(found.options());
    notes.put(OWN_NAME, ownName);
    notes.put(FILLED, new String(Json.write(filled), UTF_8));
    replaced.forEach((uri, then) -> notes.put(REPLACES + uri, new String(Json.write(then), UTF_8)));
    return new Load(
            new ScanSource.Files(
                found.name(), found.columns(), found.format(), found.files(), notes))
        .with(feed);
  }

  /** What the call shows, of which the source may lack some. None if no file has shown any yet. */
  public List<Column> columns() {
    Feed feed = feed();
    List<Column> columns = new ArrayList<>(feed.columns());
    if (!columns.isEmpty() && isOn(FILENAME)) {
      columns.removeIf(column -> column.name().equals(FILENAME));
      columns.add(
          Math.min(requireNonNullElse(feed.filenameAt(), columns.size()), columns.size()),
          new Column(FILENAME, SqlType.TEXT));
    }
    return columns;
  }

  public Load only(Predicate<ScanSource.File> kept) {
    return new Load(source.withFiles(source.files().stream().filter(kept).toList()));
  }

  /** Whether the user lets it drop rows that a later load might have kept. */
  public boolean mayDropRows() {
    return isOn(Loads.MAY_DROP_ROWS);
  }

  public boolean recordsNothing() {
    return source.files().isEmpty() && !acceptsFilesInDoubt();
  }

  /** Whether it takes recorded files for unchanged that were touched before they had a digest. */
  boolean acceptsFilesInDoubt() {
    return source.options().containsKey(ACCEPTS);
  }

  Load acceptingFilesInDoubt() {
    return new Load(source.withOption(ACCEPTS, ""));
  }

  /** Files of another kind must pass neither for rows of NULLs, nor for the earlier columns. */
  public void requireRelatedFiles() {
    Set<String> earlier =
        Feed.before(source).orElse(Feed.NONE).columns().stream().map(Column::name).collect(toSet());
    boolean related =
        source.columns().stream()
            .filter(
                column -> !source.has(Note.IN_PATH, column) && !source.has(Note.NOT_SEEN, column))
            .anyMatch(column -> earlier.contains(column.name()));
    if (!related && !source.files().isEmpty() && !earlier.isEmpty() && !isOn("union_by_name")) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "\"%s\" has none of the columns of the files that were loaded before; if it belongs with them, give union_by_name => true"
              .formatted(source.files().getFirst().uri()));
    }
  }

  /** The names of the columns that its statement fills. None if an earlier release chose it. */
  List<String> filled() {
    return List.of(
        Json.read(source.options().getOrDefault(FILLED, "[]").getBytes(UTF_8), String[].class));
  }

  Feed feed() {
    return Feed.in(source, FEED).orElseThrow();
  }

  Load with(Feed feed) {
    return new Load(feed.addTo(source, FEED));
  }

  /**
   * What to record, if anything. Calls of one statement must not overwrite each other's columns.
   */
  Optional<Feed> feedAmong(List<Load> loads) {
    Feed feed = feed();
    boolean clashes =
        loads.stream()
            .map(Load::feed)
            .filter(other -> other.name().equals(feed.name()))
            .anyMatch(
                other -> !FeedChoice.continues(feed, other) && !FeedChoice.continues(other, feed));
    return clashes
        ? Optional.of(feed.named(source.options().getOrDefault(OWN_NAME, feed.name())))
        : Optional.of(feed).filter(_ -> changesFeed());
  }

  boolean changesFeed() {
    return !source.files().isEmpty() && !Feed.before(source).equals(Optional.of(feed()));
  }

  /** Whether its feed can take the place of what the record has now, and move no column. */
  boolean mayReplace(Feed recorded) {
    return recorded.columns().equals(feed().columns())
        || recorded.columns().equals(Feed.before(source).orElse(recorded).columns());
  }

  /** What the record said of a file when it was chosen. */
  Optional<ScanSource.File> replaced(String uri) {
    return Optional.ofNullable(source.options().get(REPLACES + uri))
        .map(json -> Json.read(json.getBytes(UTF_8), ScanSource.File.class));
  }

  private boolean isOn(String flag) {
    return new TextOptions(source.options(), ZoneOffset.UTC).flag(flag, false);
  }
}
