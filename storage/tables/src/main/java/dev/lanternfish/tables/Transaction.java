package dev.lanternfish.tables;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.TableChange.Reliance;
import dev.lanternfish.tables.iceberg.FileChanges;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.TableEditor;
import dev.lanternfish.tables.iceberg.WrappedPartitions;
import dev.lanternfish.tables.load.Load;
import dev.lanternfish.tables.load.LoadRecord;
import dev.lanternfish.tables.load.LoadedFiles;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.WrittenFile;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of the catalog, and changes staged on it, which the transaction reads back at once.
 * Each records what it relied on. Whenever the transaction moves onto a newer catalog, as it does
 * at its commit, they either carry over or throw {@link ConflictException}. For one thread at a
 * time. Always close it.
 */
public final class Transaction implements AutoCloseable {
  /** A group writes its files' manifest again at each lost race. */
  private static final int MOST_FILES_TO_GROUP = 32;

  /**
   * More files are grouped if their descriptions take no more than this. Outside a group, appends
   * that lose races write their snapshots again in turn, while all other commits wait.
   */
  private static final long MOST_BYTES_TO_GROUP = 256 << 10;

  /** A point to which the transaction can be rolled back. */
  public static final class Savepoint {
    private final StagedChanges.Mark mark;

    private Savepoint(StagedChanges.Mark mark) {
      this.mark = mark;
    }
  }

  /**
   * Files that are in no version of their table yet, in the hope that they can join an {@link
   * AppendGroups group}.
   */
  private record Deferred(TableName table, List<WrittenFile> files) {}

  private final Tables tables;
  private final Storage storage;
  private final FileNames names;
  private final TableEditor editor;
  private final StagedChanges staged;
  private final ReadSet reads;
  private @Nullable String claimant;
  private @Nullable Consumer<Duration> pause;
  private @Nullable Reservation reservation;
  private Predicate<SqlException> triesAgain = _ -> false;
  private @Nullable Deferred deferred;

  /** The folders of the tables that it has made, until those may have been committed. */
  private Set<String> ownFolders = new HashSet<>();

  /** By folder, the version that a table's record of loads had when the table was first used. */
  private final Map<String, Long> firstLoadRecords = new HashMap<>();

  Transaction(Tables tables, Storage storage, CatalogSnapshot base, FileNames names) {
    this.tables = tables;
    this.storage = storage;
    this.names = names;
    editor = new TableEditor(storage.metadata(), storage.deletes(), names);
    staged = new StagedChanges(base, new TableMerge(storage, editor, names));
    reads = new ReadSet(tables, names);
  }

  /** Keeps the files of its whole snapshot until it is closed. */
  void holdSnapshot() {
    reads.holdSnapshot();
  }

  /** The catalog with this transaction's changes. Its version is that of its snapshot. */
  public CatalogSnapshot catalog() {
    return staged.view();
  }

  /**
   * A catalog that is at least as new as the snapshot, with this transaction's changes other than
   * those to tables. The transaction stays on its snapshot.
   */
  public CatalogSnapshot definitionsOn(CatalogSnapshot newer) {
    return staged.definitionsOn(newer);
  }

  /**
   * Stages a change of keys other than tables'. The step runs now and on each newer catalog, and
   * throws if the one that it is given does not allow it.
   */
  public void update(Function<CatalogSnapshot, Change> step) {
    staged.update(step);
  }

  /** Stages a check, which throws unless a newer catalog, with the steps so far, passes it. */
  public void require(Consumer<CatalogSnapshot> condition) {
    staged.require(condition);
  }

  /** Reads no file, so it also serves a damaged table. */
  public boolean contains(TableName name) {
    return staged.view().contains(TableEntry.key(name));
  }

  /** Reads no file. Empty until the columns of an earlier release's table have been listed. */
  public Optional<List<TableColumn>> listedColumns(TableName name) {
    return TableEntry.find(staged.view(), name)
        .flatMap(table -> ListedColumns.find(staged.view(), table));
  }

