package dev.lanternfish.engine.system;

import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.engine.session.BackendSignal;
import dev.lanternfish.expr.function.Declaration;
import dev.lanternfish.expr.type.TypeNames;
import dev.lanternfish.sql.CatalogFunction;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that depend on the session or the catalog. They are resolved while binding. */
final class CatalogFunctions {
  private static final SqlType TEXT = SqlType.TEXT;
  private static final SqlType NAME = SqlType.NAME;
  private static final SqlType BOOLEAN = SqlType.BOOLEAN;

  private interface Body {
    @Nullable Object apply(CatalogFunctions in, List<Object> arguments);
  }

  /**
   * @param strict whether it gives NULL if any argument is NULL
   */
  private record Computed(
      String name, List<SqlType> parameters, SqlType result, boolean strict, Body body) {}

  private static final List<Computed> COMPUTED =
      List.of(
          define(
              "version",
              TEXT,
              (in, _) -> "PostgreSQL " + in.setting("server_version") + " (Lanternfish)"),
          define("current_user", NAME, (in, _) -> in.scope.principal().name()),
          define("session_user", NAME, (in, _) -> in.scope.sessionUser().name()),
          define("current_database", NAME, (_, _) -> QualifiedName.DATABASE),
          define("current_schema", NAME, (in, _) -> in.scope.names().currentSchema().orElse(null)),
          define(
              "current_schemas",
              SqlType.arrayOf(NAME),
              (in, all) -> in.schemas((Boolean) all.getFirst()),
              BOOLEAN),
          define("pg_backend_pid", SqlType.INTEGER, (in, _) -> in.scope.caller().processId()),
          define(
              "pg_my_temp_schema",
              SqlType.OID,
              (in, _) -> Oids.schema(in.scope.names().temporarySchema())),
          define("current_setting", TEXT, (in, all) -> in.setting((String) all.getFirst()), TEXT),
          define("current_setting", TEXT, CatalogFunctions::optionalSetting, TEXT, BOOLEAN),
          new Computed(
              "set_config",
              List.of(TEXT, TEXT, BOOLEAN),
              TEXT,
              false,
              acting(CatalogFunctions::setConfig)),
          define(
              "pg_cancel_backend",
              BOOLEAN,
              acting((in, all) -> in.signal(all, false)),
              SqlType.INTEGER),
          define(
              "pg_terminate_backend",
              BOOLEAN,
              acting((in, all) -> in.signal(all, true)),
              SqlType.INTEGER),
          define(
              "regtypein",
              SqlType.OID,
              (_, all) ->
                  all.getFirst().toString().matches("(pg_catalog\\.)?trigger")
                      ? PgTypes.TRIGGER
                      : type((String) all.getFirst()).oid(),
              TEXT),
          define(
              "to_regtype",
              SqlType.OID,
              (_, all) -> optionalTypeOid((String) all.getFirst()),
              TEXT));

  private final StatementScope scope;
  private final BooleanSupplier mayAct;

  /**
   * @param mayAct asked before a function has an effect, which it has only if the answer is yes
   */
  CatalogFunctions(StatementScope scope, BooleanSupplier mayAct) {
    this.scope = scope;
    this.mayAct = mayAct;
  }

  Optional<CatalogFunction> find(String name, int argumentCount) {
    return COMPUTED.stream()
        .filter(each -> each.name().equals(name) && each.parameters().size() == argumentCount)
        .findFirst()
        .map(this::bound)
        .or(() -> CatalogMacros.find(name + "/" + argumentCount));
  }

  static Stream<Declaration> declarations() {
    return Stream.concat(
        COMPUTED.stream()
            .map(each -> PgFunctions.scalar(each.name(), each.parameters(), each.result())),
        CatalogMacros.declarations());
  }

  private CatalogFunction bound(Computed function) {
    return new CatalogFunction.Computed(
        function.parameters(),
        function.result(),
        arguments ->
            function.strict() && arguments.stream().anyMatch(Objects::isNull)
                ? null
                : BuiltInTable.value(function.body().apply(this, arguments)));
  }

  private static Computed define(String name, SqlType result, Body body, SqlType... parameters) {
    return new Computed(name, List.of(parameters), result, true, body);
  }

  private static Body acting(Body body) {
    return (in, arguments) -> in.mayAct.getAsBoolean() ? body.apply(in, arguments) : null;
  }

  private List<String> schemas(boolean withImplicit) {
    List<String> path = scope.names().searchPath();
    return withImplicit
        ? Stream.concat(Stream.of(SystemCatalog.PG_CATALOG), path.stream()).distinct().toList()
        : path;
  }

  private String setting(String name) {
    return scope.caller().settings().get(Setting.named(name));
  }

  private @Nullable String optionalSetting(List<Object> arguments) {
    String name = (String) arguments.get(0);
    return (Boolean) arguments.get(1) && Setting.find(name).isEmpty() ? null : setting(name);
  }

  /** A NULL value resets the setting. */
  private String setConfig(List<Object> arguments) {
    if (!(arguments.get(0) instanceof String name)) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
    }
    scope
        .caller()
        .set(Setting.named(name), (String) arguments.get(1), Boolean.TRUE.equals(arguments.get(2)));
    return setting(name);
  }

  private boolean signal(List<Object> arguments, boolean terminate) {
    scope.tracked().noteAction();
    return new BackendSignal(
            Math.toIntExact((Long) arguments.getFirst()), terminate, scope.sessionUser())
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
