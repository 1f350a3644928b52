package dev.lanternfish.engine.system;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.expr.function.Declaration;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.FileFunctions;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.library.Quoting;
import dev.lanternfish.expr.type.TypeNames;
import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.FunctionDefinition;
import dev.lanternfish.sql.statement.FunctionName;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalogs of functions: the library's, the catalog's own, those that call a model, and users'.
 */
final class PgFunctions {
  static final int FIRST_OID = 3000;
  private static final int INTERNAL = 12;
  private static final int SQL = 14;

  private record Listed(
      int oid, Declaration function, @Nullable RelationEntry made, Supplier<String> body) {
    Listed(int oid, Declaration function) {
      this(oid, function, null, function::name);
    }

    static Listed of(StatementScope scope, RelationEntry entry) {
      FunctionDefinition function = entry.routine().orElseThrow().definition();
      return new Listed(
          entry.oid(),
          new Declaration(
              FunctionName.plain(entry.qualifiedName()).name(),
              FunctionKind.SCALAR,
              function.parameterTypes().stream().map(SqlType::oid).toList(),
              false,
              function.result().oid(),
              function.unstable()),
          entry,
          () -> ShownQuery.of(scope, entry.query().orElseThrow()));
    }

    String specificName() {
      return name() + "_" + oid;
    }

    String schema() {
      return made == null ? SystemCatalog.PG_CATALOG : made.schema();
    }

    Optional<FunctionDefinition> definition() {
      return Optional.ofNullable(made)
          .flatMap(RelationEntry::routine)
          .map(RelationEntry.Routine::definition);
    }

    String name() {
      return function.name();
    }
  }

  private static final Supplier<List<Listed>> ALL = Suppliers.memoize(PgFunctions::list);

  private PgFunctions() {}

  static List<BuiltInTable<?>> all() {
    return List.of(procedures(), signatures(), routines(), parameters(), languages());
  }

  static Declaration scalar(String name, List<SqlType> parameters, SqlType result) {
    return declare(name, FunctionKind.SCALAR, parameters, result);
  }

  private static Declaration declare(
      String name, FunctionKind kind, List<SqlType> parameters, SqlType result) {
    return new Declaration(
        name, kind, parameters.stream().map(SqlType::oid).toList(), false, result.oid(), false);
  }

  private static List<Listed> listed(StatementScope scope) {
    return Stream.concat(
            ALL.get().stream(),
            RelationInfo.functions(scope).stream().map(entry -> Listed.of(scope, entry)))
        .toList();
  }

  private static List<Listed> list() {
    List<Listed> all = new ArrayList<>();
    PgTypes.functions()
        .forEach(
            name ->
                all.add(
                    new Listed(
                        FIRST_OID + all.size(),
                        new Declaration(
                            name,
                            FunctionKind.SCALAR,
                            List.of(Declaration.ANY),
                            false,
                            Declaration.ANY,
                            false))));
    Streams.concat(
            Functions.declarations().stream()
                .filter(function -> !FileFunctions.isInternal(function.name())),
            CatalogFunctions.declarations(),
            modelFunctions(),
            estimates())
        // Operators are declared as functions too.
        .filter(function -> Character.isLetter(function.name().charAt(0)))
        .distinct()
        .sorted(Comparator.comparing(Declaration::name).thenComparing(PgFunctions::arguments))
        .forEach(function -> all.add(new Listed(FIRST_OID + all.size(), function)));
    return all;
  }

  private static Stream<Declaration> modelFunctions() {
    List<SqlType> twoTexts = List.of(SqlType.TEXT, SqlType.TEXT);
    return Stream.concat(
        Arrays.stream(ModelFunction.values())
            .map(
                function ->
                    function == ModelFunction.AGGREGATE
                        ? declare(
                            function.sqlName(),
                            FunctionKind.AGGREGATE,
                            twoTexts,
                            function.resultType())
                        : scalar(
                            function.sqlName(), function.parameterTypes(), function.resultType())),
        Stream.of(
            scalar("ai_similarity", twoTexts, SqlType.DOUBLE),
            scalar(FileFunctions.READ, twoTexts, SqlType.BYTEA),
            aboutACall("ai_error", SqlType.TEXT),
            aboutACall("ai_source", SqlType.TEXT),
            aboutACall("ai_confidence", SqlType.DOUBLE)));
  }

