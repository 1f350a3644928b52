package dev.lanternfish.planner.load;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.expr.value.TimeWords;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.load.Dependence.On;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Dependence} of terms and relations from that of the variables set so far. */
final class Dependences {
  private final @Nullable ScanSource target;
  private final Map<Variable, Dependence> variables = new HashMap<>();
  private final Map<SharedQuery, Dependence> sharedRows = new HashMap<>();

  /**
   * @param target null if the statement creates it
   */
  Dependences(@Nullable ScanSource target) {
    this.target = target;
  }

  void set(Variable variable, Dependence dependence) {
    variables.put(variable, dependence);
  }

  void add(Collection<Variable> some, Dependence more) {
    some.forEach(variable -> set(variable, of(variable).and(more)));
  }

  Dependence of(Collection<? extends Term> terms) {
    return terms.stream().map(this::of).reduce(Dependence.NONE, Dependence::and);
  }

  /** A variable that is not set lies within a subquery, whose rows account for it. */
  Dependence of(Term term) {
    Dependence value =
        switch (term) {
          case Variable variable -> variables.getOrDefault(variable, Dependence.NONE);
          case Term.Subquery subquery -> ofAll(subquery.query()).and(of(subquery.value()));
          case Term.ModelAnswer call ->
              of(call.arguments()).and(new Dependence(Set.of(On.MODEL), Set.of(call.written())));
          case Term.Call call -> of(call.arguments()).and(ofFunction(call));
          case Term.Special cast when mayCastWordForTime(cast) -> of(cast.arguments()).and(On.NOW);
          case Term.Special cast when castsUnknownTextToTime(cast) ->
              of(cast.arguments()).and(On.TEXT_AS_TIME);
          case Term.Special _, Term.Literal _, Term.ModelError _, Term.Let _ ->
              of(term.arguments());
        };
    return term.type().equals(SqlType.BOOLEAN) ? value.tested() : value;
  }

  private static Dependence ofFunction(Term.Call call) {
    if (call.function().equals("clock_timestamp")) {
      return Dependence.on(On.LIVE_CLOCK);
    }
    if (call.function().equals("session_value")) {
      return Dependence.on(On.SESSION);
    }
    if (Terms.isVolatileFunction(call) && !call.function().equals("numbered_draw")) {
      return Dependence.on(On.CHANCE);
    }
    boolean readsNow =
        call.arguments().isEmpty()
            ? category(call) == Category.DATETIME
            : call.function().equals("age") && call.arguments().size() == 1;
    return readsNow ? Dependence.on(On.NOW) : Dependence.NONE;
  }

  /** Whether it casts a constant text that may be a word such as 'today'. */
  private static boolean mayCastWordForTime(Term.Special cast) {
    if (!castsToTime(cast)) {
      return false;
    }
    Term text = cast.arguments().getFirst();
    return text instanceof Term.Literal literal
        ? literal.value() instanceof String written && TimeWords.occurIn(written)
        : category(text) == Category.STRING && Terms.variables(text).isEmpty();
  }

  static boolean castsUnknownTextToTime(Term.Special cast) {
    return castsToTime(cast)
        && category(cast.arguments().getFirst()) == Category.STRING
        && !(cast.arguments().getFirst() instanceof Term.Literal)
        && !mayCastWordForTime(cast);
  }

  private static boolean castsToTime(Term.Special cast) {
    return (Logic.is(cast, Expr.Form.CAST) || Logic.is(cast, Expr.Form.ASSIGN))
        && category(cast) == Category.DATETIME;
  }

  /** As {@link #of}, for a condition that matches the file's rows with the target's. */
  Dependence ofMatch(Term condition) {
    return hasKey(condition) ? of(condition).and(On.KEY) : of(condition);
  }

