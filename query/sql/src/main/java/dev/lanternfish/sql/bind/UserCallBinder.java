package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Resolution;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.UserFunction;
import dev.lanternfish.sql.parse.StatementParser;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.FunctionDefinition;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Call;
import dev.lanternfish.sql.syntax.QueryBody;
import dev.lanternfish.sql.syntax.QueryExpression;
import dev.lanternfish.sql.syntax.With;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls of the functions that users made, each of which is replaced by the function's body. */
final class UserCallBinder {
  /** A function that takes the call's arguments, which are null where it has a default. */
  private record Match(UserFunction function, List<@Nullable Term> arguments) {
    /** Those of the parameters that the call gives, in the call's order. */
    List<SqlType> parameterTypes(Call call) {
      FunctionDefinition definition = function.definition();
      return IntStream.concat(
              IntStream.range(0, call.arguments().size()),
              call.named().keySet().stream().mapToInt(names(definition)::indexOf))
          .mapToObj(definition.parameterTypes()::get)
          .toList();
    }
  }

  private final Scope scope;
  private final Typing typing;
  private final Call call;
  private final List<UserFunction> candidates;

  private UserCallBinder(Scope scope, Call call, List<UserFunction> candidates) {
    this.scope = scope;
    this.typing = scope.typing();
    this.call = call;
    this.candidates = candidates;
  }

  /** Empty unless the call means a user's function. */
  static Optional<UserCallBinder> of(Call call, Scope scope) {
    List<UserFunction> candidates = Namesakes.meantBy(call, scope.environment().catalog());
    return candidates.isEmpty()
        ? Optional.empty()
        : Optional.of(new UserCallBinder(scope, call, candidates));
  }

  /** The expression that a body stands for. */
  static Expression body(String sql) {
    return body(StatementParser.parseQuery(sql));
  }

  static Expression body(QueryExpression query) {
    if (query.body() instanceof QueryBody.Select select
        && select.items().size() == 1
        && query.equals(QueryExpression.of(QueryBody.Select.of(select.items(), List.of())))) {
      return select.items().getFirst().value();
    }
    var first = new QueryExpression.Limits(null, new Expression.NumberLiteral("1"), false);
    return new Expression.ScalarQuery(
        query.limits().equals(QueryExpression.Limits.NONE)
            ? new QueryExpression(query.with(), query.body(), query.orderBy(), first)
            : new QueryExpression(With.NONE, query, List.of(), first));
  }

  static Term result(Term value, FunctionDefinition function, Typing typing) {
    if (!Casts.allowed(value.type(), function.result(), CastContext.ASSIGNMENT)) {
      throw new SqlException(
          SqlState.INVALID_FUNCTION_DEFINITION,
          "return type mismatch in function declared to return %s: its body gives %s"
              .formatted(function.result(), value.type().unbounded()));
    }
    return typing.cast(value, function.result(), CastContext.ASSIGNMENT);
  }

  Term bind() {
    Match match = resolve();
    FunctionDefinition definition = match.function().definition();
    // A body with a subquery binds differently each time, and would not be known for a key.
    Map<Object, Term> keys = scope.level().callsInKeys();
    Term value = keys.get(match);
    if (value == null || (scope.clause() == Clause.GROUP_BY && Typing.draws(value))) {
      value = inline(match, (body, inside) -> result(inside.bind(body), definition, typing));
      value = scope.environment().catalog().noteResult(match.function(), value);
    }
    if (scope.clause() == Clause.GROUP_BY) {
      keys.put(match, value);
    }
    return value;
  }

  /** Binds something else about the body than its value. */
  Term bind(BiFunction<Expression, Scope, Term> about) {
    return inline(resolve(), about);
  }