  /** The catalog's keys for the tables that were looked up so far. */
  public List<String> keysOfUsedTables() {
    return TableEntry.all(staged.base()).stream()
        .filter(reads::has)
        .flatMap(
            table ->
                Stream.of(
                    TableEntry.key(table.name()),
                    ListedColumns.key(table),
                    LoadRecord.PREFIX + table.folder()))
        .toList();
  }

  public Optional<Table> table(TableName name) {
    return find(name).map(entry -> new Table(entry, storage.metadata(), names, staged.view()));
  }

  /** A table as it was last committed by a time. For a time still to come, that is its snapshot. */
  public Table tableAsOf(TableName name, Instant time) {
    TableEntry entry = entry(name);
    TableEntry committed = changeOf(name).before();
    if (committed == null) {
      throw TimeTravel.notKept(entry, "it did not exist yet");
    }
    TableEntry found = committed;
    if (!time.isAfter(Instant.now())) {
      found =
          reads.read(
              new TimeTravel(tables.catalog(), storage.metadata(), staged.base(), committed)
                  .find(time, reads.heldByOwnJob()));
    }
    return new Table(new TableEntry(name, found.metadataLocation()), storage.metadata(), names);
  }

  /** A table as it was last committed, even if that was after the snapshot. */
  public Optional<Table> latest(TableName name) {
    CatalogSnapshot newest = tables.catalog().snapshot();
    return TableEntry.find(newest, name)
        .map(entry -> reads.read(new Retention.Held(entry, newest.version(), null)))
        .map(entry -> new Table(entry, storage.metadata(), names));
  }

  /** What it has read, whose files a cursor or a job may keep after it is closed. */
  public ReadSet reads() {
    return reads;
  }

  public Table create(TableName name, List<TableColumn> columns, Map<String, String> options) {
    String folder = names.folder(claimant + " " + TableEntry.key(name));
    // A job's next run goes on with the files that this one wrote.
    if (!names.forJob()) {
      ownFolders.add(folder);
    }
    Table table = createIn(storage.store().uri(folder), name, columns, options);
    columnsOf(name).list();
    return table;
  }

  /**
   * Makes a table for rows that are on their way into another, which the caller must roll back. Its
   * files lie among the other's, so whatever keeps or erases those does the same to them.
   */
  public Table createScratch(Table target, TableName name, List<TableColumn> columns) {
    return createScratch(target.metadata().location(), name, columns);
  }

  /** The same, in a folder that the caller must delete. */
  public Table createScratch(String location, TableName name, List<TableColumn> columns) {
    return createIn(location, name, columns, Map.of());
  }

  private Table createIn(
      String location, TableName name, List<TableColumn> columns, Map<String, String> options) {
    requireFree(staged.view(), name);
    staged.record(
        name,
        TableChange.of(null, new TableEntry(name, editor.create(location, columns, options))));
    return existing(name);
  }

  public void drop(TableName name) {
    drop(List.of(name));
  }

  public void drop(List<TableName> dropped) {
    List<TableEntry> entries = dropped.stream().map(this::entry).toList();
    update(
        catalog -> {
          Change all = Retention.noteDrop(catalog, entries);
          for (TableEntry last : entries) {
            all =
                all.and(LoadRecord.drop(catalog, last.folder()))
                    .and(TableIndex.dropAll(catalog, last, _ -> true))
                    .delete(ListedColumns.key(last));
          }
          return all;
        });
    dropped.forEach(
        name -> staged.record(name, changeOf(name).then(null, Reliance.ROWS, Set.of())));
  }

  public void rename(TableName name, TableName newName) {
    TableEntry renamed = entry(name).renamed(newName);
    requireFree(staged.view(), newName);
    staged.record(name, changeOf(name).then(renamed, Reliance.ROWS, Set.of()));
  }

