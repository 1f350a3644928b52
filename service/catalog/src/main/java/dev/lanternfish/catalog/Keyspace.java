package dev.lanternfish.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Gateway;
import java.net.URLEncoder;

/**
 * One kind of entry in the catalog: its keys' prefix, its stored form, and its errors.
 *
 * @param missing the state of the error for a name that does not exist
 * @param duplicate the state of the error for a name that is taken
 */
public record Keyspace<T>(String noun, Class<T> type, SqlState missing, SqlState duplicate) {
  public static final Keyspace<Gateway> GATEWAYS = of("gateway", Gateway.class);
  public static final Keyspace<ModelEntry> MODELS = of("model", ModelEntry.class);
  public static final Keyspace<RoleEntry> ROLES = of("role", RoleEntry.class);
  public static final Keyspace<SchemaEntry> SCHEMAS =
      new Keyspace<>(
          "schema", SchemaEntry.class, SqlState.INVALID_SCHEMA_NAME, SqlState.DUPLICATE_SCHEMA);
  public static final Keyspace<RelationEntry> RELATIONS =
      new Keyspace<>(
          "relation", RelationEntry.class, SqlState.UNDEFINED_TABLE, SqlState.DUPLICATE_TABLE);

  public static <T> Keyspace<T> of(String noun, Class<T> type) {
    return new Keyspace<>(noun, type, SqlState.UNDEFINED_OBJECT, SqlState.DUPLICATE_OBJECT);
  }

  /** The name of an entry inside a group, such as a table in a schema. */
  public static String path(String group, String name) {
    return URLEncoder.encode(group, UTF_8) + "/" + name;
  }

  public SqlException missing(String name) {
    return new SqlException(missing, noun + " \"" + name + "\" does not exist");
  }

  public SqlException duplicate(String name) {
    return new SqlException(duplicate, noun + " \"" + name + "\" already exists");
  }

  public String key(String name) {
    return noun + "/" + name;
  }
}