  private Term inline(Match match, BiFunction<Expression, Scope, Term> bind) {
    FunctionDefinition definition = match.function().definition();
    List<Term> arguments = new ArrayList<>();
    for (ColumnDefinition parameter : definition.parameters()) {
      Term given = match.arguments().get(arguments.size());
      arguments.add(
          given == null
              ? Target.defaultValue(scope.environment(), parameter)
              : typing.argument(given, parameter.type()));
    }
    Draws draws = scope.findings().draws();
    int drawsBefore = draws.count();
    int groupingsBefore = scope.findings().groupingsWithSets();
    Scope inside = inside(match.function(), arguments);
    Term value = value(definition, inside, bind);
    boolean hasOwnSubquery = Terms.inputs(value).anyMatch(part -> isOwnSubquery(part, arguments));
    boolean hasSets = scope.findings().groupingsWithSets() > groupingsBefore;
    List<Assignment> computed = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      Term argument = arguments.get(i);
      int uses = argumentsOf(inside).used().count(i + 1);
      // The body's subquery would draw an argument anew for each of its rows, and copies of a
      // subquery would multiply in nested calls. Its grouping sets would take two equal arguments
      // for one key.
      boolean repeated =
          hasSets
              && arguments.indexOf(argument) < i
              && Terms.inputs(argument).findAny().isPresent();
      boolean drawn = Draws.takesRandomAnswer(argument) || draws.areInSubquery(argument);
      if ((uses > 0 && hasOwnSubquery && (repeated || drawn))
          || (uses > 1 && Terms.inputs(argument).anyMatch(Term.Subquery.class::isInstance))) {
        computed.add(Assignment.of("argument", argument));
        arguments.set(i, computed.getLast().variable());
      }
    }
    if (computed.isEmpty()) {
      return value;
    }
    draws.forgetAfter(drawsBefore);
    return Terms.let(computed, value(definition, inside(match.function(), arguments), bind));
  }

  private static boolean isOwnSubquery(Term part, List<Term> arguments) {
    return part instanceof Term.Subquery
        && arguments.stream().flatMap(Terms::inputs).noneMatch(part::equals);
  }

  private Scope inside(UserFunction function, List<Term> arguments) {
    return scope.insideFunction(
        scope.environment().catalog().insideFunction(function),
        call.name(),
        names(function.definition()),
        arguments);
  }

  private static Parameters.Arguments argumentsOf(Scope inside) {
    return (Parameters.Arguments) inside.environment().parameters();
  }

  private Term value(
      FunctionDefinition definition, Scope inside, BiFunction<Expression, Scope, Term> bind) {
    int drawsBefore = scope.findings().draws().count();
    VolatileReads reads = scope.findings().volatileReads();
    VolatileReads.Mark before = reads.mark();
    Term value = bind.apply(body(definition.sql()), inside);
    reads.noteCall(
        before, call.name(), definition, scope.clause(), argumentsOf(inside).values(), value);
    if (scope.findings().draws().count() > drawsBefore) {
      checkDrawsForEachRow(value, argumentsOf(inside));
    }
    if (!definition.strict()) {
      return value;
    }
    List<Term> present =
        IntStream.rangeClosed(1, definition.parameters().size())
            .mapToObj(
                number -> Terms.not(Terms.isNull(inside.bind(new Expression.Parameter(number)))))
            .toList();
    return Terms.choose(List.of(Terms.and(present), value), Terms.nullOf(value.type()));
  }

  /** A subquery that uses nothing of the caller's row runs once, so all rows would share a draw. */
  private void checkDrawsForEachRow(Term value, Parameters.Arguments arguments) {
    if (!scope.source().fields().isEmpty()
        && arguments.used().elementSet().stream()
            .allMatch(number -> Typing.isConstant(arguments.values().get(number - 1)))
        && !drawsOutsideSubqueries(value)) {
      throw SqlException.unsupported(
          "a call of %s for each row, whose query draws at random and uses no column of that row,"
              .formatted(call.name()));
    }
  }

  private static boolean drawsOutsideSubqueries(Term term) {
    return (term instanceof Term.ModelAnswer answer && !answer.model().reuseAnswers())
        || Typing.isDraw(term)
        || term.arguments().stream().anyMatch(UserCallBinder::drawsOutsideSubqueries);
  }

  static List<String> names(FunctionDefinition function) {
    return function.parameters().stream().map(ColumnDefinition::name).toList();
  }

  private Match resolve() {
    CallBinder.checkPlain(call);
    if (scope.clause() == Clause.DEFAULT) {
      throw SqlException.unsupported("a user's function in a DEFAULT expression");
    }
    List<Term> positional = scope.bindAll(call.arguments());
    Map<String, Term> named = new LinkedHashMap<>();
    call.named().forEach((name, value) -> named.put(name, scope.bind(value)));
    Set<List<SqlType>> seen = new HashSet<>();
    List<Match> matches =
        rivals(positional, named)
            // One that is earlier on the search path hides another with the same parameters.
            .filter(function -> seen.add(function.definition().parameterTypes()))
            .flatMap(function -> match(function, positional, named).stream())
            .toList();
    List<Term> given = Terms.concat(positional, List.copyOf(named.values()));
    if (matches.isEmpty()) {
      throw CallBinder.undefined(call.name(), given);
    }
    matches = Resolution.bestOf(matches, match -> match.parameterTypes(call), Terms.types(given));
    if (matches.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION,
          "the call fits both %s and %s: cast its arguments"
              .formatted(
                  matches.get(0).function().signature(), matches.get(1).function().signature()));
    }
    Match chosen = matches.getFirst();
    var choice =
        new UserCalls.Choice(
            chosen.function().written(), Terms.types(given), chosen.parameterTypes(call));
    scope.findings().userCalls().note(call.function(), choice);
    return chosen;
  }

  /** The candidates that may compete with the first one that fits. */
  private Stream<UserFunction> rivals(List<Term> positional, Map<String, Term> named) {
    BinderCatalog catalog = scope.environment().catalog();
    return candidates.stream()
        .filter(function -> match(function, positional, named).isPresent())
        .limit(1)
        .flatMap(first -> candidates.stream().filter(other -> catalog.mayOutrank(other, first)));
  }

  private static Optional<Match> match(
      UserFunction function, List<Term> positional, Map<String, Term> named) {
    List<String> names = names(function.definition());
    if (positional.size() > names.size()
        || !names.subList(positional.size(), names.size()).containsAll(named.keySet())) {
      return Optional.empty();
    }
    List<@Nullable Term> arguments = new ArrayList<>();
    for (ColumnDefinition parameter : function.definition().parameters()) {
      int index = arguments.size();
      Term given = index < positional.size() ? positional.get(index) : named.get(parameter.name());
      if (given == null
          ? parameter.defaultSql() == null
          : !Casts.isImplicit(given.type(), parameter.type())) {
        return Optional.empty();
      }
      arguments.add(given);
    }
    return Optional.of(new Match(function, arguments));
  }
}
