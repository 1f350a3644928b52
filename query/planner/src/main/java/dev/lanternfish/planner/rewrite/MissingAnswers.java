package dev.lanternfish.planner.rewrite;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Follows what a view would give if one of its calls were NULL for lack of an answer. */
final class MissingAnswers {
  /** What that does to a value, from least to worst. */
  private enum Effect {
    NONE,
    /** It is NULL, or what it would have been. */
    NULL,
    /** It is another value, which shows no more by itself, as {@code coalesce(answer, '')}. */
    DIFFERS;

    Effect or(Effect other) {
      return Comparators.max(this, other);
    }
  }

  private static final Set<String> JOIN_TEXTS =
      Set.of("||", "concat", "concat_ws", "json_build_object", "jsonb_build_object");

  private final Map<Variable, Effect> effects = new HashMap<>();
  private final Map<SharedQuery, Boolean> shared = new HashMap<>();
  private boolean showsMore;

  private MissingAnswers() {}

  /**
   * False only if the view then surely gives no row or value that an answer could have withheld.
   */
  static boolean mayShowMore(Rel view) {
    var answers = new MissingAnswers();
    var _ = answers.losesRows(view);
    return answers.showsMore;
  }

  private boolean losesRows(Rel node) {
    List<Boolean> inputs = Rels.inputs(node).stream().map(this::losesRows).toList();
    boolean loses = inputs.contains(true);
    return switch (node) {
      case Rel.Scan _, Rel.LastRound _, Rel.Barrier _, Rel.Numbered _, Rel.Sort _ -> loses;
      case Rel.Compute compute -> {
        assign(compute.assignments());
        yield loses;
      }
      case Rel.Expand expand -> {
        assign(expand.keys());
        yield loses;
      }
      case Rel.Shared reader -> ofReader(reader);
      case Rel.Filter _ -> decides(ofConditions(Rels.terms(node))) || loses;
      case Rel.Generate _ -> {
        define(Rels.defined(node), ofTerms(node));
        yield decides(ofTerms(node)) || loses;
      }
      case Rel.Join join -> ofJoin(join, inputs.getFirst(), inputs.getLast());
      case Rel.Limit _ -> {
        showsMoreIf(of(Lists.transform(Rels.order(node), Ordering::value)) != Effect.NONE);
        yield loses;
      }
      case Rel.Aggregate _, Rel.Window _ -> {
        boolean differs = ofTerms(node) != Effect.NONE || loses;
        define(Rels.defined(node), differs ? Effect.DIFFERS : Effect.NONE);
        if (node instanceof Rel.Aggregate groups) {
          assign(groups.keys());
        }
        yield differs;
      }
      case Rel.SetOperation set -> {
        set.branches()
            .forEach(
                branch ->
                    set.columnsOf(branch)
                        .forEach((column, value) -> define(List.of(column), of(value))));
        boolean isUnion = set.kind() == Rel.SetKind.UNION_ALL || set.kind() == Rel.SetKind.UNION;
        showsMoreIf(!isUnion && (loses || ofTerms(set) != Effect.NONE));
        yield loses;
      }
      case Rel.Rows _, Rel.Recursive _, Rel.FirstPassing _, Rel.Cutoff _, Rel.Calls _ -> {
        showsMoreIf(ofTerms(node) != Effect.NONE || loses);
        yield loses;
      }
    };
  }

  private boolean ofReader(Rel.Shared reader) {
    Boolean loses = shared.get(reader.query());
    if (loses == null) {
      loses = losesRows(reader.query().rel());
      shared.put(reader.query(), loses);
    }
    assign(Assignment.zip(reader.variables(), reader.columns()));
    return loses;
  }

  private boolean ofJoin(Rel.Join join, boolean leftLoses, boolean rightLoses) {
    boolean losesPairs = decides(ofCondition(join.condition()));
    if ((losesPairs || rightLoses)
        && (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.FULL)) {
      define(Rels.variables(join.right()), Effect.NULL);
    }
    if ((losesPairs || leftLoses)
        && (join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.FULL)) {
      define(Rels.variables(join.left()), Effect.NULL);
    }
    return losesPairs || leftLoses || rightLoses;
  }

  private Effect ofConditions(List<Term> conditions) {
    return conditions.stream().map(this::ofCondition).reduce(Effect.NONE, Effect::or);
  }

