package dev.lanternfish.tables.outside;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.commit.OutsideCommit;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog.SessionContext;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.exceptions.ServiceFailureException;
import org.apache.iceberg.exceptions.ServiceUnavailableException;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.auth.AuthProperties;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.rest.auth.OAuth2Properties;
import org.apache.iceberg.rest.auth.OAuth2Util;
import org.jspecify.annotations.Nullable;

/** An Iceberg REST catalog, through Iceberg's own client. It logs in when it is first used. */
final class IcebergRestCatalog implements OutsideCatalog {
  /** Each of the statements that are refused at one time logs in for itself. */
  private static final int KEPT_TOKENS = 1_000;

  /**
   * @param staged whether the table exists only once its first commit is made
   */
  record Loaded(
      TableMetadata metadata,
      Optional<TableConfig.Vended> vended,
      TableOperations operations,
      boolean staged) {}

  private final CatalogConfig.IcebergRest config;
  private final @Nullable String secret;
  private final CatalogHttp http;
  private final Queue<String> issuedTokens =
      Queues.synchronizedQueue(EvictingQueue.create(KEPT_TOKENS));
  private volatile @Nullable RESTSessionCatalog session;

  IcebergRestCatalog(CatalogConfig.IcebergRest config, NodeEnvironment node) {
    this.config = config;
    String variable = config.tokenEnv() != null ? config.tokenEnv() : config.credentialEnv();
    secret = variable == null ? null : node.secret(variable);
    http =
        new CatalogHttp(
            config.uri(),
            config.vendedCredentials()
                ? Map.of("X-Iceberg-Access-Delegation", "vended-credentials")
                : Map.of());
  }

  @Override
  public Optional<ScanSource> table(OutsideName name) {
    return CatalogHttp.withoutHistory(() -> load(name))
        .map(table -> IcebergSnapshot.source(config, name, table));
  }

  /** Fresh keys to a table's files. */
  Optional<TableConfig.Vended> vend(VendedBuckets.Table table) {
    return CatalogHttp.withoutHistory(() -> load(table.name()))
        .or(() -> Optional.ofNullable(table.staged()).map(this::stageAgain))
        .flatMap(Loaded::vended);
  }

  private static TableIdentifier identifier(OutsideName name) {
    return TableIdentifier.of(Namespace.of(name.schema().split("\\.", -1)), name.table());
  }

  /**
   * @param location null to let the catalog choose
   */
  Loaded stage(OutsideName name, Schema schema, PartitionSpec spec, @Nullable String location) {
    return ask(
        catalog -> {
          try {
            var creation =
                (BaseTransaction)
                    catalog
                        .buildTable(SessionContext.createEmpty(), identifier(name), schema)
                        .withPartitionSpec(spec)
                        .withLocation(location)
                        .createTransaction();
            return readable(creation.underlyingOps(), creation.currentMetadata());
          } catch (AlreadyExistsException _) {
            throw new SqlException(
                SqlState.DUPLICATE_TABLE,
                "relation \"%s.%s\" already exists".formatted(config.name(), name));
          } catch (NoSuchNamespaceException | NoSuchTableException _) {
            throw missingSchema(name);
          }
        });
  }

  /** Some catalogs would tell only at the commit. */
  void requireSchemaOf(OutsideName name) {
    if (!ask(
        catalog ->
            catalog.namespaceExists(SessionContext.createEmpty(), identifier(name).namespace()))) {
      throw missingSchema(name);
    }
  }

  private SqlException missingSchema(OutsideName name) {
    return new SqlException(
        SqlState.INVALID_SCHEMA_NAME,
        "schema \"%s.%s\" does not exist".formatted(config.name(), name.schema()));
  }

