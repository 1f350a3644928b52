package dev.lanternfish.tables.outside;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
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
   * @param templates where its tables' files lie. The jobs of earlier releases have none
   */
  @JsonIgnoreProperties("locations")
  record IcebergRest(
      String name,
      URI uri,
      @Nullable String warehouse,
      @Nullable String tokenEnv,
      @Nullable String credentialEnv,
      @Nullable URI tokenUrl,
      @Nullable String scope,
      boolean vendedCredentials,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<FolderTemplate> templates)
      implements CatalogConfig {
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
