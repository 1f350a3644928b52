package dev.lanternfish.planner.rewrite;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.ShownContent.Content;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  private static final Set<String> KEEP_TEXTS = Set.of("upper", "lower", "to_json", "to_jsonb");
  private static final Set<String> COMBINE_TOTALS = Set.of("+", "-", "/");
  private static final Pattern TOTALS =
      Pattern.compile("sum|avg|every|corr|(bool_|stddev|var|covar_|regr_|estimate_).*");

  private final ShownContent contents = new ShownContent();
  private final Map<Variable, Effect> effects = new HashMap<>();
  private final Map<SharedQuery, Boolean> shared = new HashMap<>();

  /** Whether, so far, a row or value that needs an answer may have a stand-in that does not. */
  private boolean hasStandIns;

  /** Whether some rows have been sorted by an answer. */
  private boolean reordered;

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
      case Rel.Scan _, Rel.LastRound _, Rel.Barrier _, Rel.Numbered _ -> loses;
      case Rel.Sort _ -> {
        boolean byAnswers = ofTerms(node) != Effect.NONE;
        reordered |= byAnswers;
        yield loses;
      }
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
      case Rel.Limit limit -> {
        showsMoreIf(
            followsAnswers(Rels.order(node))
                || (loses && hasStandIns && limit.count() != Limit.ALL));
        yield loses;
      }
      case Rel.Aggregate groups -> {
        assign(groups.keys());
        boolean regroups = of(groups.keyValues()) != Effect.NONE || loses;
        for (Rel.AggregateValue call : groups.calls()) {
          boolean steered =
              followsAnswers(call.orderBy())
                  && (call.orderBy().isEmpty()
                      ? !Sharing.ignoresOrder(call.function(), call.arguments())
                          && !TOTALS.matcher(call.function()).matches()
                      : !Lists.transform(call.orderBy(), Ordering::value)
                          .equals(call.arguments().stream().limit(1).toList()));
          overRows(
              call.variable(), call.function(), call.arguments(), call.filter(), regroups, steered);
        }
        yield regroups;
      }
      case Rel.Window window -> {
        Effect parts = of(window.partitionBy());
        boolean steered = followsAnswers(window.orderBy()) || parts == Effect.DIFFERS;
        boolean regroups = ofTerms(window) != Effect.NONE || loses;
        for (Rel.WindowValue call : window.calls()) {
          List<Term> offsets =
              Stream.of(call.frame().start(), call.frame().end())
                  .flatMap(bound -> Stream.ofNullable(bound.offset()))
                  .toList();
          overRows(
              call.variable(),
              call.function(),
              call.arguments(),
              call.filter(),
              regroups,
              steered || of(offsets) != Effect.NONE);
        }
        reordered |= steered || parts != Effect.NONE;
        yield loses;
      }
      case Rel.SetOperation set -> {
        for (Query branch : set.branches()) {
          assign(Assignment.zip(set.variables(), branch.outputs()));
        }
        boolean needsAnswers = ofTerms(set) != Effect.NONE || loses;
        hasStandIns |= needsAnswers;
        boolean isUnion = set.kind() == Rel.SetKind.UNION_ALL || set.kind() == Rel.SetKind.UNION;
        showsMoreIf(!isUnion && (loses || ofTerms(set) != Effect.NONE));
        yield loses;
      }
      case Rel.Rows _,
          Rel.Recursive _,
          Rel.FirstPassing _,
          Rel.Cutoff _,
          Rel.Calls _,
          Rel.OfTrials _ -> {
        showsMoreIf(ofTerms(node) != Effect.NONE || loses);
        yield loses;
      }
    };
  }

  /** Rows with no order of their own have that of an earlier sort. */
  private boolean followsAnswers(List<Ordering> order) {
    return order.isEmpty() ? reordered : of(Lists.transform(order, Ordering::value)) != Effect.NONE;
  }

  /**
   * Defines the result of an aggregate or a window function. One that picks among its rows is safe
   * only if each of them has passed the same test.
   *
   * @param regroups whether it may get other rows
   * @param steered whether answers decide which of them comes first
   */
  private void overRows(
      Variable result,
      String function,
      List<Term> arguments,
      @Nullable Term filter,
      boolean regroups,
      boolean steered) {
    List<Effect> each = arguments.stream().map(this::of).toList();
    Effect filtered = filter == null ? Effect.NONE : ofCondition(filter);
    Content content = function.contains("count") ? Content.NOTHING : contents.of(arguments);
    boolean picks = !TOTALS.matcher(function).matches();
    boolean differs =
        regroups || steered || each.stream().reduce(filtered, Effect::or) != Effect.NONE;
    if (content != Content.NOTHING) {
      showsMoreIf(steered || filtered == Effect.DIFFERS || (picks && differs && hasStandIns));
      showsMoreIf(picks && !function.endsWith("object_agg") && isSteered(arguments, each, true));
    }
    effects.put(result, differs ? Effect.DIFFERS : Effect.NONE);
    contents.define(
        result, picks && !differs ? content : Comparators.min(content, Content.DERIVED));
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
      Effect effect = ofConditions(parts);
      hasStandIns |= effect != Effect.NONE && Logic.is(condition, Expr.Form.OR);
      return effect;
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
    for (Assignment one : values) {
      define(List.of(one.variable()), of(one.value()));
      contents.define(one.variable(), contents.of(one.value()));
    }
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
        assign(List.of(new Assignment(let.variable(), let.value())));
        yield of(let.body());
      }
      case Term.Subquery subquery ->
          losesRows(subquery.query())
                  || (subquery.kind() == Term.Subquery.Kind.ARRAY
                      && followsAnswers(Rels.order(subquery.query())))
              ? of(subquery.value()).or(Effect.DIFFERS)
              : of(subquery.value());
      case Term.Call _, Term.Special _ -> ofFunction(term);
    };
  }

  private Effect ofFunction(Term term) {
    List<Term> parts = term.arguments();
    List<Effect> each = parts.stream().map(this::of).toList();
    Effect worst = each.stream().reduce(Effect.NONE, Effect::or);
    hasStandIns |= worst != Effect.NONE && hasAlternatives(term);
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
      boolean combines = isCallOf(COMBINE_TOTALS, term) || term.type().equals(SqlType.BOOLEAN);
      showsMoreIf(isSteered(parts, each, !combines));
      // A part that is cut from a text or a list may now be another.
      showsMoreIf(
          term instanceof Term.Call
              && !isCallOf(KEEP_TEXTS, term)
              && IntStream.range(0, parts.size())
                  .anyMatch(
                      i ->
                          each.get(i) == Effect.DIFFERS
                              && contents.of(parts.get(i)) == Content.ROW));
    }
    return Effect.DIFFERS;
  }

  /**
   * Whether one argument may decide how much of another is shown.
   *
   * @param mayChoose false if the function only combines totals
   */
  private boolean isSteered(List<Term> parts, List<Effect> each, boolean mayChoose) {
    return IntStream.range(0, parts.size())
        .anyMatch(
            i -> {
              Effect others =
                  IntStream.range(0, parts.size())
                      .filter(j -> j != i)
                      .mapToObj(each::get)
                      .reduce(Effect.NONE, Effect::or);
              return others != Effect.NONE
                  && switch (contents.of(parts.get(i))) {
                    case NOTHING -> false;
                    case DERIVED ->
                        mayChoose && (others == Effect.DIFFERS || each.get(i) != Effect.NULL);
                    case ROW -> true;
                  };
            });
  }

  /** Whether a term can have its value in some rows without one of its arguments. */
  private static boolean hasAlternatives(Term term) {
    return Stream.of(Expr.Form.AND, Expr.Form.OR, Expr.Form.CASE)
            .anyMatch(form -> Logic.is(term, form))
        || (Logic.is(term, Expr.Form.IN)
            && !term.arguments().stream().skip(1).allMatch(MissingAnswers::isConstant));
  }

  private static boolean isCallOf(Set<String> functions, Term term) {
    return term instanceof Term.Call call && functions.contains(call.function());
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
