package dev.lanternfish.tables.load;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.tables.files.Feed;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/** The feed that a call goes on from, and the name under which it leaves its own. */
record FeedChoice(Feed earlier, String name) {
  /**
   * @param alone describes the call's files as if none had come before
   */
  static FeedChoice of(
      Loads.Call call, String uri, LoadedFiles.Lookup loaded, Supplier<ScanSource.Files> alone) {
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
    List<Feed> family = loaded.family(name);
    // Patterns that 0.4.0 took for one stay so, with the columns that they have gained since.
    Feed earlier =
        loaded
            .feed(FeedNames.former(call.format(), uri))
            .filter(former -> hasSameArray(call, former) && !call.options().has("sheet"))
            .map(
                former ->
                    family.stream()
                        .filter(feed -> continues(feed, former))
                        .findFirst()
                        .orElse(former))
            .orElseGet(() -> family.isEmpty() ? Feed.NONE : closest(family, alone.get()));
    return new FeedChoice(earlier, shared.isEmpty() || shared.get().equals(earlier) ? name : own);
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
  private static Feed closest(List<Feed> newestFirst, ScanSource.Files files) {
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
      boolean isOtherSource =
          common.size() < Math.min(names.size(), known.size())
              && common.stream().allMatch(name -> names.indexOf(name) == known.indexOf(name));
      if (!isOtherSource && common.size() > most) {
        closest = feed;
        most = common.size();
      }
    }
    return closest;
  }

  private static List<String> namesWithout(List<String> inPath, Feed feed) {
    return feed.columnNames().stream().filter(name -> !inPath.contains(name)).toList();
  }
}
