package dev.lanternfish.planner.algebra;

import dev.lanternfish.expr.library.Repeatable;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Proves that a bound query's result stays right for as long as its sources stay the same. Whatever
 * is not listed here, such as a model call or a kind of node that is added later, fails the proof.
 */
public final class RepeatableQuery {
  private final Predicate<ScanSource> isFixed;
  private final Set<SharedQuery> seen = new HashSet<>();

  private RepeatableQuery(Predicate<ScanSource> isFixed) {
    this.isFixed = isFixed;
  }

  /**
   * @param isFixed whether a source has the same rows whenever it is read
   */
  public static boolean isProved(Query query, Predicate<ScanSource> isFixed) {
    var proof = new RepeatableQuery(isFixed);
    return proof.holds(query.rel()) && proof.holds(query.outputs());
  }

  private boolean holds(Rel rel) {
    return Rels.nodes(rel).stream().allMatch(node -> isListed(node) && holds(Rels.terms(node)));
  }

  private boolean isListed(Rel node) {
    return switch (node) {
      case Rel.Scan scan -> isFixed.test(scan.source());
      case Rel.Shared shared -> !seen.add(shared.query()) || holds(shared.query().rel());
      case Rel.Aggregate aggregate ->
          aggregate.calls().stream()
              .allMatch(call -> Repeatable.isCall(call.function(), call.arguments().size()));
      case Rel.Window window ->
          window.calls().stream()
              .allMatch(call -> Repeatable.isCall(call.function(), call.arguments().size()));
      case Rel.Generate generate ->
          generate.functions().stream()
              .allMatch(call -> Repeatable.isCall(call.function(), call.arguments().size()));
      case Rel.Barrier _,
          Rel.Compute _,
          Rel.Expand _,
          Rel.Filter _,
          Rel.Join _,
          Rel.LastRound _,
          Rel.Limit _,
          Rel.Recursive _,
          Rel.Rows _,
          Rel.SetOperation _,
          Rel.Sort _ ->
          true;
      default -> false;
    };
  }

  private boolean holds(List<Term> terms) {
    for (Term term : terms) {
      if (!isListed(term) || !holds(term.arguments())) {
        return false;
      }
    }
    return true;
  }

  private boolean isListed(Term term) {
    return switch (term) {
      case Term.Call call -> Repeatable.isCall(call.function(), call.arguments().size());
      case Term.Special cast when Repeatable.casts(cast.form()) -> {
        Term value = cast.arguments().getFirst();
        yield Repeatable.isCast(
            value.type(), cast.type(), value instanceof Term.Literal known ? known.value() : null);
      }
      case Term.Subquery subquery -> holds(subquery.query()) && holds(List.of(subquery.value()));
      case Variable _, Term.Literal _, Term.Special _, Term.Let _ -> true;
      default -> false;
    };
  }
}
