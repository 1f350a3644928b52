package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.FileFunctions;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.parse.StatementParser;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Aggregation;
import dev.lanternfish.sql.syntax.Expression.Call;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.sql.syntax.TypeName;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds what a call's name means: syntax, a model function, a built-in or a user's. */
final class CallBinder {
  private static final Set<String> SCHEMAS = Set.of("pg_catalog", "information_schema", "public");
  private static final Set<String> SPECIAL =
      Set.of(
          "coalesce",
          "grouping",
          "merge_action",
          "nullif",
          "greatest",
          "least",
          "pg_typeof",
          "pg_input_is_valid",
          "_pg_truetypid",
          "_pg_truetypmod",
          RowBinder.EXPAND_ARRAY);
  private static final Map<String, String> SYNONYMS =
      Map.of(
          "row_to_json",
          "to_json",
          "user",
          "current_user",
          "current_role",
          "current_user",
          "current_catalog",
          "current_database");
  private static final Map<String, List<String>> PARAMETER_NAMES =
      Map.of(
          "make_interval",
          List.of("years", "months", "weeks", "days", "hours", "mins", "secs"),
          "ai_chunks",
          List.of("text", "tokens", "overlap"),
          "search",
          List.of("text", "query", "language"),
          "search_score",
          List.of("text", "query", "language"),
          "jsonb_set",
          List.of("jsonb_in", "path", "replacement", "create_if_missing"),
          "jsonb_insert",
          List.of("jsonb_in", "path", "replacement", "insert_after"),
          "make_date",
          List.of("year", "month", "day"),
          "make_time",
          List.of("hour", "min", "sec"),
          "make_timestamp",
          List.of("year", "month", "mday", "hour", "min", "sec"));
  private static final Set<String> CAST_FUNCTIONS =
      Set.of(
          "date",
          "text",
          "bool",
          "int2",
          "int4",
          "int8",
          "float4",
          "float8",
          "numeric",
          "varchar",
          "name",
          "oid",
          "time",
          "timestamp",
          "timestamptz",
          "interval");

  private final Scope scope;
  private final Typing typing;

  CallBinder(Scope scope) {
    this.scope = scope;
    this.typing = scope.typing();
  }

  static boolean isBuiltIn(QualifiedName function, int arguments, BinderCatalog catalog) {
    String name = function.name();
    return (function.schema() == null || SCHEMAS.contains(function.schema()))
        && (Functions.kindOf(name).isPresent()
            || ModelCallBinder.isModelFunction(name)
            || EstimateBinder.isEstimate(name)
            || SYNONYMS.containsKey(name)
            || CAST_FUNCTIONS.contains(name)
            || SPECIAL.contains(name)
            || catalog.function(name, arguments).isPresent());
  }

  Term bind(Call call) {
    return UserCallBinder.of(call, scope).map(UserCallBinder::bind).orElseGet(() -> builtin(call));
  }

