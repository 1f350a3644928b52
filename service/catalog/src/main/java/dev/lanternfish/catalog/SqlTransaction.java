package dev.lanternfish.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.ReadSet;
import dev.lanternfish.tables.Reservation;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.load.LoadRecord;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.WrittenFile;
import io.trino.spi.Page;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a transaction has staged, and what must happen once that commits. For one thread. */
public final class SqlTransaction implements AutoCloseable {
  /** A point to roll back to. */
  public record Mark(
      Transaction.Savepoint savepoint,
      boolean changed,
      int followUps,
      int needs,
      boolean writesOutside) {}

  /** Runs the upload of held rows, and may stop waiting for it. */
  public interface Uploader {
    List<WrittenFile> run(Supplier<List<WrittenFile>> upload);
  }

  private final Transaction staged;
  private final List<LongConsumer> followUps = new ArrayList<>();

  /** What the running statement needs. The commit needs it too, once the statement writes. */
  private final Set<RoleNeed> statementNeeds = new LinkedHashSet<>();

  private final SequencedSet<RoleNeed> commitNeeds = new LinkedHashSet<>();
  private final Storage storage;
  private final Map<String, RelationEntry> shown = new HashMap<>();
  private final Map<TableName, Table> shownTables = new HashMap<>();
  private final Map<TableName, Integer> namedColumns = new HashMap<>();
  private @Nullable SqlTransaction earlier;
  private @Nullable HeldRows held;
  private @Nullable StagedOutsideWrite outside;
  private boolean changed;
  private boolean readBuiltInTables;

  public SqlTransaction(Transaction staged, Storage storage) {
    this.staged = staged;
    this.storage = storage;
  }

  /** The catalog with this transaction's own changes. */
  public CatalogView catalog() {
    var catalog = new CatalogView(staged.catalog());
    shown.forEach((key, relation) -> catalog.put(Keyspace.RELATIONS, key, relation));
    return catalog;
  }

  /** Takes over a transaction on an earlier snapshot, from which {@link #show} takes relations. */
  public void readEarlierFrom(SqlTransaction other) {
    earlier = other;
  }

  /** The one given to {@link #readEarlierFrom}, or else this one. */
  public SqlTransaction earliest() {
    return earlier == null ? this : earlier;
  }

  /** Lets statements read a relation as the earlier snapshot defines it, in place of any other. */
  public void show(RelationEntry relation) {
    shown.put(relation.key(), relation);
  }

  /** The same, for a table with these rows. */
  public void show(RelationEntry relation, Table rows) {
    show(relation);
    shownTables.put(relation.tableName(), rows);
  }

  /** Hides from statements' names the columns that a table has gained since an earlier version. */
  public void hideColumnsAddedTo(Table first) {
    namedColumns.put(first.name(), first.columns().size());
  }

  /** How many of a table's first columns can be named, unless all can. */
  public Optional<Integer> namedColumns(RelationEntry table) {
    return Optional.ofNullable(namedColumns.get(table.tableName()));
  }

  /** A newer catalog with this transaction's own definitions, for checking privileges. */
  public CatalogView definitionsOn(CatalogSnapshot newer) {
    return new CatalogView(staged.definitionsOn(newer));
  }

  public void startStatement() {
    statementNeeds.clear();
    staged.endLookUps();
  }

  public void need(String role, RequiredPrivilege need) {
    statementNeeds.add(new RoleNeed(role, need));
  }

  /** See {@link Transaction#require}. */
  public void require(Consumer<CatalogView> condition) {
    staged.require(newer -> condition.accept(new CatalogView(newer)));
  }

  /** See {@link Transaction#noteRead}. */
  public void noteRead(TableName table) {
    if (!shownTables.containsKey(table)) {
      staged.noteRead(table);
    }
  }

  /** See {@link Transaction#relyOnAbsence}. */
  public void relyOnAbsence(TableName table, List<Set<Integer>> keys) {
    staged.relyOnAbsence(table, keys);
  }

  /** See {@link Transaction#pauseWith}. */
  public void pauseWith(Consumer<Duration> cancellable) {
    staged.pauseWith(cancellable);
  }

  /** See {@link Transaction#commitUnder}. */
  public void commitUnder(Reservation own) {
    staged.commitUnder(own);
  }

  public long catalogVersion() {
    return staged.catalog().version();
  }

  /** See {@link Transaction#refresh}. */
  public void refresh(CatalogSnapshot newest) {
    staged.refresh(newest);
  }

  public Table table(RelationEntry relation) {
    return Optional.ofNullable(shownTables.get(relation.tableName()))
        .or(() -> staged.table(relation.tableName()))
        .orElseThrow(() -> Keyspace.RELATIONS.missing(relation.name()));
  }

  /** One that belongs to a relation, and has no name of its own in SQL. */
  public Table table(TableName name) {
    return staged.table(name).orElseThrow(() -> Keyspace.RELATIONS.missing(name.name()));
  }

  public Table tableAsOf(RelationEntry relation, Instant time) {
    TableName name = relation.tableName();
    return (shownTables.containsKey(name) ? earliest().staged : staged).tableAsOf(name, time);
  }

  /** See {@link Transaction#catalog}. */
  public CatalogSnapshot tableCatalog() {
    return staged.catalog();
  }

  /** See {@link Transaction#loadRecord}. */
  public LoadRecord loadRecord(TableName name) {
    return staged.loadRecord(name);
  }

  /** See {@link Transaction#latest}. */
  public Optional<Table> latest(TableName name) {
    return staged.latest(name);
  }

  /** See {@link ReadSet#hold}. */
  public Tables.Hold holdFiles() {
    return staged.reads().hold();
  }

