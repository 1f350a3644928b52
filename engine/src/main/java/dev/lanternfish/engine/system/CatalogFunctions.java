package dev.lanternfish.engine.system;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.catalog.Bootstrap;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.engine.session.BackendSignal;
import dev.lanternfish.engine.settings.Setting;
import dev.lanternfish.expr.TypeNames;
import dev.lanternfish.sql.CatalogFunction;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that depend on the session or the catalog. They are resolved while binding. */
public final class CatalogFunctions {
  private static final SqlType TEXT = SqlType.TEXT;
  private static final SqlType NAME = SqlType.NAME;
  private static final SqlType BOOLEAN = SqlType.BOOLEAN;

  private final Scope scope;
  private final BooleanSupplier mayAct;

  /**
   * @param mayAct asked before a function has an effect, which it has only if the answer is yes
   */
  public CatalogFunctions(Scope scope, BooleanSupplier mayAct) {
    this.scope = scope;
    this.mayAct = mayAct;
  }

  public Optional<CatalogFunction> find(String name, int argumentCount) {
    String signature = name + "/" + argumentCount;
    return Optional.ofNullable(computed(signature)).or(() -> CatalogMacros.find(signature));
  }

  private @Nullable CatalogFunction computed(String signature) {
    return switch (signature) {
      case "version/0" ->
          strict(TEXT, _ -> "PostgreSQL " + setting("server_version") + " (Lanternfish)");
      case "current_user/0", "session_user/0" -> strict(NAME, _ -> scope.user());
      case "current_database/0" -> strict(NAME, _ -> Bootstrap.DATABASE);
      case "current_schema/0" -> strict(NAME, _ -> scope.names().currentSchema().orElse(null));
      case "current_schemas/1" ->
          strict(SqlType.arrayOf(NAME), all -> schemas((Boolean) all.getFirst()), BOOLEAN);
      case "pg_backend_pid/0" -> strict(SqlType.INTEGER, _ -> scope.caller().processId());
      case "pg_my_temp_schema/0" ->
          strict(SqlType.OID, _ -> Oids.schema(scope.names().temporarySchema()));
      case "current_setting/1" -> strict(TEXT, all -> setting((String) all.getFirst()), TEXT);
      case "current_setting/2" -> strict(TEXT, this::optionalSetting, TEXT, BOOLEAN);
      case "set_config/3" -> action(TEXT, this::setConfig, TEXT, TEXT, BOOLEAN);
      case "pg_cancel_backend/1" -> action(BOOLEAN, all -> signal(all, false), SqlType.INTEGER);
      case "pg_terminate_backend/1" -> action(BOOLEAN, all -> signal(all, true), SqlType.INTEGER);
      case "regtypein/1" -> strict(SqlType.OID, all -> type((String) all.getFirst()).oid(), TEXT);
      case "to_regtype/1" ->
          strict(SqlType.OID, all -> optionalTypeOid((String) all.getFirst()), TEXT);
      default -> null;
    };
  }

  /** A function that gives NULL if any argument is NULL. */
  private static CatalogFunction strict(
      SqlType result, BuiltInTable.Field<List<Object>> body, SqlType... parameters) {
    return new CatalogFunction.Computed(
        List.of(parameters),
        result,
        arguments ->
            arguments.stream().anyMatch(Objects::isNull)
                ? null
                : BuiltInTable.value(body.of(List.copyOf(arguments))));
  }

  private CatalogFunction action(
      SqlType result, BuiltInTable.Field<List<Object>> body, SqlType... parameters) {
    return strict(
        result, arguments -> mayAct.getAsBoolean() ? body.of(arguments) : null, parameters);
  }

  private List<String> schemas(boolean withImplicit) {
    List<String> path = scope.names().searchPath();
    return withImplicit
        ? Stream.concat(Stream.of(BuiltInTables.PG_CATALOG), path.stream()).distinct().toList()
        : path;
  }

  private String setting(String name) {
    return scope.caller().settings().get(Setting.named(name));
  }

  private @Nullable String optionalSetting(List<Object> arguments) {
    String name = (String) arguments.get(0);
    return (Boolean) arguments.get(1) && Setting.find(name).isEmpty() ? null : setting(name);
  }

  private String setConfig(List<Object> arguments) {
    String name = (String) arguments.get(0);
    scope.caller().set(Setting.named(name), (String) arguments.get(1), (Boolean) arguments.get(2));
    return setting(name);
  }

  private boolean signal(List<Object> arguments, boolean terminate) {
    return new BackendSignal(
            Math.toIntExact((Long) arguments.getFirst()), terminate, scope.principal())
        .send(scope.services().coordinators());
  }

  private static SqlType type(String name) {
    return TypeNames.resolve(
        name.replaceFirst("^pg_catalog\\.", "").toLowerCase(Locale.ROOT), List.of());
  }

  private static @Nullable Integer optionalTypeOid(String name) {
    try {
      return type(name).oid();
    } catch (SqlException _) {
      return null;
    }
  }
}
