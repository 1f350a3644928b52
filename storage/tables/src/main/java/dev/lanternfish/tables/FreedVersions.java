package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Requests;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Replaced;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.load.LoadRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a run of commits freed. Each sweep stores this for the commits since the last one, so an
 * entry of the log is read once and not all day. See journal/collecting-a-fed-table.md.
 *
 * @param tables the versions of tables that they replaced
 * @param segments the keys of the files in each {@link LoadRecord} that they replaced
 */
record FreedVersions(List<Replaced<TableEntry>> tables, List<Replaced<List<String>>> segments) {
  private static final Logger LOG = LoggerFactory.getLogger(FreedVersions.class);
  private static final String FOLDER = "catalog/freed/";
  private static final Pattern NAME = Pattern.compile("(\\d{20})-(\\d{20})\\.json");

  /** A stored record, of the commits after one version and up to another. */
  private record Stored(String key, long after, long upTo) {}

  /** Those of the commits after a version. Deletes the records that end before that. */
  static FreedVersions since(long version, CatalogSnapshot newest, Catalog log, ObjectStore store) {
    // A store that is restored in this one's place has another mark, and another history.
    String prefix = FOLDER + FileNames.storeMark(newest);
    var all = new FreedVersions(new ArrayList<>(), new ArrayList<>());
    List<Stored> stored = list(store, prefix);
    Requests.forEach(
        stored.stream().filter(each -> each.upTo <= version).toList(),
        old -> store.delete(old.key));

    List<Stored> wanted = stored.stream().filter(each -> each.upTo > version).toList();
    List<Optional<FreedVersions>> records = Requests.map(wanted, each -> read(store, each.key));
    long reached = version;
    for (int i = 0; i < wanted.size() && wanted.get(i).after <= reached; i++) {
      long upTo = Math.min(wanted.get(i).upTo, newest.version());
      if (upTo > reached && records.get(i).orElse(null) instanceof FreedVersions record) {
        all.add(record, reached, upTo);
        reached = upTo;
      }
    }

    FreedVersions recent = fromLog(log, reached, newest);
    // Fewer entries are read as fast as their record.
    if (newest.version() - reached > Requests.AT_ONCE) {
      write(
          store,
          String.format(Locale.ROOT, "%s%020d-%020d.json", prefix, reached, newest.version()),
          recent);
    }
    all.add(recent, reached, newest.version());
    return all;
  }

  private void add(FreedVersions more, long after, long upTo) {
    Predicate<Replaced<?>> inRange = old -> old.until() > after && old.until() <= upTo;
    more.tables.stream().filter(inRange).forEach(tables::add);
    more.segments.stream().filter(inRange).forEach(segments::add);
  }

  private static FreedVersions fromLog(Catalog log, long after, CatalogSnapshot newest) {
    var freed = new FreedVersions(new ArrayList<>(), new ArrayList<>());
    log.forEachCommitSince(
        after,
        newest,
        commit -> {
          freed.tables.addAll(commit.replaced(TableEntry.PREFIX, TableEntry.class));
          for (Replaced<LoadRecord> old : commit.replaced(LoadRecord.PREFIX, LoadRecord.class)) {
            List<String> keys = old.value().segments().stream().map(each -> each.key()).toList();
            freed.segments.add(new Replaced<>(keys, old.since(), old.until()));
          }
        });
    return freed;
  }

  /** In the order of their first commits. */
  private static List<Stored> list(ObjectStore store, String prefix) {
    return store.list(prefix).stream()
        .map(file -> NAME.matcher(file.key().substring(prefix.length())))
        .filter(Matcher::matches)
        .map(
            name ->
                new Stored(
                    prefix + name.group(),
                    Long.parseLong(name.group(1)),
                    Long.parseLong(name.group(2))))
        .toList();
  }

  /** Empty if it is gone or damaged. The log then stands in for it. */
  private static Optional<FreedVersions> read(ObjectStore store, String key) {
    try {
      return store.get(key).map(bytes -> Sealed.read(bytes, FreedVersions.class, store.uri(key)));
    } catch (SqlException e) {
      LOG.warn("Reading the log instead of {}: {}", key, e.getMessage());
      return Optional.empty();
    }
  }

  /** A sweep must go on without its record, since it may be what frees a full disk. */
  private static void write(ObjectStore store, String key, FreedVersions record) {
    try {
      store.replace(key, Sealed.write(record));
    } catch (SqlException e) {
      LOG.warn("Could not write {}: {}", key, e.getMessage());
    }
  }
}