  /** Where rows are picked, a test that makes a NULL false does what the NULL would. */
  private Effect ofCondition(Term condition) {
    List<Term> parts = condition.arguments();
    if (Logic.is(condition, Expr.Form.AND) || Logic.is(condition, Expr.Form.OR)) {
      return ofConditions(parts);
    }
    return Logic.is(condition, Expr.Form.NOT) && isTrueOfNull(parts.getFirst())
        ? of(parts.getFirst().arguments())
        : of(condition);
  }

  private static boolean isTrueOfNull(Term test) {
    return Logic.is(test, Expr.Form.IS_NULL)
        || (Logic.is(test, Expr.Form.IS_DISTINCT_FROM)
            && test.arguments().getLast() instanceof Term.Literal other
            && other.value() != null);
  }

  /** Returns whether a value that picks rows may drop some. */
  private boolean decides(Effect condition) {
    showsMoreIf(condition == Effect.DIFFERS);
    return condition != Effect.NONE;
  }

  private void showsMoreIf(boolean condition) {
    showsMore |= condition;
  }

  private void assign(List<Assignment> values) {
    values.forEach(one -> effects.put(one.variable(), of(one.value())));
  }

  private void define(Collection<Variable> variables, Effect effect) {
    variables.forEach(variable -> effects.merge(variable, effect, Effect::or));
  }

  private Effect ofTerms(Rel node) {
    return of(Rels.terms(node));
  }

  private Effect of(List<Term> terms) {
    return terms.stream().map(this::of).reduce(Effect.NONE, Effect::or);
  }

  private Effect of(Term term) {
    return switch (term) {
      case Variable variable -> effects.getOrDefault(variable, Effect.NONE);
      case Term.Literal _ -> Effect.NONE;
      case Term.ModelAnswer _ -> of(term.arguments()).or(Effect.NULL);
      case Term.ModelError _ -> of(term.arguments()).or(Effect.DIFFERS);
      case Term.Let let -> {
        effects.put(let.variable(), of(let.value()));
        yield of(let.body());
      }
      case Term.Subquery subquery ->
          losesRows(subquery.query())
              ? of(subquery.value()).or(Effect.DIFFERS)
              : of(subquery.value());
      case Term.Call _, Term.Special _ -> ofFunction(term);
    };
  }

  private Effect ofFunction(Term term) {
    List<Term> parts = term.arguments();
    List<Effect> each = parts.stream().map(this::of).toList();
    Effect worst = each.stream().reduce(Effect.NONE, Effect::or);
    if (worst == Effect.NONE || (worst == Effect.NULL && treatsNullAsUnknown(term))) {
      return worst;
    }
    IntPredicate isData = i -> !isConstant(parts.get(i));
    if (Logic.is(term, Expr.Form.CASE)) {
      IntPredicate isResult = i -> i % 2 == 1 || i == parts.size() - 1;
      if (IntStream.range(0, parts.size()).allMatch(isResult.or(i -> each.get(i) == Effect.NONE))) {
        return worst;
      }
      showsMoreIf(IntStream.range(0, parts.size()).anyMatch(isResult.and(isData)));
    } else if (!joinsTexts(term)) {
      showsMoreIf(
          IntStream.range(0, parts.size()).anyMatch(isData.and(i -> each.get(i) == Effect.NONE)));
    }
    return Effect.DIFFERS;
  }

  private static boolean joinsTexts(Term term) {
    return term instanceof Term.Call call
        && (JOIN_TEXTS.contains(call.function())
            || (call.function().equals("format")
                && call.arguments().getFirst() instanceof Term.Literal));
  }

  private static boolean isConstant(Term term) {
    return Terms.variables(term).isEmpty() && !Terms.hasSubquery(term);
  }

  private static boolean treatsNullAsUnknown(Term term) {
    return term instanceof Term.Call call
        ? Functions.resolve(call.function(), Terms.types(call.arguments())).strict()
            || call.function().equals("= any")
        : Stream.of(
                Expr.Form.AND,
                Expr.Form.OR,
                Expr.Form.NOT,
                Expr.Form.IN,
                Expr.Form.CAST,
                Expr.Form.ASSIGN)
            .anyMatch(form -> Logic.is(term, form));
  }
}