  /**
   * A catalog need not remember a staged table, so it is staged again for its keys and its commit.
   */
  Loaded stageAgain(IcebergSnapshot staged) {
    TableMetadata first = TableMetadataParser.fromJson(staged.metadata());
    try {
      return stage(staged.name(), first.schema(), first.spec(), first.location());
    } catch (SqlException e) {
      if (e.state() != SqlState.DUPLICATE_TABLE || load(staged.name()).isPresent()) {
        throw e;
      }
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "catalog \"%s\" does not let a new table be staged twice: create the table with another engine, and use INSERT"
              .formatted(config.name()),
          e);
    }
  }

  /** Throws {@link OutsideCommit.Failure} only for a reply that refuses the commit. */
  void commit(Loaded base, TableMetadata next) {
    try {
      base.operations().commit(base.staged() ? null : base.metadata(), next);
    } catch (RuntimeException e) {
      String message = "could not commit to catalog \"%s\": %s".formatted(config.name(), masked(e));
      throw switch (e) {
        case CommitFailedException _ ->
            new OutsideCommit.Setback(SqlState.SERIALIZATION_FAILURE, message);
        case AlreadyExistsException _, NoSuchTableException _, NoSuchNamespaceException _ ->
            new OutsideCommit.Failure(SqlState.SERIALIZATION_FAILURE, message);
        case NotAuthorizedException _, ForbiddenException _ ->
            new OutsideCommit.Failure(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, message);
        case BadRequestException _, UnsupportedOperationException _ ->
            new OutsideCommit.Failure(SqlState.IO_ERROR, message);
        default -> new OutsideCommit.Setback(SqlState.IO_ERROR, message);
      };
    }
  }

  Optional<Loaded> load(OutsideName name) {
    return ask(
        catalog -> {
          try {
            // The client takes a name such as tickets.files for a table of metadata, which is none.
            return catalog.loadTable(SessionContext.createEmpty(), identifier(name))
                    instanceof BaseTable table
                ? Optional.of(readable(table.operations(), table.operations().current()))
                : Optional.empty();
          } catch (NoSuchTableException | NoSuchNamespaceException _) {
            return Optional.empty();
          }
        });
  }

  private Loaded readable(TableOperations table, TableMetadata metadata) {
    var given = (TableConfig) table.io();
    MetadataFiles.requireKnownFormat(metadata);
    if (given.plansScansItself()) {
      throw SqlException.unsupported("a table whose catalog must plan its scans");
    }
    if (metadata.properties().containsKey(TableProperties.ENCRYPTION_TABLE_KEY)) {
      throw SqlException.unsupported("an encrypted Iceberg table");
    }
    return new Loaded(
        metadata,
        config.vendedCredentials() ? given.vended(metadata.location()) : Optional.empty(),
        table,
        table.current() == null);
  }

  @Override
  public List<OutsideName> list(int limit) {
    return ask(catalog -> list(catalog, limit));
  }

  private static List<OutsideName> list(RESTSessionCatalog catalog, int limit) {
    SessionContext context = SessionContext.createEmpty();
    List<OutsideName> names = new ArrayList<>();
    Deque<Namespace> unvisited =
        new ArrayDeque<>(catalog.listNamespaces(context, Namespace.empty()));
    Set<Namespace> visited = new HashSet<>();
    while (names.size() < limit
        && visited.size() < limit
        && unvisited.poll() instanceof Namespace next) {
      if (visited.add(next)) {
        ifAllowed(() -> catalog.listTables(context, next))
            .forEach(table -> names.add(new OutsideName(next.toString(), table.name())));
        unvisited.addAll(ifAllowed(() -> catalog.listNamespaces(context, next)));
      }
    }
    return names.stream().limit(limit).toList();
  }

  /** A namespace may have just been dropped, be closed to us, or lie where none can nest. */
  private static <T> List<T> ifAllowed(Supplier<List<T>> listing) {
    try {
      return listing.get();
    } catch (NoSuchNamespaceException | ForbiddenException | BadRequestException _) {
      return List.of();
    }
  }

  private <T> T ask(Function<RESTSessionCatalog, T> request) {
    try {
      if (session instanceof RESTSessionCatalog known) {
        try {
          return request.apply(known);
        } catch (RESTException e) {
          // Catalogs refuse an expired token with several statuses, so any refusal gets a login.
          if (e.getCause() instanceof IOException
              || e instanceof ServiceFailureException
              || e instanceof ServiceUnavailableException) {
            throw e;
          }
        }
      }
      RESTSessionCatalog fresh = logIn();
      session = fresh;
      return request.apply(fresh);
    } catch (RuntimeException e) {
      throw e instanceof SqlException own ? own : failure(e);
    }
  }

  /**
   * All sessions share one client, so they need no closing, and the catalog's configuration cannot
   * send requests to another address.
   */
  private RESTSessionCatalog logIn() {
    Map<String, String> properties = new HashMap<>();
    properties.put(CatalogProperties.URI, config.uri().toString());
    properties.put(RESTCatalogProperties.METRICS_REPORTING_ENABLED, "false");
    properties.compute(CatalogProperties.WAREHOUSE_LOCATION, (_, _) -> config.warehouse());
    if (secret != null) {
      properties.put(AuthProperties.AUTH_TYPE, AuthProperties.AUTH_TYPE_OAUTH2);
      properties.put(
          OAuth2Properties.TOKEN, config.tokenEnv() != null ? secret : fetchToken(secret));
      properties.put(OAuth2Properties.TOKEN_REFRESH_ENABLED, "false");
      properties.put(OAuth2Properties.OAUTH2_SERVER_URI, tokenUrl());
    }
    var catalog =
        new RESTSessionCatalog(
            _ -> http.withAuthSession(AuthSession.EMPTY), (_, given) -> new TableConfig(given));
    catalog.initialize(config.name(), properties);
    return catalog;
  }

  /** The client could do this, but would not tell us which token to keep out of messages. */
  private String fetchToken(String credential) {
    String token =
        OAuth2Util.fetchToken(
                http.withAuthSession(AuthSession.EMPTY),
                Map.of(),
                credential,
                Objects.requireNonNullElse(config.scope(), OAuth2Properties.CATALOG_SCOPE),
                tokenUrl(),
                Map.of())
            .token();
    issuedTokens.add(token);
    return token;
  }

  private String tokenUrl() {
    return Objects.toString(config.tokenUrl(), ResourcePaths.tokens());
  }

  private String masked(RuntimeException cause) {
    String message =
        Ascii.truncate(String.valueOf(Throwables.getRootCause(cause).getMessage()), 500, "...");
    if (secret != null) {
      String key = secret.replaceFirst("^[^:]*:(?=.)", "");
      message = EchoedSecrets.mask(message, key);
    }
    for (String token : List.copyOf(issuedTokens)) {
      message = EchoedSecrets.mask(message, token);
    }
    return message;
  }

  /** Without the cause, since a server may repeat the secret in its message. */
  private SqlException failure(RuntimeException cause) {
    boolean refused =
        cause instanceof NotAuthorizedException || cause instanceof ForbiddenException;
    return new SqlException(
        refused ? SqlState.INVALID_AUTHORIZATION_SPECIFICATION : SqlState.IO_ERROR,
        "could not read catalog \"%s\": %s".formatted(config.name(), masked(cause)));
  }

  @Override
  public void close() {
    http.disconnect();
  }
}