  private Term builtin(Call call) {
    checkSchema(call);
    if (Functions.isOfThePlanner(call.name())) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "function " + call.function() + " does not exist");
    }
    if (call.named().get(Call.VARIADIC) instanceof Expression array) {
      return new VariadicBinder(scope).bind(call, array);
    }
    if (ModelCallBinder.isModelFunction(call.name())) {
      return new ModelCallBinder(scope).bind(call);
    }
    if (EstimateBinder.isEstimate(call.name())) {
      return new EstimateBinder(scope).bind(call);
    }
    if (call.name().equals(RowBinder.EXPAND_ARRAY)) {
      return new RowBinder(scope).expandArray(call, "x");
    }
    FunctionKind kind = Functions.kindOf(call.name()).orElse(FunctionKind.SCALAR);
    List<Expression> written = positional(call);
    if (kind != FunctionKind.SCALAR && kind != FunctionKind.SET_RETURNING) {
      return new AggregateBinder(scope).bind(call);
    }
    Term term = plain(SYNONYMS.getOrDefault(call.name(), call.name()), written);
    checkPlain(call);
    return term;
  }

  /** {@code coalesce(v, '')} gives the same whether or not an empty string is NULL. */
  private static Term coalesce(List<Term> values) {
    return Terms.coalesce(
        values.size() == 2 && values.getLast().equals(Terms.text(""))
            ? values
            : values.stream().map(Typing::withClearNulls).toList());
  }

  private Term plain(String name, List<Expression> written) {
    if (name.equals("coalesce") && !written.isEmpty()) {
      return generators()
          .forbidIn("COALESCE", () -> coalesce(typing.unify("COALESCE", scope.bindAll(written))));
    }
    if (name.equals("merge_action") && written.isEmpty()) {
      if (!scope.isColumn(Returning.ACTION)) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "merge_action() can only be used in the RETURNING list of a MERGE");
      }
      return scope.column(List.of(Returning.ACTION));
    }
    if (name.matches("_pg_truetyp(id|mod)")
        && written.size() == 2
        && written.getFirst() instanceof Expression.Star attribute) {
      // They take rows of pg_attribute and pg_type, and look through domains, which we lack.
      return scope.column(
          Terms.concat(attribute.qualifier(), List.of(name.replace("_pg_true", "att"))));
    }
    if (name.equals("grouping")) {
      List<Term> keys = scope.level().aggregateInput(() -> scope.bindAll(written));
      AggregateBinder.checkPlace(scope);
      return scope.level().grouping().membership(keys);
    }
    List<Term> arguments = new RowBinder(scope).arguments(name, written, false);
    return new CatalogCallBinder(scope)
        .bind(name, arguments)
        .orElseGet(() -> builtin(name, arguments));
  }

  private Term builtin(String name, List<Term> arguments) {
    if (FileFunctions.isInternal(name)) {
      return new AttachmentBinder(scope).readFile(name, arguments);
    }
    if (SearchBinder.isSearch(name)) {
      return new SearchBinder(typing).bind(name, arguments);
    }
    if (arguments.size() == 1 && name.equals("pg_typeof")) {
      return Terms.text(arguments.getFirst().type().unbounded().toString());
    }
    if (arguments.size() == 1 && CAST_FUNCTIONS.contains(name)) {
      return typing.cast(arguments.getFirst(), TypeName.of(name).resolve(), CastContext.EXPLICIT);
    }
    if (arguments.size() == 2 && name.equals("pg_input_is_valid")) {
      String type = typing.constantText(arguments.get(1), "a type name");
      return type == null
          ? Terms.nullOf(SqlType.BOOLEAN)
          : typing.call(
              "reads_as",
              arguments.get(0),
              Terms.nullOf(StatementParser.parseType(type).resolve()));
    }
    if (arguments.size() == 2 && name.equals("nullif")) {
      return new PredicateBinder(scope).nullIf(arguments.get(0), arguments.get(1));
    }
    if (!arguments.isEmpty() && name.matches("greatest|least")) {
      return typing.call(
          name, typing.unify(name.toUpperCase(Locale.ROOT), arguments).toArray(Term[]::new));
    }
    if (!Functions.kindOf(name).equals(Optional.of(FunctionKind.SET_RETURNING))) {
      return typing.call(name, arguments.toArray(Term[]::new));
    }
    List<Variable> columns = generate(name, arguments);
    if (columns.size() > 1) {
      throw SqlException.unsupported("the whole row of " + name + " as a value");
    }
    return columns.getFirst();
  }

  /** The columns of a set-returning function that is called outside FROM. */
  List<Variable> generate(String name, List<Term> arguments) {
    Rel.Generator generator = typing.generator(name, arguments);
    if (scope.clause() != Clause.SELECT && scope.clause() != Clause.GROUP_BY) {
      throw scope.clause().refuse(SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions");
    }
    return generators().add(generator);
  }

  private Generators generators() {
    return scope.level().generators(scope.clause());
  }

  /**
   * The arguments in their order. Only {@code make_interval} and {@code ai_chunks} may leave out
   * some that have names, which are then 0.
   */
  static List<Expression> positional(Call call) {
    if (call.named().isEmpty()) {
      return call.arguments();
    }
    if (call.name().startsWith("jsonb_path_")) {
      // The paths that we take raise no error, so there is nothing to silence.
      if (call.named().keySet().equals(Set.of("silent"))) {
        return call.arguments();
      }
      throw SqlException.unsupported("an argument of " + call.name() + " by name");
    }
    List<String> remaining =
        PARAMETER_NAMES.getOrDefault(call.name(), List.of()).stream()
            .skip(call.arguments().size())
            .toList();
    if (!remaining.containsAll(call.named().keySet())
        || (remaining.size() > call.named().size()
            && !call.name().matches("make_interval|ai_chunks"))) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s with arguments named %s does not exist"
              .formatted(call.name(), call.named().keySet()));
    }
    Expression zero = new Expression.NumberLiteral("0");
    return Terms.concat(
        call.arguments(),
        remaining.stream().map(part -> call.named().getOrDefault(part, zero)).toList());
  }

  static void checkSchema(Call call) {
    String schema = call.function().schema();
    if (schema != null && !SCHEMAS.contains(schema)) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "function " + call.function() + " does not exist");
    }
  }

  static void checkPlain(Call call) {
    if (call.over() != null || !call.aggregation().equals(Aggregation.NONE)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          call.name()
              + " is not an aggregate or window function, so it takes no DISTINCT, ORDER BY, FILTER or OVER");
    }
  }

  static SqlException undefined(String name, List<Term> arguments) {
    String types =
        arguments.stream()
            .map(argument -> argument.type().unbounded().toString())
            .collect(Collectors.joining(", "));
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION, "function " + name + "(" + types + ") does not exist");
  }
}
