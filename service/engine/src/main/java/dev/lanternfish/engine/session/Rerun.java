package dev.lanternfish.engine.session;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.query.ResolvedNameLog;
import dev.lanternfish.pgwire.SessionMemory;
import dev.lanternfish.sql.statement.AccessStatement;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.JobStatement;
import dev.lanternfish.sql.statement.ModelStatement;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.SessionStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.TransactionStatement;
import dev.lanternfish.sql.statement.UtilityStatement;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.Reservation;
import dev.lanternfish.tables.TableName;
import io.airlift.slice.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a transaction outside BEGIN again when it conflicts. The client cannot tell, as long as it
 * was sent no row, and each statement whose tag it was sent gives the same tag again.
 */
final class Rerun {
  /** A conflict is reported only after this long, and after this many attempts. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final int LEAST_ATTEMPTS = 3;

  /**
   * A VACUUM that has lost so often reserves the tables that it lost on, since any update beats it.
   */
  private static final int LOSSES_BEFORE_RESERVING = 2;

  private static final Duration SHORTEST_RESERVATION = Duration.ofSeconds(10);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);
  private static final long MAX_KEPT_CHARACTERS = 1 << 20;

  /**
   * A statement whose tag the client has been sent.
   *
   * @param id with which it finds its own random answers again
   * @param spent by all its runs so far
   */
  record Told(
      Statement statement,
      List<Expr.Constant> parameters,
      ResolvedNameLog names,
      SessionSettings settings,
      String tag,
      String id,
      String text,
      AtomicReference<CallStats> spent) {}

  private final List<Told> told = new ArrayList<>();
  private final Catalog catalog;
  private final SessionMemory.Charge charge;
  private long keptCharacters;
  private long keptBytes;
  private boolean possible = true;
  private boolean compacts;
  private @Nullable Reservation reservation;

  Rerun(Catalog catalog, SessionMemory.Charge charge) {
    this.catalog = catalog;
    this.charge = charge;
  }

  /** Whether all that the statement does is undone by a rollback. */
  static boolean isRepeatable(Statement statement) {
    return switch (statement) {
      case DataStatement data -> !(data instanceof DataStatement.Query);
      case SchemaStatement _, AccessStatement _, ModelStatement _, UtilityStatement.ForgetFiles _ ->
          true;
      case JobStatement _, SessionStatement _, TransactionStatement _, UtilityStatement _ -> false;
    };
  }

  /** Starts afresh, since nothing is staged any more. */
  void clear() {
    giveUp();
    possible = true;
    compacts = false;
  }

  /** What the present attempt has reserved. */
  Optional<Reservation> reservation() {
    return Optional.ofNullable(reservation);
  }

  /** Call it before each statement. A setting is harmless, since each statement keeps its own. */
  void begin(Statement statement) {
    compacts |= statement instanceof SchemaStatement.Compact;
    if (!isRepeatable(statement)
        && !(statement instanceof SessionStatement.SetSetting
            || statement instanceof SessionStatement.ResetSetting)) {
      giveUp();
    }
  }

  /** Keeps a statement of so many bytes, if there is room. */
  void add(Told done, long bytes) {
    if (possible && isRepeatable(done.statement())) {
      told.add(done);
      keptCharacters += done.text().length();
      done.parameters().forEach(parameter -> keptCharacters += size(parameter.value()));
      keptBytes += Footprints.ENTRY_BYTES + bytes;
      if (keptCharacters > MAX_KEPT_CHARACTERS
          || !charge.trySpare(SessionMemory.OF_THIS_NODE.weigh(keptBytes))) {
        giveUp();
      }
    }
  }

  /**
   * Runs the transaction's last step until it does not conflict.
   *
   * @param restart discards what is staged
   * @param repeat runs an earlier statement again, and returns its tag
   */
  <T> T persist(
      TrackedStatement tracked, Supplier<T> step, Runnable restart, Function<Told, String> repeat) {
    long first = System.nanoTime();
    Set<TableName> lostOn = new HashSet<>();
    Supplier<@Nullable Reservation> reserve = () -> null;
    for (int attempt = 1; ; attempt++) {
      long start = System.nanoTime();
      try (Reservation own = reserve.get()) {
        reservation = own;
        if (attempt > 1) {
          List.copyOf(told).forEach(each -> requireSameTag(each, repeat.apply(each)));
          tracked.countRows(-tracked.rows());
        }
        return step.get();
      } catch (ConflictException e) {
        long now = System.nanoTime();
        if (!possible || (attempt >= LEAST_ATTEMPTS && now - first > PATIENCE.toNanos())) {
          throw e;
        }
        tracked.endTry();
        restart.run();
        // At random, and about as long as an attempt takes, so that the losers do not meet again.
        long longest = Math.min(2 * (now - start), LONGEST_PAUSE.toNanos());
        tracked.pause(Duration.ofNanos(ThreadLocalRandom.current().nextLong(longest + 1)));
        e.race().ifPresent(race -> lostOn.add(race.table()));
        if (compacts && attempt >= LOSSES_BEFORE_RESERVING && !lostOn.isEmpty()) {
          Duration length = SHORTEST_RESERVATION.plusNanos(2 * (now - first));
          reserve = () -> Reservation.take(catalog, lostOn, length, tracked::pause);
        }
      } finally {
        reservation = null;
      }
    }
  }

  private static void requireSameTag(Told before, String tag) {
    if (!tag.equals(before.tag())) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: after a concurrent change, %s would be %s"
              .formatted(before.tag(), tag));
    }
  }

  void giveUp() {
    told.clear();
    keptCharacters = 0;
    keptBytes = 0;
    charge.shrinkTo(0);
    possible = false;
  }

  private static long size(@Nullable Object value) {
    return switch (value) {
      case String text -> 16 + text.length();
      case Slice bytes -> 16 + bytes.length();
      case List<?> items -> 16 + items.stream().mapToLong(Rerun::size).sum();
      case null, default -> 16;
    };
  }
}
