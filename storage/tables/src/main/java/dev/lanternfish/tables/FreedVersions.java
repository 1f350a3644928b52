package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Requests;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Commit;
import dev.lanternfish.store.catalog.Replaced;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.load.LoadRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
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
  static final int COMMITS_PER_RECORD = 10_000;

  /** A stored record, of the commits after one version and up to another. */
  private record Stored(String key, long after, long upTo) {}

  /** Deletes the records that end by a version. */
  static void forgetUpTo(long version, CatalogSnapshot newest, ObjectStore store) {
    store.deleteAll(
        list(store, prefix(newest)).stream()
            .filter(each -> each.upTo <= version)
            .map(Stored::key)
            .toList());
  }

  /** Visits those of the commits after a version, in parts of bounded size and in any order. */
  static void forEachSince(
      long version,
      CatalogSnapshot newest,
      Catalog log,
      ObjectStore store,
      Consumer<FreedVersions> action) {
    long reached = version;
    for (Stored stored : list(store, prefix(newest))) {
      long upTo = Math.min(stored.upTo, newest.version());
      if (stored.after <= reached
          && upTo > reached
          && read(store, stored.key).orElse(null) instanceof FreedVersions record) {
        action.accept(record.between(reached, upTo));
        reached = upTo;
      }
    }
    // Fewer entries are read as fast as their record.
    boolean worthKeeping = newest.version() - reached > Requests.AT_ONCE;
    fromLog(
        log,
        reached,
        newest,
        (key, part) -> {
          if (worthKeeping) {
            write(store, key, part);
          }
          action.accept(part);
        });
  }

  /** A store that is restored in this one's place has another mark, and another history. */
  private static String prefix(CatalogSnapshot newest) {
    return FOLDER + FileNames.storeMark(newest);
  }

  private FreedVersions between(long after, long upTo) {
    Predicate<Replaced<?>> inRange = old -> old.until() > after && old.until() <= upTo;
    return new FreedVersions(
        tables.stream().filter(inRange).toList(), segments.stream().filter(inRange).toList());
  }

  private static void fromLog(
      Catalog log, long after, CatalogSnapshot newest, BiConsumer<String, FreedVersions> action) {
    log.forEachCommitSince(
        after,
        newest,
        new Consumer<>() {
          private FreedVersions part = empty();
          private long upTo = newest.version();

          /** The newest come first. */
          private long before = upTo;

          @Override
          public void accept(Commit commit) {
            part.add(commit);
            before--;
            if (before == after || upTo - before == COMMITS_PER_RECORD) {
              String name = String.format(Locale.ROOT, "%020d-%020d.json", before, upTo);
              action.accept(prefix(newest) + name, part);
              part = empty();
              upTo = before;
            }
          }
        });
  }

  private static FreedVersions empty() {
    return new FreedVersions(new ArrayList<>(), new ArrayList<>());
  }

  private void add(Commit commit) {
    tables.addAll(commit.replaced(TableEntry.PREFIX, TableEntry.class));
    for (Replaced<LoadRecord> old : commit.replaced(LoadRecord.PREFIX, LoadRecord.class)) {
      List<String> keys = old.value().segments().stream().map(each -> each.key()).toList();
      segments.add(new Replaced<>(keys, old.since(), old.until()));
    }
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
