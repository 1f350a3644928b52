package dev.lanternfish.tables;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.TableEditor;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Commits the appends to a table that wait together as one snapshot, in one entry of the catalog.
 * Thread-safe. See journal/feeding-a-table.md.
 */
final class AppendGroups {

  /** A transaction that adds files to one table, and changes no other. */
  static final class Append {
    private final List<WrittenFile> files;
    private final TableEditor editor;
    private final Function<CatalogSnapshot, Change> rest;
    private final CompletableFuture<CatalogSnapshot> outcome = new CompletableFuture<>();

    /** From the last attempt, which is the one that won. */
    private @Nullable RuntimeException refusal;

    /**
     * @param rest gives its changes of other keys, or throws if a catalog does not allow the append
     */
    Append(List<WrittenFile> files, TableEditor editor, Function<CatalogSnapshot, Change> rest) {
      this.files = files;
      this.editor = editor;
      this.rest = rest;
    }
  }

  private final Catalog catalog;
  private final MetadataFiles metadata;

  /** A table is here for as long as a thread commits its groups. Guarded by this. */
  private final Map<TableName, List<Append>> waiting = new HashMap<>();

  AppendGroups(Catalog catalog, MetadataFiles metadata) {
    this.catalog = catalog;
    this.metadata = metadata;
  }

  /** Returns and throws as {@link Catalog#commit} does. */
  CatalogSnapshot commit(TableName table, Append append) {
    if (enqueue(table, append)) {
      new Group(table, take(table)).commit();
      if (!retire(table)) {
        Thread.ofVirtual().name("commit-appends").start(() -> drain(table));
      }
    }

    try {
      return append.outcome.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void drain(TableName table) {
    do {

      new Group(table, take(table)).commit();

    } while (!retire(table));
  }

  /** Returns whether the caller must commit the table's next group. */
  private synchronized boolean enqueue(TableName table, Append append) {
    boolean idle = !waiting.containsKey(table);
    waiting.computeIfAbsent(table, _ -> new ArrayList<>()).add(append);
    return idle;
  }

  private synchronized List<Append> take(TableName table) {
    return requireNonNull(waiting.put(table, new ArrayList<>()));
  }

  /** None if one of them may have begun on a later catalog. */
  private synchronized List<Append> takeFor(CatalogSnapshot newest, TableName table) {
    return newest.version() >= catalog.cached().version() ? take(table) : List.of();
  }

  /** False if appends are waiting. */
  private synchronized boolean retire(TableName table) {
    return waiting.remove(table, List.<Append>of());
  }

  private final class Group {
    private record Attempt(TableEntry base, List<Append> appends) {}

    private final TableName table;
    private final List<Append> members;
    private final Map<Attempt, String> snapshots = new HashMap<>();

    Group(TableName table, List<Append> members) {
      this.table = table;
      this.members = new ArrayList<>(members);
    }

    /** Gives every member its outcome. */
    void commit() {
      try (var _ = TableWork.GROUP_COMMIT.begin()) {
        prepare();
        CatalogSnapshot after = catalog.commit(this::propose);
        for (Append member : members) {
          if (member.refusal == null) {
            member.outcome.complete(after);
          } else {
            member.outcome.completeExceptionally(member.refusal);
          }
        }
      } catch (RuntimeException e) {
        if (members.size() > 1 && SqlException.from(e).state() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
          // A nearly full catalog takes only small changes.
          members.forEach(member -> new Group(table, List.of(member)).commit());
        } else {
          fail(e);
        }
      } catch (Error e) {
        fail(
            new SqlException(
                SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                "the commit may or may not have happened: " + e,
                e));
      }
    }

    private void fail(RuntimeException failure) {
      members.forEach(member -> member.outcome.completeExceptionally(failure));
    }

    /**
     * Writes the snapshot that will most likely be needed, before other tables' commits wait for
     * it.
     */
    private void prepare() {
      try {
        var _ = propose(catalog.cached());
      } catch (SqlException _) {
        // That version may have been collected. Any other trouble comes again in the commit.
      }
    }

    private Change propose(CatalogSnapshot newest) {
      TableEntry now = TableEntry.find(newest, table).orElse(null);
      if (!snapshots.isEmpty()
          && snapshots.keySet().stream().noneMatch(tried -> tried.base.equals(now))) {
        // The snapshot must be written again anyway, so those that have come since join it.
        members.addAll(takeFor(newest, table));
      }

      Change all = Change.NONE;
      List<Append> accepted = new ArrayList<>();
      for (Append member : members) {
        try {
          member.refusal = null;
          all = all.and(member.rest.apply(newest.with(all)));
          accepted.add(member);
        } catch (RuntimeException e) {
          member.refusal = e;
        }
      }
      if (accepted.isEmpty()) {
        return Change.NONE;
      }

      // The files are named for a member whose snapshot has just been found to be kept.
      TableEditor editor = accepted.getFirst().editor;
      TableEntry base = TableEntry.find(newest, table).orElseThrow();
      String location =
          snapshots.computeIfAbsent(
              new Attempt(base, accepted),
              _ ->
                  editor.append(
                      metadata.table(base.metadataLocation()),
                      accepted.stream().flatMap(member -> member.files.stream()).toList()));
      return all.and(
          new TableEntry(table, location).following(base, newest, editor.oldestFile()).put());
    }
  }
}