  /** Conflicts with no change of rows, unless it follows {@link #relyOnAbsence}. */
  public void append(TableName name, List<WrittenFile> files) {
    if (!files.isEmpty()) {
      WrappedPartitions.refuseNewRows(
          storage.metadata(), existing(name).metadata(), Set.of(), files);
      stageDeferred();
      TableChange change = changeOf(name);
      relyOnColumns(name);
      deferred = new Deferred(name, files);
      if (names.forJob()
          || !fitInAGroup(files)
          || change.reliance() == Reliance.ROWS
          || change.absence().isLookingUp()
          || staged.hasEditedTables()) {
        stageDeferred();
      }
    }
  }

  private static boolean fitInAGroup(List<WrittenFile> files) {
    return files.size() <= MOST_FILES_TO_GROUP
        || files.stream().mapToLong(file -> file.description().length()).sum()
            <= MOST_BYTES_TO_GROUP;
  }

  /** Whether it has appended rows that {@link #catalog} does not show yet. */
  public boolean hasDeferredRows() {
    return deferred != null;
  }

  private void stageDeferred() {
    if (deferred instanceof Deferred append) {
      deferred = null;
      try {
        edit(append.table, Reliance.SHAPE, Set.of(), table -> editor.append(table, append.files));
      } catch (RuntimeException | Error e) {
        deferred = append;
        throw e;
      }
    }
  }

  public void replace(TableName name, Collection<String> removed, List<WrittenFile> added) {
    replace(name, removed, Map.of(), added);
  }

  /**
   * Conflicts with a transaction that first removed one of the same files, or rows from it.
   *
   * @param deleted the positions of the rows to delete from each of some files that stay
   */
  public void replace(
      TableName name,
      Collection<String> removed,
      Map<String, int[]> deleted,
      List<WrittenFile> added) {
    if (removed.isEmpty() && deleted.isEmpty()) {
      append(name, added);
      return;
    }
    Set<String> files = Set.copyOf(removed);
    Set<String> changed = Sets.union(files, deleted.keySet());
    WrappedPartitions.refuseNewRows(storage.metadata(), existing(name).metadata(), changed, added);
    edit(
        name,
        Reliance.SHAPE,
        changed,
        table ->
            editor
                .replace(table, files, deleted, added)
                .orElseThrow(() -> ConflictException.on(name)));
  }

  /**
   * Changes no row. A manifest keeps the least and greatest values of a file that was removed.
   * Conflicts with a transaction that first adds a file with deleted rows.
   */
  public void forgetRemovedFiles(TableName name) {
    if (editor.listsRemovedFiles(existing(name).metadata())) {
      edit(name, Reliance.SHAPE, Set.of(), editor::rewriteManifests);
      staged.record(name, changeOf(name).forgetting());
    }
  }

  public void truncate(TableName name) {
    edit(name, Reliance.ROWS, Set.of(), editor::truncate);
  }

  /** Adds, drops and alters a table's columns in this transaction. */
  public ColumnChanges columnsOf(TableName name) {
    return new ColumnChanges(this, editor, name);
  }

  /** Changes nothing, but conflicts with a transaction that changes the table's columns first. */
  public void relyOnColumns(TableName name) {
    staged.record(name, changeOf(name).then(entry(name), Reliance.SHAPE, Set.of()));
  }

  /** Changes nothing, but conflicts with a transaction that changes the table in any way first. */
  public void relyOnRows(TableName name) {
    staged.record(name, changeOf(name).then(entry(name), Reliance.ROWS, Set.of()));
  }

  /**
   * Says that the rows about to be written depend on which rows the table lacks. Writing them then
   * conflicts with a transaction that first adds rows which may be the same.
   *
   * @param keys for each way in which rows were looked up, the positions of the columns compared
   */
  public void relyOnAbsence(TableName name, List<Set<Integer>> keys) {
    TableChange change = changeOf(name);
    staged.record(name, change.with(change.absence().lookedUpBy(existing(name).schema(), keys)));
  }

  /** Says that the rows of later statements do not depend on the look-ups so far. */
  public void endLookUps() {
    staged.endLookUps();
  }

