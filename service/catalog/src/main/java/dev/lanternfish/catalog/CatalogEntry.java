package dev.lanternfish.catalog;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import dev.lanternfish.catalog.settings.Options;
import dev.lanternfish.catalog.settings.Quantities;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.outside.CatalogConfig;
import dev.lanternfish.tables.outside.FolderTemplate;
import dev.lanternfish.tables.outside.OutsideName;
import dev.lanternfish.tables.outside.TableFolders;
import dev.lanternfish.tables.postgres.PostgresServer;
import dev.lanternfish.tables.text.Loss;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Another system's catalog. Its namespace {@code support} is our schema {@code lake.support}, which
 * has no entry. A table there gets a stored entry only once it has a grant or a rule. See
 * journal/iceberg-folders-and-catalogs.md.
 *
 * @param id tells it from a dropped catalog of its name
 * @param options as they were written, which hold no secret
 * @param folders for each table that has been given some, by its name within the catalog
 */
public record CatalogEntry(
    UUID id,
    String name,
    Map<String, String> options,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, List<String>> folders) {
  /** The option of a catalog that holds its templates, and of a table that holds its folders. */
  public static final String LOCATIONS = "locations";

  public static final Keyspace<CatalogEntry> KEYSPACE = Keyspace.of("catalog", CatalogEntry.class);

  /**
   * The owner of every catalog's tables. It stands for the administrators, and never for a role.
   */
  public static final String OWNER = "pg_database_owner";

  public static Optional<CatalogConfig> configIn(CatalogView catalog, String name) {
    return catalog.get(KEYSPACE, name).map(CatalogEntry::config);
  }

  public static Map<String, List<String>> foldersIn(CatalogView catalog, String name) {
    return catalog.get(KEYSPACE, name).map(CatalogEntry::folders).orElse(Map.of());
  }

  /** The catalog that a schema lies in, if any. */
  public static Optional<CatalogEntry> of(CatalogView catalog, String schema) {
    int dot = schema.indexOf('.');
    return dot < 0 ? Optional.empty() : catalog.get(KEYSPACE, schema.substring(0, dot));
  }

  /** Whether a schema lies in a catalog that takes INSERT and CREATE TABLE AS. */
  public static boolean takesWrites(CatalogView catalog, String schema) {
    return of(catalog, schema)
        .filter(found -> found.config() instanceof CatalogConfig.IcebergRest)
        .isPresent();
  }

  /**
   * With other folders for a table, which need not exist.
   *
   * @param options those of ALTER TABLE, or none to take its folders away
   */
  public CatalogEntry withFolders(OutsideName table, Map<String, String> options) {
    var given = new Options("table", options);
    Optional<List<String>> own = given.optional(LOCATIONS, TableFolders::parseFolders);
    given.rejectUnknown();
    Map<String, List<String>> changed = new TreeMap<>(folders);
    changed.compute(table.toString(), (_, _) -> own.orElse(null));
    return new CatalogEntry(id, name, this.options, changed);
  }

  public boolean holds(String schema) {
    return schema.startsWith(name + ".");
  }

  public QualifiedName nameOf(OutsideName table) {
    return new QualifiedName(name + "." + table.schema(), table.table());
  }

  /** The entry of a table that has no stored one, whether or not the table exists. */
  public RelationEntry table(QualifiedName table) {
    String schema = requireNonNull(table.schema());
    int hash = Hashing.sha256().hashString(id + RelationEntry.key(table), UTF_8).asInt();
    return new RelationEntry(
        RelationEntry.FIRST_OID + Math.floorMod(hash, Integer.MAX_VALUE - RelationEntry.FIRST_OID),
        schema,
        table.name(),
        Access.ownedBy(OWNER),
        new RelationEntry.Outside(
            id, new OutsideName(schema.substring(name.length() + 1), table.name()), List.of()),
        Map.of());
  }

  /** Whether its tables are read with {@link Loss#ALLOWED}. */
  public boolean lossy() {
    return lossy(new Options("catalog", options));
  }

  private static boolean lossy(Options given) {
    return given.optional(Loss.OPTION, Quantities::flag).orElse(false);
  }

  /** Fails unless the options are valid. */
  public CatalogConfig config() {
    var given = new Options("catalog", options);
    if (given
        .required("type", value -> Quantities.choice(value, "iceberg_rest", "postgres"))
        .equals("postgres")) {
      return postgres(given);
    }
    var config =
        new CatalogConfig.IcebergRest(
            name,
            given.required("uri", value -> Options.url(value, "token_env or credential_env")),
            given.optional("warehouse", CatalogEntry::plainText).orElse(null),
            given.optional("token_env", Options::variableName).orElse(null),
            given.optional("credential_env", Options::variableName).orElse(null),
            given.optional("token_url", value -> Options.url(value, "credential_env")).orElse(null),
            given.optional("scope", CatalogEntry::plainText).orElse(null),
            given
                .optional("vended_credentials", value -> Quantities.choice(value, "on", "off"))
                .orElse("on")
                .equals("on"),
            given.optional(LOCATIONS, FolderTemplate::parseAll).orElse(List.of()));
    var _ = lossy(given);
    given.rejectUnknown();
    if (config.tokenEnv() != null && config.credentialEnv() != null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a catalog takes token_env or credential_env, not both");
    }
    if (config.credentialEnv() == null && (config.tokenUrl() != null || config.scope() != null)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "token_url and scope need credential_env");
    }
    return config;
  }

  private CatalogConfig postgres(Options given) {
    var server =
        new PostgresServer(
            name,
            given.required("uri", PostgresServer::parseUri),
            given.optional("password_env", Options::variableName).orElse(null),
            given.optional("connections", CatalogEntry::connections).orElse(8));
    given.rejectUnknown();
    return new CatalogConfig.Postgres(server);
  }

  private static int connections(String value) {
    Integer count = Ints.tryParse(value);
    checkArgument(count != null && count >= 1 && count <= 64, "expected a number from 1 to 64");
    return count;
  }

  /** Iceberg's client would replace {@code env:NAME} with any variable, and send that. */
  private static String plainText(String value) {
    checkArgument(!value.startsWith("env:"), "it may not start with env:");
    return value;
  }
}