  /** Something about a table, for a list of all tables, which a damaged one must not break. */
  public <T> Optional<T> describe(RelationEntry relation, Function<Table, T> property) {
    try {
      return Optional.of(property.apply(table(relation)));
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED && e.state() != SqlState.UNDEFINED_FILE) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** A table's columns, for a list of all tables. */
  public List<TableColumn> listedColumns(RelationEntry relation) {
    return Optional.ofNullable(shownTables.get(relation.tableName()))
        .map(Table::columns)
        .or(() -> staged.listedColumns(relation.tableName()))
        .or(() -> describe(relation, Table::columns))
        .orElse(List.of());
  }

  /** See {@link Transaction#keysOfUsedTables}. */
  public List<String> keysOfUsedTables() {
    return staged.keysOfUsedTables();
  }

  /** Those may show any relation. */
  public void noteReadOfBuiltInTables() {
    readBuiltInTables = true;
  }

  public boolean hasReadBuiltInTables() {
    return readBuiltInTables;
  }

  /** See {@link ReadSet#continueJobOf}. */
  public void continueJobOf(long version) {
    staged.reads().continueJobOf(version);
  }

  /** See {@link ReadSet#bookmark}. */
  public void bookmark(Predicate<String> keys) {
    staged.reads().bookmark(keys);
  }

  /** See {@link ReadSet#pin}. */
  public Change pin(String job) {
    if (earlier != null) {
      staged.reads().addPastOf(earlier.staged.reads());
    }
    return staged.reads().pin(job);
  }

  /** See {@link ReadSet#addPastToPin}. */
  public Change addPastToPin(String job, CatalogSnapshot catalog) {
    return staged.reads().addPastToPin(job, catalog);
  }

  /** The way to stage changes to tables. */
  public Transaction changeTables() {
    writeHeldRows();
    beginChange();
    return staged;
  }

  public void change(Edit edit) {
    changeTables().update(edit::changeOf);
  }

  /** Appends rows that no statement can read until {@link #writeHeldRows} is called. */
  public void hold(Table table, Page rows) {
    beginChange();
    if (held == null || !held.accepts(table)) {
      writeHeldRows();
      held = new HeldRows(table);
    }
    held.add(rows);
  }

  public long heldBytes() {
    return held == null ? 0 : held.bytes();
  }

  /** Returns whether there were any. */
  public boolean writeHeldRows() {
    return writeHeldRows(Supplier::get);
  }

  public boolean writeHeldRows(Uploader uploader) {
    HeldRows rows = held;
    held = null;
    if (rows != null) {
      rows.write(staged, storage, uploader);
    }
    return rows != null;
  }

  /** Unlike {@link #hasChanges}, it is false after statements that found nothing to do. */
  public boolean differsFromSnapshot() {
    return held != null
        || outside != null
        || staged.hasDeferredRows()
        || !staged.catalog().equals(staged.catalog().committed());
  }

  public boolean hasChanges() {
    return changed || outside != null;
  }

  /** Stages what must be the transaction's only change, since two systems cannot commit as one. */
  public void writeOutside(StagedOutsideWrite write) {
    List<RoleNeed> needs = List.copyOf(statementNeeds);
    outside =
        new StagedOutsideWrite(
            write.target(),
            write.write(),
            catalog -> {
              needs.forEach(each -> each.check(catalog));
              write.beforeSending().apply(catalog);
            });
  }

  /** Comes before any work for {@link #writeOutside}. */
  public void requireAlone(String target) {
    if (differsFromSnapshot()) {
      throw StagedOutsideWrite.notAlone(target);
    }
  }

  /** A read of the table would miss the staged rows. */
  public void requireNotWritten(String table) {
    if (outside != null && outside.target().equals(table)) {
      throw StagedOutsideWrite.notAlone(table);
    }
  }

  /** Hands the write to whoever commits it, which {@link #commit} does not. */
  public Optional<StagedOutsideWrite> takeOutsideWrite() {
    Optional<StagedOutsideWrite> taken = Optional.ofNullable(outside);
    outside = null;
    return taken;
  }

  private void discardOutsideWrite() {
    takeOutsideWrite().ifPresent(taken -> taken.write().discard());
  }

  /** The action gets the version of the catalog that holds the commit. */
  public void afterCommit(LongConsumer action) {
    followUps.add(action);
  }

  public Mark mark() {
    writeHeldRows();
    return new Mark(
        staged.savepoint(), changed, followUps.size(), commitNeeds.size(), outside != null);
  }

  public void rollbackTo(Mark mark) {
    held = null;
    if (!mark.writesOutside()) {
      discardOutsideWrite();
    }
    staged.rollbackTo(mark.savepoint());
    changed = mark.changed();
    while (commitNeeds.size() > mark.needs()) {
      commitNeeds.removeLast();
    }
    followUps.subList(mark.followUps(), followUps.size()).clear();
  }

  /**
   * Commits everything in one catalog entry. Once that has happened nothing is thrown, since a
   * client takes an error to mean that nothing changed.
   *
   * @param last runs on the newest catalog just before the entry is written, and throws to refuse
   * @return warnings about the follow-ups that failed
   */
  public List<Notice> commit(Edit last) {
    if (!changed) {
      return List.of();
    }
    writeHeldRows();
    long version = staged.commit(last::changeOf).version();
    var after = new AfterCommit();
    followUps.forEach(followUp -> after.run(() -> followUp.accept(version)));
    return after.warnings();
  }

  @Override
  public void close() {
    discardOutsideWrite();
    staged.close();
    if (earlier != null) {
      earlier.close();
    }
  }

  private void beginChange() {
    if (outside != null) {
      throw StagedOutsideWrite.notAlone(outside.target());
    }
    changed = true;
    for (RoleNeed each : statementNeeds) {
      if (commitNeeds.add(each)) {
        require(each::check);
      }
    }
  }
}
