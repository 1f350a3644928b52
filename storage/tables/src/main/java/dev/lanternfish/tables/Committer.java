package dev.lanternfish.tables;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.TableEditor;
import dev.lanternfish.tables.spi.WrittenFile;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns a transaction's staged changes into one entry of the catalog. */
final class Committer {
  /** The manifest entries that a merge may read while other commits wait for it. */
  private static final long MERGE_COST_IN_COMMIT = 500;

  /** After so many catch-ups that came too late, the commit takes a {@link CommitTurn}. */
  private static final int CATCH_UPS = 5;

  /** After so many turns that were too short, or that other clocks did not honour, it has lost. */
  private static final int TURNS = 5;

  private static final Duration SHORTEST_TURN = Duration.ofSeconds(5);

  private final Tables tables;
  private final StagedChanges staged;
  private final FileNames names;
  private final TableEditor editor;
  private final @Nullable String claimant;
  private final @Nullable Consumer<Duration> pause;
  private final String id;
  private final boolean reserved;
  private boolean hasTurn;

  /**
   * @param claimant the job whose {@link WriteClaim} the commit may pass
   * @param pause if it is null, the commit does not wait for a claim
   */
  Committer(
      Tables tables,
      StagedChanges staged,
      FileNames names,
      TableEditor editor,
      @Nullable String claimant,
      @Nullable Consumer<Duration> pause,
      @Nullable Reservation reservation) {
    this.tables = tables;
    this.staged = staged;
    this.names = names;
    this.editor = editor;
    this.claimant = claimant;
    this.pause = pause;
    reserved = reservation != null;
    id =
        reservation != null
            ? reservation.holder
            : Long.toHexString(ThreadLocalRandom.current().nextLong());
  }

  /** Commits changes that edit no table, with an append of these files. */
  CatalogSnapshot commitInGroup(
      TableName table, List<WrittenFile> files, Function<CatalogSnapshot, Change> last) {
    Function<CatalogSnapshot, Change> rest =
        newest -> {
          requireKept(newest);
          // Throws unless the table is the same, and still takes these rows.
          var _ = staged.merged(newest, Long.MAX_VALUE);
          String folder = TableEntry.find(newest, table).orElseThrow().folder();
          Retention.requireKept(names.catalogVersion(), Retention.horizon(newest, folder));
          giveWay(newest, table, false);
          Change all = staged.replay(newest, true);
          return all.and(last.apply(newest.with(all)));
        };
    var append = AppendGroups.Append.of(names, files);
    return waiting(() -> tables.catalog().add(TableEntry.key(table), append, rest));
  }

  /** Takes a last step, which is given the catalog without and with the transaction's changes. */
  CatalogSnapshot commit(BiFunction<CatalogSnapshot, CatalogSnapshot, Change> last) {
    // A job's pin does not hold the versions that it merges onto.
    try (var _ = tables.hold(tables.catalog().cached().version())) {
      Duration longest = Duration.ZERO;
      for (int late = 0; ; late++) {
        try {
          CatalogSnapshot committed =
              waiting(() -> tables.catalog().commit(newest -> propose(newest, last)));
          hasTurn = false;
          return committed;
        } catch (TableMerge.TooCostly costly) {
          if (late == CATCH_UPS + TURNS) {
            throw ConflictException.on(costly.table());
          }
          if (late >= CATCH_UPS) {
            takeTurn(
                SHORTEST_TURN.plus(longest.multipliedBy(3)).multipliedBy(1L << (late - CATCH_UPS)));
          }
          longest = Comparators.max(longest, catchUp());
        }
      }
    } finally {
      if (hasTurn) {
        Thread.startVirtualThread(this::endTurn);
      }
    }
  }

  /** Every commit of this coordinator waits for it, so it reads no data file. */
  private Change propose(
      CatalogSnapshot newest, BiFunction<CatalogSnapshot, CatalogSnapshot, Change> last) {
    requireKept(newest);
    giveWay(newest);
    // Others' changes in the same entry may never commit, so nothing of them is kept.
    staged.mergeOnto(newest.committed(), MERGE_COST_IN_COMMIT);
    List<TableChange> proposed = staged.merged(newest, MERGE_COST_IN_COMMIT);
    Change all =
        StagedChanges.writes(proposed, newest)
            .and(noteNewFiles(proposed, newest))
            .and(staged.replay(newest, true))
            .and(hasTurn || reserved ? CommitTurn.release(newest, id) : Change.NONE);
    return all.and(last.apply(newest, newest.with(all)));
  }