  /**
   * Says that the table's rows are read, perhaps to be copied. Removing or reshaping them later in
   * this transaction conflicts with any change that commits from now on.
   */
  public void noteRead(TableName name) {
    staged.record(name, changeOf(name));
  }

  /** The files that a table has loaded with {@code only_new}. */
  public LoadRecord loadRecord(TableName name) {
    return LoadRecord.of(staged.view(), entry(name).folder());
  }

  /** Adds to that record. Conflicts with a transaction that first loads one of the same files. */
  public void recordLoads(TableName name, List<Load> loads) {
    relyOnColumns(name);
    Table table = existing(name);
    String folder = table.entry().folder();
    LoadedFiles loaded = storage.loadedFiles();
    require(
        catalog -> {
          if (loaded.findOvertaken(loads, LoadRecord.of(catalog, folder)).orElse(null)
              instanceof String file) {
            throw new ConflictException(
                "another writer has loaded \"%s\" into table \"%s\" first".formatted(file, name),
                new ConflictException.Race(name, true));
          }
        });
    // The segments in a job's own snapshot may have been collected.
    UnaryOperator<LoadRecord> add =
        loaded.prepare(
            loads,
            LoadRecord.of(tables.catalog().cached(), folder),
            () -> names.loadedFiles(table.metadata()));
    update(
        catalog ->
            Change.NONE.put(LoadRecord.PREFIX + folder, add.apply(LoadRecord.of(catalog, folder))));
  }

  /**
   * Takes the files that a path matches out of that record, and counts them. Conflicts with a
   * transaction that has changed the record since this one first used the table, or does so before
   * the commit: this one may delete the rows of other files than it forgets.
   */
  public int forgetLoads(TableName name, String path) {
    relyOnColumns(name);
    Table table = existing(name);
    String folder = table.entry().folder();
    LoadRecord seen = loadRecord(name);
    Set<String> files = storage.loadedFiles().matching(seen, path);
    if (!Objects.equals(firstLoadRecords.get(folder), versionOfLoadRecord(folder))) {
      throw loadedMeanwhile(name);
    }
    Change forget =
        files.isEmpty()
            ? Change.NONE
            : Change.NONE.put(
                LoadRecord.PREFIX + folder,
                storage.loadedFiles().without(seen, files, names.loadedFiles(table.metadata())));
    update(
        catalog -> {
          if (!LoadRecord.of(catalog, folder).equals(seen)) {
            throw loadedMeanwhile(name);
          }
          return forget;
        });
    return files.size();
  }

  private long versionOfLoadRecord(String folder) {
    return staged.base().version(LoadRecord.PREFIX + folder);
  }

  private static ConflictException loadedMeanwhile(TableName name) {
    return new ConflictException(
        "another writer has changed the files that table \"%s\" has loaded".formatted(name));
  }

  /** Lets the commit pass this job's own {@link WriteClaim}. */
  public void actFor(String job) {
    claimant = job;
  }

  /**
   * Has a job's commit made again after each failure that the test passes. The test may wait. After
   * 08007, it must have seen in a new snapshot that the commit did not happen.
   */
  public void retryCommitIf(Predicate<SqlException> test) {
    triesAgain = test;
  }

  /** Lets the commit of an append wait for a job's {@link WriteClaim}. A pause may throw. */
  public void pauseWith(Consumer<Duration> cancellable) {
    pause = cancellable;
  }

  /** Lets the commit pass a reservation, and end it. */
  public void commitUnder(Reservation own) {
    reservation = own;
  }

  public Savepoint savepoint() {
    stageDeferred();
    return new Savepoint(staged.mark());
  }

  public void rollbackTo(Savepoint savepoint) {
    deferred = null;
    staged.rollbackTo(savepoint.mark);
  }

  /**
   * Moves onto the newest catalog, carrying the changes over as a commit would. Savepoints stay
   * valid, and earlier snapshots stay readable until the transaction is closed.
   */
  public void refresh() {
    refresh(tables.catalog().snapshot());
  }

