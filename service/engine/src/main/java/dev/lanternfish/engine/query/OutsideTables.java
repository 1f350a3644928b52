package dev.lanternfish.engine.query;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.tables.outside.CatalogConfig;
import dev.lanternfish.tables.outside.OutsideCatalogs;
import dev.lanternfish.tables.postgres.PostgresTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The tables of other systems' catalogs, as a statement sees them. */
public final class OutsideTables {
  private final StatementScope scope;
  private final OutsideCatalogs catalogs;

  public OutsideTables(StatementScope scope) {
    this.scope = scope;
    this.catalogs = scope.services().storage().catalogs();
  }

  /**
   * A table at the one snapshot that the statement or job reads. The catalog is asked only the
   * first time, so a job that is taken over does not need it.
   */
  @CanIgnoreReturnValue
  public ScanSource require(RelationEntry table) {
    scope.transaction().requireNotWritten(table.schema() + "." + table.name());
    ScanSource pinned =
        scope.caller().pinnedFiles().computeIfAbsent("outside/" + table.key(), _ -> load(table));
    if (!(pinned instanceof ScanSource.Remote old && PostgresTable.lacksLabels(old))) {
      return pinned;
    }
    var kept =
        (ScanSource.Remote)
            Json.read(
                scope
                    .caller()
                    .once("labels/" + table.key(), () -> Json.write(withLabels(table, old))),
                ScanSource.class);
    // A column that was gone may have been restored.
    return kept.enums().containsValue(List.<String>of()) ? withLabels(table, old) : kept;
  }

  private ScanSource withLabels(RelationEntry table, ScanSource.Remote old) {
    Optional<ScanSource.Remote> successor =
        table
            .catalog(scope.caller().definitions())
            .flatMap(catalog -> await(catalogs.successor(catalog.config(), PostgresTable.of(old))));
    return old.withEnums(PostgresTable.labels(old, successor));
  }

  /** For each of a write's reads of its own target, the columns that it looks rows up by. */
  public static List<Set<Integer>> lookUpKeys(BoundStatement write) {
    return BindingEffects.lookUpKeys(write);
  }

  /**
   * Fails a statement that is about to use a system which its catalog no longer stands for. Returns
   * the catalog's present options.
   */
  @CanIgnoreReturnValue
  public static CatalogConfig requireSameAddress(ScanSource table, CatalogView definitions) {
    CatalogConfig then = CatalogConfig.of(table);
    CatalogConfig now = CatalogEntry.configIn(definitions, then.name()).orElse(then);
    if (!now.address().equals(then.address())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "catalog \"%s\" has been given another address since this statement began: set it back and resume the job, or run the statement afresh"
              .formatted(then.name()));
    }
    return now;
  }

  /** Asks the catalog, unless the statement or job has seen the table. */
  public boolean exists(RelationEntry table) {
    try {
      require(table);
      return true;
    } catch (SqlException e) {
      if (e.state() != SqlState.UNDEFINED_TABLE) {
        throw e;
      }
      return false;
    }
  }

  private ScanSource load(RelationEntry table) {
    var outside = (RelationEntry.Outside) table.body();
    // An old transaction must not go on reading new rows through a catalog that has been dropped.
    CatalogEntry catalog =
        table
            .catalog(scope.caller().definitions())
            .orElseThrow(() -> RelationEntry.missing(table.qualifiedName()));
    Supplier<ScanSource> present = () -> ask(catalog, outside);
    return scope
        .caller()
        .keptSnapshots()
        .map(kept -> kept.table(table.key(), present))
        .orElseGet(present);
  }

  private ScanSource ask(CatalogEntry catalog, RelationEntry.Outside outside) {
    ScanSource source = await(catalogs.table(catalog.config(), outside.name()));
    return source instanceof ScanSource.Table iceberg ? iceberg.withLossy(catalog.lossy()) : source;
  }

  private <T> T await(CompletableFuture<T> asked) {
    try {
      return scope.tracked().await(asked);
    } finally {
      asked.cancel(true);
    }
  }

  /** Those that the user may read. Waits a second at most, and not for a catalog that is slow. */
  public List<RelationEntry> visible() {
    CatalogView view = scope.catalog();
    if (view.isEmpty(CatalogEntry.KEYSPACE)) {
      return List.of();
    }
    Principal user = scope.principal();
    Map<String, RelationEntry> byKey = new TreeMap<>();
    view.list(Keyspace.RELATIONS).stream()
        .filter(entry -> entry.isOutside() && user.may(Privilege.SELECT, entry.access()))
        .forEach(entry -> byKey.put(entry.key(), entry));
    // Each run of a job must see the same, so it goes by its snapshot alone.
    if (scope.tracked().isJob()) {
      return List.copyOf(byKey.values());
    }
    List<CatalogEntry> used =
        view.list(CatalogEntry.KEYSPACE).stream()
            .filter(
                catalog ->
                    user.administrator()
                        || byKey.values().stream().anyMatch(table -> catalog.holds(table.schema())))
            .toList();
    CompletableFuture.allOf(
            used.stream()
                .map(catalog -> catalogs.refreshListing(catalog.config()))
                .toArray(CompletableFuture[]::new))
        .join();
    if (user.administrator()) {
      for (CatalogEntry catalog : used) {
        String partial =
            "the listing may lack tables of catalog \""
                + catalog.name()
                + "\", which is large, slow or down";
        if (!catalogs.isListedWhole(catalog.config())
            && !scope.tracked().remarks().contains(partial)) {
          scope.remark(partial);
        }
        catalogs.listed(catalog.config()).keySet().stream()
            .map(name -> catalog.table(catalog.nameOf(name)))
            .forEach(entry -> byKey.putIfAbsent(entry.key(), entry));
      }
    }
    return List.copyOf(byKey.values());
  }

  /** As they were last seen, without asking the catalog. */
  List<Column> listedColumns(RelationEntry table, RelationEntry.Outside outside) {
    return table
        .catalog(scope.catalog())
        .filter(_ -> !scope.tracked().isJob())
        .map(catalog -> catalogs.listed(catalog.config()).get(outside.name()))
        .filter(columns -> !columns.isEmpty())
        .orElse(outside.columns());
  }

  /** Gives a table that exists a stored entry, which keeps its grants and rules. */
  public void register(RelationEntry table) {
    List<Column> seen = require(table).columns();
    scope.changeRelation(table, entry -> entry.withOutsideColumns(seen));
  }
}