  /** Returns how long it took. */
  private Duration catchUp() {
    Stopwatch watch = Stopwatch.createStarted();
    CatalogSnapshot newest = tables.catalog().snapshot();
    requireKept(newest);
    staged.mergeOnto(newest, Long.MAX_VALUE);
    return watch.elapsed();
  }

  /** It takes all its tables at once, so no two commits wait for each other. */
  private void takeTurn(Duration length) {
    hasTurn = true;
    Function<CatalogSnapshot, Change> take =
        newest -> {
          giveWay(newest);
          Instant now = Instant.now();
          return new CommitTurn(id, now, now.plus(length), false)
              .on(edited().map(Committer::nameOf).toList());
        };
    try {
      var _ = waiting(() -> tables.catalog().commit(take));
    } catch (SqlException e) {
      // That doubt is about the turn, and not about the transaction.
      if (e.state() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        throw e;
      }
    }
  }

  private void endTurn() {
    try {
      tables.catalog().commit(newest -> CommitTurn.release(newest, id));
    } catch (SqlException _) {
      // It lapses by itself.
    }
  }

  /** The changes of tables that others can write too. */
  private Stream<TableChange> edited() {
    return staged.tables().stream()
        .filter(change -> change.before() != null && !change.before().equals(change.after()));
  }

  private static TableName nameOf(TableChange change) {
    return requireNonNull(change.before()).name();
  }

  private void giveWay(CatalogSnapshot newest) {
    edited().forEach(change -> giveWay(newest, nameOf(change), !change.removed().isEmpty()));
  }

  /** A change that removes rows would most likely conflict with the job, so it does not wait. */
  private void giveWay(CatalogSnapshot newest, TableName table, boolean removesRows) {
    try {
      WriteClaim.check(newest, table, removesRows, claimant);
    } catch (ConflictException claimed) {
      throw removesRows || pause == null ? claimed : new CommitTurn.NotYet();
    }
    CommitTurn.requireFree(newest, table, id, removesRows);
  }

  private CatalogSnapshot waiting(Supplier<CatalogSnapshot> commit) {
    return CommitTurn.await(
        commit,
        Objects.<Consumer<Duration>>requireNonNullElse(
            pause, Uninterruptibles::sleepUninterruptibly));
  }

  /**
   * Writes the changed tables' entries again, with {@link TableEntry#newSince} for the collector.
   */
  private Change noteNewFiles(List<TableChange> proposed, CatalogSnapshot newest) {
    Change all = Change.NONE;
    for (TableChange change : proposed) {
      if (change.after() instanceof TableEntry after && !after.equals(change.before())) {
        all = all.and(after.following(change.before(), newest, editor.oldestFile()).put());
      }
    }
    return all;
  }

  /** Throws if the collector may have deleted a file that the changes name. */
  private void requireKept(CatalogSnapshot newest) {
    long version = names.catalogVersion();
    Supplier<List<Retention.Pin>> pins = Suppliers.memoize(() -> Retention.pinsOf(newest, version));
    LongSupplier oldest =
        () -> names.forJob() && !pins.get().isEmpty() ? staged.mergedOnto() : version;
    // Every commit waits for this, so the pins are read only where a horizon has passed.
    if (version < Retention.horizon(newest)) {
      Retention.requireKept(oldest.getAsLong(), Retention.horizon(newest));
    }
    for (TableChange change : staged.tables()) {
      if (change.after() instanceof TableEntry after
          && !after.equals(change.before())
          && version < Retention.horizon(newest, after.folder())) {
        boolean spared =
            change.before() == null || pins.get().stream().anyMatch(pin -> pin.holds(after));
        Retention.requireKept(
            spared ? oldest.getAsLong() : version, Retention.horizon(newest, after.folder()));
      }
    }
  }
}
