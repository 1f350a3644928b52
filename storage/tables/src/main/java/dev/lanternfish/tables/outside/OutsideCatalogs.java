package dev.lanternfish.tables.outside;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.postgres.PostgresScanner;
import dev.lanternfish.tables.postgres.PostgresSchema;
import dev.lanternfish.tables.postgres.PostgresTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * A node's way to other systems' catalogs. Each has its own connections, and each request its own
 * thread, so one that hangs delays only those who ask it. Thread-safe.
 */
public final class OutsideCatalogs implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Frees what a dropped or altered catalog has left. */
  private static final Duration IDLE = Duration.ofDays(1);

  private final NodeEnvironment node;
  private final LoadingCache<CatalogConfig, OutsideCatalog> clients;
  private final LoadingCache<CatalogConfig, Listing> listings;
  private final VendedBuckets vended;
  private final CatalogScanner scanner;
  private final IcebergTargets targets;
  private volatile Function<String, Optional<CatalogConfig>> definitions = _ -> Optional.empty();
  private volatile Function<String, Map<String, List<String>>> givenFolders = _ -> Map.of();

  public OutsideCatalogs(
      ObjectStore store, Locations locations, S3Settings s3, NodeEnvironment node) {
    this.node = node;
    clients =
        Caffeine.newBuilder()
            .expireAfterAccess(IDLE)
            .<CatalogConfig, OutsideCatalog>removalListener(
                (_, client, _) -> requireNonNull(client).close())
            .build(this::connect);
    listings =
        Caffeine.newBuilder()
            .expireAfterAccess(IDLE)
            .build(config -> new Listing(() -> clients.get(config)));
    vended = new VendedBuckets(s3, this::vend);
    var confinement = new Confinement(store, node);
    var folders = new TableFolders(this::present, name -> givenFolders.apply(name));
    scanner = new CatalogScanner(locations, confinement, folders, vended);
    targets = new IcebergTargets(this::askAsNow, locations, confinement, folders, vended, scanner);
  }

  /** Takes what reads, by a catalog's name, its newest options and its tables' own folders. */
  public void follow(
      Function<String, Optional<CatalogConfig>> newest,
      Function<String, Map<String, List<String>>> folders) {
    definitions = newest;
    givenFolders = folders;
  }

  /** A plan keeps the options that it was made with. Newer ones serve, if they name its system. */
  private CatalogConfig present(CatalogConfig planned) {
    return definitions
        .apply(planned.name())
        .filter(now -> now.address().equals(planned.address()))
        .orElse(planned);
  }

  private <T> CompletableFuture<T> askAsNow(
      CatalogConfig planned, Function<OutsideCatalog, T> request) {
    return ask(planned, this::present, request);
  }

  private OutsideCatalog connect(CatalogConfig config) {
    return switch (config) {
      case CatalogConfig.IcebergRest rest -> new IcebergRestCatalog(rest, node);
      case CatalogConfig.Postgres database ->
          new PostgresCatalog(new PostgresSchema(database.server(), node::secret));
    };
  }

  /** Whether a variable holds one of the cluster's own secrets. */
  public boolean isOwnSecret(String variable) {
    return node.ownSecrets().contains(variable);
  }

  /** A table at its present snapshot. Fails with 42P01 if there is none. It can be cancelled. */
  public CompletableFuture<ScanSource> table(CatalogConfig catalog, OutsideName name) {
    return ask(
        catalog,
        UnaryOperator.identity(),
        client ->
            client
                .table(name)
                .orElseThrow(
                    () ->
                        new SqlException(
                            SqlState.UNDEFINED_TABLE,
                            "relation \"%s.%s\" does not exist".formatted(catalog.name(), name))));
  }

  /** See {@link PostgresSchema#successor}. It can be cancelled. */
  public CompletableFuture<Optional<ScanSource.Remote>> successor(
      CatalogConfig catalog, PostgresTable old) {
    return ask(
        catalog,
        UnaryOperator.identity(),
        client ->
            client instanceof PostgresCatalog(PostgresSchema schema)
                ? schema.successor(old)
                : Optional.empty());
  }

  /**
   * Brings {@link #listed} up to date if that is quick. Completes within a second, and never fails.
   */
  public CompletableFuture<?> refreshListing(CatalogConfig catalog) {
    return listings.get(catalog).refresh();
  }

  /** The tables and columns that a catalog was last seen to have. */
  public Map<OutsideName, List<Column>> listed(CatalogConfig catalog) {
    return listings.get(catalog).tables();
  }

  /** Whether {@link #listed} has all of them. */
  public boolean isListedWhole(CatalogConfig catalog) {
    return listings.get(catalog).isWhole();
  }

  public PostgresScanner postgres() {
    return new PostgresScanner(node::secret);
  }

  public CatalogScanner scanner() {
    return scanner;
  }

  public IcebergTargets targets() {
    return targets;
  }

  private CompletableFuture<TableConfig.Vended> vend(VendedBuckets.Table table) {
    return askAsNow(
        table.catalog(),
        client ->
            ((IcebergRestCatalog) client)
                .vend(table)
                .orElseThrow(
                    () ->
                        new SqlException(
                            SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                            "catalog \"%s\" no longer hands out credentials for \"%s\""
                                .formatted(table.catalog().name(), table.name()))));
  }

  private <T> CompletableFuture<T> ask(
      CatalogConfig catalog,
      UnaryOperator<CatalogConfig> update,
      Function<OutsideCatalog, T> request) {
    var reply = new CompletableFuture<T>();
    Thread asking =
        Thread.startVirtualThread(
            () -> {
              try {
                reply.complete(request.apply(clients.get(update.apply(catalog))));
              } catch (RuntimeException | Error e) {
                reply.completeExceptionally(e);
              }
            });
    CompletableFuture<T> outcome =
        reply
            .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .exceptionally(
                failure -> {
                  if (!(failure instanceof TimeoutException)) {
                    throw SqlException.from(failure);
                  }
                  asking.interrupt();
                  throw new SqlException(
                      SqlState.IO_ERROR,
                      "catalog \"%s\" did not answer within %d s"
                          .formatted(catalog.name(), TIMEOUT.toSeconds()));
                });
    var _ =
        outcome.whenComplete(
            (_, _) -> {
              if (outcome.isCancelled()) {
                asking.interrupt();
              }
            });
    return outcome;
  }

  @Override
  public void close() {
    clients.invalidateAll();
  }
}