  /** The same, for a caller that has just read the catalog. */
  public void refresh(CatalogSnapshot newest) {
    if (newest.version() != staged.base().version()) {
      staged.moveTo(newest, true);
    }
  }

  public CatalogSnapshot commit() {
    return commit(_ -> Change.NONE);
  }

  /**
   * Commits everything in one catalog entry, and returns the catalog after it.
   *
   * @param last a step that runs only on the catalog that the entry follows
   * @throws ConflictException on a conflict
   * @throws SqlException 08007 if the outcome is unknown
   */
  public CatalogSnapshot commit(Function<CatalogSnapshot, Change> last) {
    // In a group, it would not see the appends to other tables in the same entry.
    if (deferred instanceof Deferred append
        && !staged.hasEditedTables()
        && !staged.reliesOnRows()) {
      try {
        return committer().commitInGroup(append.table, append.files, last);
      } finally {
        deferred = null;
        staged.clear();
      }
    }
    stageDeferred();
    return commitWith((_, changed) -> last.apply(changed));
  }

  /** Commits a transaction that has only moved a table's rows, and tells other writers so. */
  void commitMerge(TableName name) {
    var _ =
        commitWith(
            (before, after) ->
                TableEntry.find(after, name)
                    .orElseThrow()
                    .asMergeOf(TableEntry.find(before, name).orElseThrow())
                    .put());
  }

  private CatalogSnapshot commitWith(BiFunction<CatalogSnapshot, CatalogSnapshot, Change> last) {
    Set<String> made = ownFolders;
    ownFolders = new HashSet<>();
    SqlException doubt = null;
    try {
      while (true) {
        try {
          return committer().commit(last);
        } catch (SqlException e) {
          doubt = e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN ? e : doubt;
          if (!triesAgain.test(e)) {
            throw e;
          }
        }
      }
    } catch (SqlException e) {
      // A later failure does not say that the attempt in doubt failed too.
      if (doubt != null) {
        throw doubt;
      }
      ownFolders = made;
      throw e;
    } finally {
      staged.clear();
    }
  }

  private Committer committer() {
    return new Committer(tables, staged, names, editor, claimant, pause, reservation);
  }

  /** Discards what was not committed, and lets the collector at the snapshot's files. */
  @Override
  public void close() {
    reads.release();
    ownFolders.forEach(storage::deleteSoon);
    ownFolders.clear();
  }

  void edit(
      TableName name,
      Reliance reliance,
      Set<String> removed,
      Function<TableMetadata, String> edit) {
    TableMetadata table = existing(name).metadata();
    var edited = new TableEntry(name, edit.apply(table));
    TableChange change = changeOf(name).then(edited, reliance, removed);
    if (change.absence().isLookingUp()) {
      MetadataFiles files = storage.metadata();
      var written = new FileChanges(files, table, files.table(edited.metadataLocation()));
      change = change.with(change.absence().adding(written.addedData()));
    }
    staged.record(name, change);
  }

  /** What the transaction has done so far to the table that now has this name. */
  private TableChange changeOf(TableName name) {
    return staged.changeOf(entry(name));
  }

  private Optional<TableEntry> find(TableName name) {
    if (deferred != null && deferred.table.equals(name)) {
      stageDeferred();
    }
    Optional<TableEntry> entry = TableEntry.find(staged.view(), name);
    if (entry.orElse(null) instanceof TableEntry found) {
      reads.add(found, staged.base());
      firstLoadRecords.computeIfAbsent(found.folder(), this::versionOfLoadRecord);
    }
    return entry;
  }

  Table existing(TableName name) {
    return table(name).orElseThrow(() -> missing(name));
  }

  private TableEntry entry(TableName name) {
    return find(name).orElseThrow(() -> missing(name));
  }

  private static SqlException missing(TableName name) {
    return new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
  }

  private static void requireFree(CatalogSnapshot catalog, TableName name) {
    if (catalog.contains(TableEntry.key(name))) {
      throw StagedChanges.duplicate(name);
    }
  }
}
