package dev.lanternfish.tables.outside;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.common.base.Strings;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.postgres.PostgresServer;
import dev.lanternfish.tables.postgres.PostgresTable;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How to reach a catalog. It names the variables that hold secrets, and so may be stored. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
@JsonSubTypes(@JsonSubTypes.Type(value = CatalogConfig.IcebergRest.class, name = "iceberg_rest"))
public sealed interface CatalogConfig {
  String name();

  /** What decides whose tables it gives, as opposed to how it asks for them. */
  List<String> address();

  /** The options with which a catalog's table was found. */
  static CatalogConfig of(ScanSource table) {
    return table instanceof ScanSource.Remote remote
        ? new Postgres(PostgresTable.of(remote).server())
        : IcebergSnapshot.of((ScanSource.Table) table).catalog();
  }

  /**
   * @param credentialEnv holds {@code id:secret}, which OAuth exchanges for tokens
   * @param tokenUrl null for the catalog's own
   * @param vendedCredentials whether to ask it for the keys to each table's files
   * @param locations the folders in which its tables' files may lie. Null in the jobs of earlier
   *     releases
   */
  record IcebergRest(
      String name,
      URI uri,
      @Nullable String warehouse,
      @Nullable String tokenEnv,
      @Nullable String credentialEnv,
      @Nullable URI tokenUrl,
      @Nullable String scope,
      boolean vendedCredentials,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> locations)
      implements CatalogConfig {
    /** Stands among the locations for the folder in which the catalog keeps a table. */
    public static final String WAREHOUSE = "warehouse";

    @Override
    public List<String> address() {
      return List.of(uri.toString(), Strings.nullToEmpty(warehouse));
    }
  }

  record Postgres(PostgresServer server) implements CatalogConfig {
    @Override
    public String name() {
      return server.catalog();
    }

    @Override
    public List<String> address() {
      return List.of(server.uri().getAuthority(), server.uri().getPath());
    }
  }
}