  private static Stream<Declaration> estimates() {
    return Stream.concat(
        Arrays.stream(EstimateCall.Kind.values())
            .map(
                kind ->
                    declare(
                        kind.sqlName(),
                        FunctionKind.AGGREGATE,
                        kind.parameterTypes(),
                        SqlType.DOUBLE)),
        Stream.of("estimate_low", "estimate_high")
            .map(name -> scalar(name, List.of(SqlType.DOUBLE), SqlType.DOUBLE)));
  }

  private static Declaration aboutACall(String name, SqlType result) {
    return new Declaration(
        name, FunctionKind.SCALAR, List.of(Declaration.ANY), false, result.oid(), false);
  }

  private static BuiltInTable<Listed> procedures() {
    return BuiltInTable.inPgCatalog("pg_proc", PgFunctions::listed)
        .oid("oid", Listed::oid)
        .name("proname", Listed::name)
        .oid("pronamespace", listed -> Oids.schema(listed.schema()))
        .oid(
            "proowner",
            listed ->
                Oids.role(
                    listed.made() instanceof RelationEntry made
                        ? made.access().owner()
                        : Bootstrap.ADMINISTRATOR))
        .oid("prolang", listed -> listed.made() == null ? INTERNAL : SQL)
        .bool(
            "proisstrict",
            listed -> listed.definition().map(FunctionDefinition::strict).orElse(false))
        .text("prokind", listed -> kind(listed.function()))
        .constant(SqlType.BOOLEAN, false, "prosecdef")
        .bool("proretset", listed -> listed.function().kind() == FunctionKind.SET_RETURNING)
        // Nothing records which functions are immutable, and those are stable too.
        .text("provolatile", listed -> listed.function().isVolatile() ? "v" : "s")
        .constant(SqlType.TEXT, "s", "proparallel")
        .column("pronargs", SqlType.SMALLINT, listed -> listed.function().parameters().size())
        .oid("prorettype", listed -> listed.function().result())
        .column(
            "proargtypes",
            SqlType.arrayOf(SqlType.OID),
            listed -> listed.function().parameters().stream().map(Integer::longValue).toList())
        .constant(SqlType.arrayOf(SqlType.OID), null, "proallargtypes")
        .constant(SqlType.arrayOf(SqlType.TEXT), null, "proargmodes proargnames proacl")
        .constant(SqlType.TEXT, null, "proargdefaults")
        .constant(SqlType.SMALLINT, 0, "pronargdefaults")
        .text(
            "prosrc",
            listed -> listed.definition().map(FunctionDefinition::sql).orElse(listed.name()));
  }

  /** What {@code pg_get_function_arguments} and {@code pg_get_function_result} read. */
  private static BuiltInTable<Listed> signatures() {
    return BuiltInTable.inSystem("functions", PgFunctions::listed)
        .text("name", Listed::name)
        .text(
            "arguments",
            listed ->
                listed
                    .definition()
                    .map(function -> parameters(function))
                    .orElseGet(() -> arguments(listed.function())))
        .text(
            "result",
            listed ->
                (listed.function().kind() == FunctionKind.SET_RETURNING ? "SETOF " : "")
                    + PgTypes.sqlName(listed.function().result()))
        .name("schema_name", Listed::schema)
        .text(
            "definition",
            listed -> listed.definition().map(function -> statement(listed, function)).orElse(null))
        .oid("oid", Listed::oid);
  }

  private static BuiltInTable<Listed> routines() {
    return new BuiltInTable<>(SystemCatalog.INFORMATION_SCHEMA, "routines", PgFunctions::listed)
        .constant(SqlType.NAME, QualifiedName.DATABASE, "specific_catalog routine_catalog")
        .name("specific_schema", Listed::schema)
        .name("routine_schema", Listed::schema)
        .name("specific_name", Listed::specificName)
        .name("routine_name", Listed::name)
        .constant(SqlType.NAME, QualifiedName.DATABASE, "type_udt_catalog")
        .constant(SqlType.NAME, SystemCatalog.PG_CATALOG, "type_udt_schema")
        .name(
            "type_udt_name",
            listed ->
                TypeNames.byOid(listed.function().result())
                    .map(PgTypes::catalogName)
                    .orElse("anyelement"))
        .constant(SqlType.INTEGER, null, "character_maximum_length numeric_precision numeric_scale")
        .text(
            "routine_definition",
            listed -> listed.definition().map(FunctionDefinition::sql).orElse(null))
        .text("routine_type", listed -> routineType(listed.function()))
        .text("data_type", listed -> dataType(listed.function().result()));
  }

