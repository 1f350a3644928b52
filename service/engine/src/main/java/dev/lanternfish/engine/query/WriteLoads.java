package dev.lanternfish.engine.query;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.planner.load.LoadPlan;
import dev.lanternfish.planner.load.NewFiles;
import dev.lanternfish.planner.load.Spine;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.tables.files.FileListing;
import dev.lanternfish.tables.load.Load;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files that a write takes, and records, of those that its call with {@code only_new} found.
 */
public final class WriteLoads {
  private final DataStatement statement;

  /** Null if there is nothing to load or to record. */
  private final @Nullable Load taken;

  private final List<Load> toRecord;

  private WriteLoads(DataStatement statement, @Nullable Load taken, List<Load> toRecord) {
    this.statement = statement;
    this.taken = taken;
    this.toRecord = toRecord;
  }

  /** Fails if the write could lose rows of its new files. It reads nothing. */
  public static void check(StatementScope scope, DataStatement statement, BoundStatement write) {
    if (new FileSources(scope).hasOnlyNew()) {
      var _ = plan(statement, write);
    }
  }

  /**
   * Checks the write, and chooses its files.
   *
   * @param hasRaced whether it is a job that has moved to a later version of its target
   */
  public static WriteLoads choose(
      StatementScope scope, DataStatement statement, BoundStatement write, boolean hasRaced) {
    var sources = new FileSources(scope);
    LoadPlan plan = sources.hasOnlyNew() ? plan(statement, write).orElse(null) : null;
    if (plan == null) {
      // A call without new files may still have files in doubt to record.
      verify(
          sources.loads().stream().allMatch(load -> load.source().files().isEmpty()),
          "a load's files are not in its plan");
      return new WriteLoads(statement, null, complete(scope, sources.loads()));
    }
    if (scope.isUnderPolicies()) {
      // A row that was dropped or kept for a hidden one would be recorded as loaded for ever.
      throw SqlException.unsupported("only_new in a statement that reads under row-level security");
    }
    if (scope.caller().hasFixedClock() && plan.needsFreshClock()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "a load with only_new that tests rows against now() must be the first statement of its transaction, since a file may be newer than that time: run it first, or test against clock_timestamp()");
    }
    Load taken = sources.loads().getFirst();
    if (plan.choice().orElse(null) instanceof Query choice) {
      taken = passing(scope, taken, choice, "");
      if (hasRaced) {
        // It takes no file that was not due at SUBMIT, and none that its target now rules out.
        var target = (ScanSource.Table) requireNonNull(target(write));
        taken = passing(scope, taken, choice, " on " + target.metadataLocation());
      }
    }
    return new WriteLoads(
        statement, taken, complete(scope, taken.recordsNothing() ? List.of() : List.of(taken)));
  }

  /** Empty without new files, since only those show which columns are folders. */
  private static Optional<LoadPlan> plan(DataStatement statement, BoundStatement write) {
    return Spine.of(write.query(), source -> Load.of(source).isPresent())
        .filter(spine -> !spine.source().files().isEmpty())
        .map(
            spine ->
                new LoadPlan(
                    spine,
                    describe(spine.source()),
                    target(write),
                    statement instanceof DataStatement.Merge));
  }

  private static NewFiles describe(ScanSource.Files source) {
    return new NewFiles(
        FileListing.withUris(source),
        FileListing.of(source),
        FileListing.pathColumns(source),
        new Load(source).mayDropRows());
  }

  private static @Nullable ScanSource target(BoundStatement write) {
    return switch (write) {
      case BoundStatement.Rows _ -> null;
      case BoundStatement.Append append -> append.table().source();
      case BoundStatement.Rewrite rewrite -> rewrite.table().source();
    };
  }

  /** A job keeps the choice, so that all its runs write and record the same files. */
  private static Load passing(StatementScope scope, Load load, Query choice, String occasion) {
    Supplier<byte[]> choose =
        () ->
            Json.write(
                new Queries(scope).collectAside(choice).stream().map(List::getFirst).toList());
    Set<String> uris =
        Set.of(Json.read(scope.caller().once("chosen files" + occasion, choose), String[].class));
    return load.only(file -> uris.contains(file.uri()));
  }

  /** That may take long, so a job does it only once. */
  private static List<Load> complete(StatementScope scope, List<Load> loads) {
    return loads.stream().map(load -> complete(scope, load)).toList();
  }

  private static Load complete(StatementScope scope, Load load) {
    Supplier<byte[]> complete =
        () -> {
          try (var _ = scope.tracked().cancellation()) {
            return Json.write(scope.services().storage().loads().complete(load));
          }
        };
    return Json.read(
        scope.caller().once("load " + Hashing.sha256().hashBytes(Json.write(load)), complete),
        Load.class);
  }

  /** Any binding of the write, over just the files that it takes. */
  public BoundStatement narrow(BoundStatement write) {
    return taken == null
        ? write
        : write.over(plan(statement, write).orElseThrow().over(taken.source().files()));
  }

  public List<Load> toRecord() {
    return toRecord;
  }
}