  private boolean hasKey(Term test) {
    List<Term> parts = test.arguments();
    return switch (test) {
      // ON false matches no row.
      case Term.Literal constant -> !constant.equals(Logic.TRUE);
      case Term.Call call -> call.function().equals("=") && areKeys(parts);
      case Term.Special special ->
          switch (special.form()) {
            case AND -> parts.stream().anyMatch(this::hasKey);
            case OR -> parts.stream().allMatch(part -> hasKey(part) || areNull(part));
            case IN -> parts.stream().skip(1).allMatch(one -> areKeys(List.of(parts.get(0), one)));
            case NOT ->
                Logic.is(parts.getFirst(), Expr.Form.IS_DISTINCT_FROM)
                    && areKeys(parts.getFirst().arguments());
            default -> false;
          };
      default -> false;
    };
  }

  /** Whether it is the other half of an equality that lets NULL match NULL. */
  private boolean areNull(Term test) {
    List<Term> parts = Logic.conjuncts(test);
    return parts.size() == 2
        && parts.stream().allMatch(part -> Logic.is(part, Expr.Form.IS_NULL))
        && areKeys(parts.stream().map(part -> part.arguments().getFirst()).toList());
  }

  /** Whether one of two values is the target's, and the other the file's. */
  private boolean areKeys(List<Term> sides) {
    List<Dependence> both = sides.stream().map(this::of).toList();
    return both.stream().anyMatch(side -> side.isOnAny(On.TARGET) && !isOfFile(side))
        && both.stream().anyMatch(side -> isOfFile(side) && !side.isOnAny(On.TARGET));
  }

  private static boolean isOfFile(Dependence value) {
    return value.isOnAny(On.CONTENT, On.PATH);
  }

  private static Category category(Term term) {
    SqlType type = term.type();
    return Category.of(type.kind() == Kind.ARRAY ? type.elementType() : type);
  }

  /** All that a relation reads, for its rows or for any of its values. */
  Dependence ofAll(Rel rel) {
    Dependence all = Dependence.NONE;
    for (Rel node : Rels.nodes(rel)) {
      all =
          switch (node) {
            case Rel.Scan _ -> all.and(On.TABLE);
            case Rel.Shared reader -> all.and(ofShared(reader.query()));
            default -> all.and(of(Rels.terms(node)));
          };
    }
    return all;
  }

  private Dependence ofShared(SharedQuery query) {
    Dependence rows = sharedRows.get(query);
    if (rows == null) {
      rows = ofAll(query.rel());
      sharedRows.put(query, rows);
    }
    return rows;
  }

  /**
   * Sets the variables of a relation that is joined to the call.
   *
   * @return what decides whether it has a row
   */
  Dependence defineJoined(Rel rel) {
    if (rel instanceof Rel.Compute compute) {
      Dependence rows = defineJoined(compute.input());
      for (Assignment one : compute.assignments()) {
        set(one.variable(), of(one.value()).and(rows).and(On.JOINED));
      }
      return rows;
    }
    Dependence all = ofAll(rel);
    Rels.variables(rel).forEach(variable -> set(variable, all.and(On.JOINED)));
    return Rels.hasExactlyOneRow(rel) ? Dependence.NONE : all;
  }

  /**
   * Sets the variables of a relation that only selects among the target's rows.
   *
   * @return what decides which it selects, or empty for any other relation
   */
  Optional<Dependence> defineMatches(Rel rel) {
    if (rel instanceof Rel.Scan scan && scan.source().equals(target)) {
      scan.variables().forEach(variable -> set(variable, Dependence.on(On.TARGET, On.JOINED)));
      return Optional.of(Dependence.on(On.TARGET));
    }
    return switch (rel) {
      case Rel.Filter filter ->
          defineMatches(filter.input()).map(rows -> rows.and(ofMatch(filter.condition())));
      case Rel.Compute compute -> defineOverMatches(compute.input(), compute.assignments());
      case Rel.Aggregate distinct when distinct.calls().isEmpty() && !distinct.keys().isEmpty() ->
          defineOverMatches(distinct.input(), distinct.keys());
      default -> Optional.empty();
    };
  }

  private Optional<Dependence> defineOverMatches(Rel input, Collection<Assignment> assignments) {
    Optional<Dependence> rows = defineMatches(input);
    if (rows.isPresent()) {
      assignments.forEach(one -> set(one.variable(), of(one.value()).and(On.JOINED)));
    }
    return rows;
  }
}
