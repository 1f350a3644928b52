package dev.lanternfish.tables.load;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.tables.files.Feed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/** The feed that a call goes on from, and the name under which it leaves its own. */
record FeedChoice(Feed earlier, String name) {
  /**
   * @param alone describes the call's files as if none had come before
   * @param filled the names of the columns that the statement fills, in order
   */
  static FeedChoice of(
      Loads.Call call,
      String uri,
      LoadedFiles.Lookup loaded,
      Supplier<ScanSource.Files> alone,
      List<String> filled) {
    String own = FeedNames.own(call, uri);
    Optional<Feed> apart = loaded.feed(own).filter(feed -> !feed.columns().isEmpty());
    if (apart.isPresent()) {
      return new FeedChoice(apart.get(), own);
    }
    String name = FeedNames.of(call, uri);
    Optional<Feed> shared = loaded.feed(name).filter(feed -> !feed.columns().isEmpty());
    if (shared.isPresent() && hasSameArray(call, shared.get())) {
      return new FeedChoice(shared.get(), name);
    }
    Feed earlier = related(call, uri, loaded, alone, filled);
    return new FeedChoice(earlier, shared.isEmpty() || shared.get().equals(earlier) ? name : own);
  }

  /** What a pattern without a feed takes from those that differ from it only in numbers. */
  private static Feed related(
      Loads.Call call,
      String uri,
      LoadedFiles.Lookup loaded,
      Supplier<ScanSource.Files> alone,
      List<String> filled) {
    List<Feed> family = new ArrayList<>(loaded.family(FeedNames.of(call, uri)));
    if (loaded.feed(FeedNames.former(call.format(), uri)).orElse(null) instanceof Feed former
        && hasSameArray(call, former)
        && !call.options().has("sheet")) {
      if (wasOneFeed(call, uri, loaded) || alone.get().files().isEmpty()) {
        return family.stream().filter(feed -> continues(feed, former)).findFirst().orElse(former);
      }
      family.add(former);
    }
    return family.isEmpty() ? Feed.NONE : closest(family, alone.get(), filled);
  }

  /** Whether the feed that 0.4.0 kept for all numbers is this pattern's, or that of a series. */
  private static boolean wasOneFeed(Loads.Call call, String uri, LoadedFiles.Lookup loaded) {
    List<String> names =
        FeedNames.withNumbersOf(loaded.uris(), uri)
            .map(pattern -> FeedNames.of(call, pattern))
            .filter(name -> loaded.feed(name).isEmpty())
            .distinct()
            .limit(2)
            .toList();
    return names.size() > 1 || names.contains(FeedNames.of(call, uri));
  }

  /** Whether a feed has the other's array, and its columns in their places. */
  static boolean continues(Feed feed, Feed other) {
    return Objects.equals(feed.records(), other.records())
        && Collections.indexOfSubList(feed.columnNames(), other.columnNames()) == 0;
  }

  private static boolean hasSameArray(Loads.Call call, Feed feed) {
    String records = feed.records();
    return records == null || call.options().text("records", records).equals(records);
  }

  /** A number may count batches or name a source, so the columns have to tell. */
  private static Feed closest(List<Feed> newestFirst, ScanSource.Files files, List<String> filled) {

    List<String> inPath =
        files.columns().stream()
            .filter(column -> files.has(Note.IN_PATH, column))
            .map(Column::name)
            .toList();
    List<String> names = namesWithout(inPath, Feed.NONE.after(files, ""));
    Feed closest = Feed.NONE;
    int most = 0;
    for (Feed feed : newestFirst) {
      List<String> known = namesWithout(inPath, feed);
      List<String> common = names.stream().filter(known::contains).toList();
      boolean seemsRenamed =
          common.size() < Math.min(names.size(), known.size())
              && common.stream().allMatch(name -> names.indexOf(name) == known.indexOf(name));
      boolean isOtherSource = seemsRenamed && !haveOwnPlaces(names, known, filled);
      if (!isOtherSource && common.size() > most) {
        // Its header need not fit the last one, if the target or the feed has a place for each
        // name.
        boolean belongs = seemsRenamed || known.containsAll(names);
        closest =
            belongs && files.format() == ScanSource.Format.CSV ? feed.withHeader(List.of()) : feed;
        most = common.size();
      }
    }
    return closest;
  }

  /** Whether the target has a column for a new name, beyond the places of the known ones. */
  private static boolean haveOwnPlaces(
      List<String> names, List<String> known, List<String> filled) {
    // The statement may put values of its own ahead of the files'.
    int ahead =
        known.stream()
            .filter(filled::contains)
            .mapToInt(name -> filled.indexOf(name) - known.indexOf(name))
            .findFirst()
            .orElse(0);
    return names.stream()
        .anyMatch(
            name ->
                !known.contains(name) && filled.indexOf(name) >= Math.max(0, ahead) + known.size());
  }

  private static List<String> namesWithout(List<String> inPath, Feed feed) {
    return feed.columnNames().stream().filter(name -> !inPath.contains(name)).toList();
  }
}