  private record Parameter(Listed of, int position, ColumnDefinition definition) {}

  /** Those of users' functions. */
  private static BuiltInTable<Parameter> parameters() {
    return new BuiltInTable<>(
            SystemCatalog.INFORMATION_SCHEMA,
            "parameters",
            scope ->
                RelationInfo.functions(scope).stream()
                    .map(entry -> Listed.of(scope, entry))
                    .flatMap(
                        listed ->
                            Streams.mapWithIndex(
                                listed.definition().orElseThrow().parameters().stream(),
                                (each, index) ->
                                    new Parameter(listed, (int) index + 1, requireNonNull(each))))
                    .toList())
        .constant(SqlType.NAME, QualifiedName.DATABASE, "specific_catalog udt_catalog")
        .name("specific_schema", each -> each.of().schema())
        .name("specific_name", each -> each.of().specificName())
        .integer("ordinal_position", Parameter::position)
        .constant(SqlType.TEXT, "IN", "parameter_mode")
        .name("parameter_name", each -> Strings.emptyToNull(each.definition().name()))
        .text("data_type", each -> dataType(each.definition().type().oid()))
        .constant(SqlType.INTEGER, null, "character_maximum_length numeric_precision numeric_scale")
        .constant(SqlType.NAME, SystemCatalog.PG_CATALOG, "udt_schema")
        .name("udt_name", each -> PgTypes.catalogName(each.definition().type()))
        .text("parameter_default", each -> each.definition().defaultSql());
  }

  private static String dataType(int oid) {
    return PgTypes.sqlName(oid).replaceFirst(".*\\[]", "ARRAY");
  }

  /** The body is in quotes, so that saving it again leaves a literal such as 'today' as it is. */
  private static String statement(Listed listed, FunctionDefinition function) {
    String body = listed.body().get();
    String tag = "function";
    while (body.contains("$" + tag + "$")) {
      tag += "x";
    }
    return "CREATE OR REPLACE FUNCTION %s.%s(%s)\n RETURNS %s%s\n LANGUAGE sql\nAS $%s$\n %s\n$%s$\n"
        .formatted(
            Quoting.identifier(listed.schema()),
            Quoting.identifier(listed.name()),
            parameters(function),
            function.result(),
            (function.unstable() ? "" : " STABLE") + (function.strict() ? " STRICT" : ""),
            tag,
            body,
            tag);
  }

  private static BuiltInTable<Integer> languages() {
    return BuiltInTable.inPgCatalog("pg_language", _ -> List.of(INTERNAL, SQL))
        .oid("oid", oid -> oid)
        .name("lanname", oid -> oid == SQL ? "sql" : "internal")
        .constant(SqlType.OID, Oids.role(Bootstrap.ADMINISTRATOR), "lanowner")
        .constant(SqlType.OID, 0, "lanplcallfoid")
        .constant(SqlType.BOOLEAN, false, "lanispl lanpltrusted");
  }

  private static String kind(Declaration function) {
    return switch (function.kind()) {
      case SCALAR, SET_RETURNING -> "f";
      case AGGREGATE, ORDERED_SET -> "a";
      case WINDOW -> "w";
    };
  }

  private static @Nullable String routineType(Declaration function) {
    return kind(function).equals("f") ? "FUNCTION" : null;
  }

  private static String parameters(FunctionDefinition function) {
    return function.parameters().stream()
        .map(
            each ->
                (each.name().isEmpty() ? "" : Quoting.identifier(each.name()) + " ")
                    + each.type()
                    + (each.defaultSql() == null ? "" : " DEFAULT " + each.defaultSql()))
        .collect(joining(", "));
  }

  private static String arguments(Declaration function) {
    List<String> types = function.parameters().stream().map(PgTypes::sqlName).toList();
    if (types.isEmpty()) {
      return "";
    }
    List<String> leading = types.subList(0, types.size() - 1);
    if (function.kind() == FunctionKind.ORDERED_SET) {
      return (String.join(", ", leading) + " ORDER BY " + types.getLast()).strip();
    }
    return Stream.concat(
            leading.stream(), Stream.of((function.variadic() ? "VARIADIC " : "") + types.getLast()))
        .collect(joining(", "));
  }
}
