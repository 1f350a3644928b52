package dev.lanternfish.tables.outside;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.commit.CommitAttempt;
import dev.lanternfish.tables.commit.OutsideWrite.Outcome;
import dev.lanternfish.tables.iceberg.PartitioningOption;
import dev.lanternfish.tables.iceberg.TableEditor;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.iceberg.PartitionSpec;

/** A node's way to write catalogs' Iceberg tables. Thread-safe. */
public final class IcebergTargets {
  /** Runs a request on a catalog's client, within a time limit. */
  interface Clients {
    <T> CompletableFuture<T> ask(CatalogConfig catalog, Function<OutsideCatalog, T> request);
  }

  private final Clients clients;
  private final CatalogScanner scanner;
  private final Function<IcebergSnapshot, Locations> files;

  IcebergTargets(
      Clients clients,
      Locations own,
      Confinement confinement,
      TableFolders folders,
      VendedBuckets vended,
      CatalogScanner scanner) {
    this.scanner = scanner;
    this.clients = clients;
    files =
        table ->
            own.restricted(
                (bucket, key) ->
                    table.vended() ? vended.open(table, bucket, key) : own.bucket(bucket),
                file -> folders.requireOf(table, confinement.checkNew(file)),
                table::identity);
  }

  /** Has the catalog choose a new table's location. The table exists only once a write commits. */
  public CompletableFuture<ScanSource> stage(
      CatalogConfig.IcebergRest catalog,
      OutsideName name,
      List<Column> columns,
      Map<String, String> options) {
    if (!Set.of(TableEditor.PARTITIONING).containsAll(options.keySet())) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "a catalog's table takes no option but partitioning");
    }
    // Catalogs make a table's folder from its name.
    if (FolderTemplate.isPathLike(name.table())) {
      throw new SqlException(
          SqlState.RESERVED_NAME,
          "the name of a catalog's table may not have a slash, or be only dots");
    }
    TableSchema schema = TableSchema.ofColumns(columns);
    PartitionSpec spec =
        PartitioningOption.parse(
            options.getOrDefault(TableEditor.PARTITIONING, "").strip(), schema);
    return clients.ask(
        catalog,
        client -> {
          var rest = (IcebergRestCatalog) client;
          rest.requireSchemaOf(name);
          ScanSource staged =
              IcebergSnapshot.source(catalog, name, rest.stage(name, schema.iceberg(), spec, null));
          // The commit will need this, and a refusal must come before the rows are paid for.
          var _ = rest.stageAgain(IcebergSnapshot.of((ScanSource.Table) staged));
          return staged;
        });
  }

  /** Takes a table as it was read from its catalog, or staged. */
  public IcebergTarget of(ScanSource.Table table) {
    IcebergSnapshot snapshot = IcebergSnapshot.of(table);
    return new IcebergTarget(table, snapshot, files.apply(snapshot), clients, scanner);
  }

  public Outcome outcomeOf(CommitAttempt.Snapshot attempt) {
    IcebergTarget target = of(attempt.table());
    return new SnapshotEvidence(target, attempt.id()).outcomeOf(target.load(), attempt);
  }
}
