package dev.lanternfish.planner.algebra;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.library.SearchFunctions;
import dev.lanternfish.expr.search.TextQuery;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Questions about terms. None but {@link #variables}, {@link #hasCalls} and {@link #draws} looks
 * into subqueries.
 */
public final class Terms {
  /** A term with more parts than this is not copied into the terms that use it. */
  private static final int MAX_INLINED_PARTS = 200;

  static final String RAISE_ERROR = "raise_error";
  private static final Set<String> DIVISIONS = Set.of("/", "%", "mod");
  private static final Set<String> FAIL_ON_SOME_VALUES =
      Set.of(RAISE_ERROR, "sqrt", "ln", "log", "log10");

  private static final Set<String> NEVER_FAIL =
      Set.of(
          "= any",
          "<> all",
          "lower",
          "upper",
          "starts_with",
          "enum_key",
          "enum_of_key",
          "row_digest",
          "stored_digest",
          "stored_hash",
          "text_digests",
          "text_hash",
          "trim_scale",
          "sample_stream",
          "sample_path",
          "sample_draw",
          "sample_group",
          "sample_rate",
          "sample_takes",
          "sample_listed");
  private static final List<SqlType> WIDER_NUMBERS =
      List.of(
          SqlType.SMALLINT,
          SqlType.INTEGER,
          SqlType.BIGINT,
          SqlType.NUMERIC,
          SqlType.REAL,
          SqlType.DOUBLE);

  private Terms() {}

  public static Term nullOf(SqlType type) {
    return new Term.Literal(type, null);
  }

  public static Term bigint(long value) {
    return new Term.Literal(SqlType.BIGINT, value);
  }

  /** Fails the statement if a row evaluates it. */
  public static Term failure(SqlState state, String message, SqlType type) {
    return new Term.Call(
        RAISE_ERROR,
        List.of(
            new Term.Literal(SqlType.TEXT, state.code()), new Term.Literal(SqlType.TEXT, message)),
        type);
  }

  public static boolean anyPart(Term term, Predicate<Term> test) {
    if (test.test(term)) {
      return true;
    }
    for (Term argument : term.arguments()) {
      if (anyPart(argument, test)) {
        return true;
      }
    }
    return false;
  }

  /** Rewrites every part, innermost first. */
  public static Term rewrite(Term term, UnaryOperator<Term> rule) {
    CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
    return rule.apply(term.mapArguments(argument -> rewrite(argument, rule)));
  }

  public static Term substitute(Term term, Map<Variable, ? extends Term> values) {
    return rewrite(
        term,
        part ->
            part instanceof Variable variable && values.containsKey(variable)
                ? requireNonNull(values.get(variable))
                : part);
  }

  /**
   * As {@link #substitute}, but empty if the result may not be copied. A chain of definitions that
   * each use the last one twice would otherwise double it at each step.
   */
  public static Optional<Term> inline(Term term, Map<Variable, ? extends Term> values) {
    return Optional.of(substitute(term, values)).filter(Terms::canInline);
  }

  public static Map<Variable, Term> definitions(List<Assignment> assignments) {
    Map<Variable, Term> definitions = new LinkedHashMap<>();
    assignments.forEach(assignment -> definitions.put(assignment.variable(), assignment.value()));
    return definitions;
  }

  public static Set<Variable> variables(Term term) {
    return variables(List.of(term));
  }

  /** The variables that the terms take from outside themselves. */
  public static Set<Variable> variables(Collection<? extends Term> terms) {
    Set<Variable> found = new LinkedHashSet<>();
    terms.forEach(term -> collect(term, found));
    return found;
  }

  private static void collect(Term term, Set<Variable> found) {
    switch (term) {
      case Variable variable -> found.add(variable);
      case Term.Let let -> {
        let.arguments().forEach(argument -> collect(argument, found));
        found.remove(let.variable());
      }
      case Term.Subquery subquery ->
          found.addAll(Rels.free(new Rel.Filter(subquery.query(), subquery.value())));
      default -> term.arguments().forEach(argument -> collect(argument, found));
    }
  }

  public static boolean uses(Term term, Collection<Variable> variables) {
    return variables(term).stream().anyMatch(variables::contains);
  }

  public static boolean hasCalls(Term term) {
    return anyPart(
        term,
        part ->
            part instanceof Term.ModelAnswer
                || (part instanceof Term.Subquery subquery
                    && (hasCalls(subquery.value()) || Rels.hasCalls(subquery.query()))));
  }

  public static boolean hasSubquery(Term term) {
    return anyPart(term, Terms::opensScope);
  }

  /** Whether the term itself defines variables. Such terms become nodes of their own. */
  public static boolean opensScope(Term term) {
    return term instanceof Term.Subquery || term instanceof Term.Let;
  }

  /**
   * Whether two evaluations may differ, as those of {@code random()} and of a sampled answer do.
   */
  public static boolean isVolatile(Term term) {
    return callsVolatileFunction(term) || takesRandomAnswer(term);
  }

  /** As {@link #isVolatile}, but it looks into subqueries. */
  public static boolean draws(Term term) {
    return isVolatile(term)
        || anyPart(
            term,
            part ->
                part instanceof Term.Subquery subquery
                    && (draws(subquery.value()) || Rels.draws(subquery.query())));
  }

  public static boolean takesRandomAnswer(Term term) {
    return anyPart(term, part -> part instanceof Term.ModelAnswer call && call.isRandom());
  }

  public static boolean callsVolatileFunction(Term term) {
    return anyPart(term, part -> part instanceof Term.Call call && isVolatileFunction(call));
  }

  public static boolean isVolatileFunction(Term.Call call) {
    return Functions.draws(call.function(), types(call.arguments()));
  }

  /** Whether a condition must see just the rows that reach it as written, no more and no fewer. */
  public static boolean isAnchored(Term term) {
    return isVolatile(term)
        || anyPart(
            term, part -> part instanceof Term.Call call && call.function().equals(RAISE_ERROR));
  }

  public static List<SqlType> types(List<? extends Term> terms) {
    return terms.stream().map(Term::type).toList();
  }

  /** Whether a term may stand in for its variable, wherever and however often that is used. */
  public static boolean canInline(Term term) {
    return !isVolatile(term) && parts(term) <= MAX_INLINED_PARTS;
  }

  private static int parts(Term term) {
    return 1
        + term.arguments().stream()
            .filter(part -> !(part instanceof Term.Literal))
            .mapToInt(Terms::parts)
            .sum();
  }

  /** Whether a term divides, parses text or the like, which queries commonly guard. */
  public static boolean needsItsGuard(Term term) {
    boolean itself =
        switch (term) {
          case Term.Call call ->
              FAIL_ON_SOME_VALUES.contains(call.function())
                  || (DIVISIONS.contains(call.function())
                      && !(call.arguments().getLast() instanceof Term.Literal));
          case Term.Special special ->
              special.form() == Expr.Form.CAST
                  && Equality.isText(special.arguments().getFirst().type())
                  && !Equality.isText(special.type());
          default -> false;
        };
    return itself
        || (!Logic.is(term, Expr.Form.TRY)
            && term.arguments().stream().anyMatch(Terms::needsItsGuard));
  }

  /**
   * Whether a term is sure to raise no error, and so tells nothing about the rows that it drops.
   */
  public static boolean cannotFail(Term term) {
    return isSafeOperation(term) && term.arguments().stream().allMatch(Terms::cannotFail);
  }

  /** The term's value, or NULL in the rows whose data makes it fail. */
  public static Term orNull(Term term) {
    return cannotFail(term) ? term : new Term.Special(Expr.Form.TRY, List.of(term), term.type());
  }

  /**
   * Whether it may raise an error that is no data exception, which {@link #orNull} lets through.
   */
  public static boolean raisesPastTry(Term term) {
    return anyPart(
        term,
        part ->
            part instanceof Term.Call call
                && call.function().equals(RAISE_ERROR)
                && !(call.arguments().getFirst() instanceof Term.Literal(_, String code)
                    && code.startsWith("22")));
  }

  /** As {@link #cannotFail}, but it leaves out the arguments. */
  public static boolean isSafeOperation(Term term) {
    return switch (term) {
      case Variable _, Term.Literal _ -> true;
      case Term.Call call ->
          Equality.COMPARISONS.contains(call.function())
              || NEVER_FAIL.contains(call.function())
              || isValidSearch(call);
      case Term.Special special ->
          switch (special.form()) {
            case AND, OR, NOT, IS_NULL, IS_DISTINCT_FROM, IN, CASE, COALESCE -> true;
            case CAST -> isWidening(special.arguments().getFirst().type(), special.type());
            case ASSIGN, ARRAY, TRY -> false;
          };
      case Term.ModelAnswer _, Term.ModelError _, Term.Let _, Term.Subquery _ -> false;
    };
  }

  private static boolean isValidSearch(Term.Call call) {
    return call.function().equals(SearchFunctions.SEARCH)
        && call.arguments().get(1) instanceof Term.Literal(_, String query)
        && call.arguments().get(2) instanceof Term.Literal(_, String language)
        && TextQuery.isValid(query, language);
  }

  private static boolean isWidening(SqlType from, SqlType to) {
    int rank = WIDER_NUMBERS.indexOf(from);
    return (rank >= 0 && rank < WIDER_NUMBERS.indexOf(to) && !from.equals(SqlType.NUMERIC))
        || to.equals(SqlType.TEXT);
  }

  /** The term as an expression over a row that has these columns. */
  public static Expr toExpr(Term term, List<Variable> columns) {
    List<Expr> arguments =
        term.arguments().stream().map(argument -> toExpr(argument, columns)).toList();
    return switch (term) {
      case Variable variable -> {
        int index = columns.indexOf(variable);
        verify(index >= 0, "%s is not among %s", variable, columns);
        yield new Expr.ColumnRef(index, variable.type());
      }
      case Term.Literal literal -> new Expr.Constant(literal.type(), literal.value());
      case Term.Call call -> new Expr.Call(call.function(), arguments, call.type());
      case Term.Special special -> new Expr.Special(special.form(), arguments, special.type());
      case Term.ModelAnswer _, Term.ModelError _, Term.Let _, Term.Subquery _ ->
          throw new IllegalStateException("a model call or subquery was left in an expression");
    };
  }
}
