package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Set;

/**
 * Proves that no row's values can raise an error in a relation. Whatever is not listed here counts
 * as able to fail. So does a constant that folding has left, since it fails in just the rows that
 * reach it.
 */
final class SafeRows {
  private static final Set<String> LIKE = Set.of("~~", "!~~", "~~*", "!~~*");
  private static final Set<String> ON_TEXTS =
      Set.of("char_length", "btrim", "ltrim", "rtrim", "strpos");
  private static final Set<String> ON_ANY_TYPE =
      Set.of("nullif", "greatest", "least", "cardinality", "@>", "<@", "&&");
  private static final Set<String> AGGREGATES =
      Set.of("count", "min", "max", "any_value", "bool_and", "bool_or");
  private static final Set<String> RANKS = Set.of("row_number", "rank", "dense_rank");
  private static final Set<SqlType> INTEGERS =
      Set.of(SqlType.SMALLINT, SqlType.INTEGER, SqlType.BIGINT);

  private SafeRows() {}

  static boolean cannotFail(Rel rel) {
    return SharedQueries.nodes(rel).stream()
        .allMatch(node -> isSafe(node) && Rels.terms(node).stream().allMatch(SafeRows::cannotFail));
  }

  static boolean cannotFail(Term term) {
    return FarDates.isSafeComparison(term)
        || (isSafe(term) && term.arguments().stream().allMatch(SafeRows::cannotFail));
  }

  private static boolean isSafe(Rel node) {
    return switch (node) {
      case Rel.Scan scan -> holdsOnlySqlValues(scan.source());
      case Rel.Join join -> join.kind() != JoinKind.SINGLE || Rels.hasAtMostOneRow(join.right());
      case Rel.Aggregate groups ->
          groups.calls().stream().allMatch(call -> isSafe(call.function(), call.arguments()));
      case Rel.Window window -> window.calls().stream().allMatch(SafeRows::isSafe);
      case Rel.Generate lists ->
          lists.functions().stream().allMatch(list -> list.function().equals("unnest"));
      case Rel.Rows _,
          Rel.Filter _,
          Rel.Compute _,
          Rel.Sort _,
          Rel.Limit _,
          Rel.Expand _,
          Rel.SetOperation _,
          Rel.Shared _,
          Rel.Recursive _,
          Rel.LastRound _,
          Rel.Numbered _,
          Rel.Barrier _ ->
          true;
      default -> false;
    };
  }

  /**
   * What others wrote may be unreadable, as text that is not UTF-8 is. Another database sends only
   * the rows that it is asked for, which {@link SealViews} looks at.
   */
  private static boolean holdsOnlySqlValues(ScanSource source) {
    return switch (source) {
      case ScanSource.Table table -> table.schemaHash() == null && table.outside() == null;
      case ScanSource.Files _ -> false;
      case ScanSource.Coordinator _, ScanSource.Remote _ -> true;
    };
  }

  private static boolean isSafe(Rel.WindowValue call) {
    return call.frame().start().offset() == null
        && call.frame().end().offset() == null
        && (RANKS.contains(call.function()) || isSafe(call.function(), call.arguments()));
  }

  private static boolean isSafe(String aggregate, List<Term> arguments) {
    return AGGREGATES.contains(aggregate)
        || ((aggregate.equals("sum") || aggregate.equals("avg"))
            && INTEGERS.contains(arguments.getFirst().type()));
  }

  private static boolean isSafe(Term term) {
    if (Terms.isSafeOperation(term)) {
      return true;
    }
    if (term instanceof Term.Call(String function, List<Term> arguments, _)) {
      return ON_ANY_TYPE.contains(function)
          || (ON_TEXTS.contains(function)
              && arguments.stream().allMatch(text -> Equality.isText(text.type())))
          || (LIKE.contains(function) && isWholePattern(arguments.getLast()));
    }
    return Logic.is(term, Expr.Form.ARRAY)
        || (Logic.is(term, Expr.Form.CAST)
            && isSafeCast(term.arguments().getFirst().type(), term.type()));
  }

  private static boolean isWholePattern(Term pattern) {
    return pattern instanceof Term.Literal(_, String text) && !text.endsWith("\\");
  }

  private static boolean isSafeCast(SqlType from, SqlType to) {
    return from.unbounded().equals(to) || (Equality.isText(from) && Equality.isText(to));
  }
}
