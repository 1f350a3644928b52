package dev.lanternfish.store.catalog;

import dev.lanternfish.store.catalog.Attachments.Files;
import dev.lanternfish.store.catalog.Messages.News;
import dev.lanternfish.store.catalog.Messages.Writes;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Packs versions and changes for colleagues, and takes up theirs. No method blocks. */
final class Reports {
  private final CatalogLog log;
  private final LogReader reader;
  private final RoundTrips roundTrips;
  private volatile Attachments attachments = Attachments.NONE;

  Reports(CatalogLog log, LogReader reader, RoundTrips roundTrips) {
    this.log = log;
    this.reader = reader;
    this.roundTrips = roundTrips;
  }

  void attach(Attachments attachments) {
    this.attachments = attachments;
  }

  /** Tells of a confirmed version, for a process that has an earlier one. */
  News news(CatalogSnapshot confirmed, long known) {
    List<Entry> entries = log.recent().leadingTo(confirmed, known);
    return new News(
        confirmed.version(),
        confirmed.lastEntry(),
        entries,
        filesOf(entries.stream().flatMap(entry -> entry.writes().stream()).toList()),
        reader.progress(),
        roundTrips.median().toNanos());
  }

  /**
   * Takes up the version that the news tells of. Empty unless its entries lead there, by their ids,
   * from the one that is known.
   */
  Optional<CatalogSnapshot> learn(News news, CatalogSnapshot known) {
    long missing = news.version() - known.version();
    if (missing < 0 || missing > news.entries().size() || known.lastEntry() == null) {
      return Optional.empty();
    }
    CatalogSnapshot end = known;
    for (Entry entry : news.entries().stream().skip(news.entries().size() - missing).toList()) {
      if (!entry.follows(end)) {
        return Optional.empty();
      }
      end = log.apply(entry, end);
    }
    if (!Objects.equals(end.lastEntry(), news.lastEntry())) {
      return Optional.empty();
    }
    news.files().forEach(attachments::take);
    reader.learn(end, news.progress());
    return Optional.of(end);
  }

  Writes pack(Change change) {
    List<Entry.Write> writes =
        change.writes().entrySet().stream()
            .map(write -> new Entry.Write(write.getKey(), write.getValue().orElse(null), null))
            .toList();
    return new Writes(writes, filesOf(writes));
  }

  Change unpack(Writes packed) {
    packed.files().forEach(attachments::take);
    return Entry.changeOf(packed.writes());
  }

  private List<Files> filesOf(List<Entry.Write> writes) {
    return writes.stream()
        .flatMap(
            write -> write.newValue().flatMap(value -> attachments.of(write.key(), value)).stream())
        .toList();
  }
}
