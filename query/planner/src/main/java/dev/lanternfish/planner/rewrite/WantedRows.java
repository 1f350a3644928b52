package dev.lanternfish.planner.rewrite;

import com.google.common.collect.Streams;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The rows of a relation that are sure to satisfy a LIMIT above it: of those that meet the
 * conditions, the first {@code count} in the order. The branches of a union run side by side, so no
 * LIMIT can pace them. Each that holds calls gets a LIMIT of its own instead.
 *
 * @param distinct if there are any, rows that are equal in these terms count as one
 */
record WantedRows(long count, List<Ordering> order, List<Term> conditions, List<Term> distinct) {
  /** The same relation, less some rows of its unions that are not wanted. */
  Rel limitBranches(Rel rel) {
    if (rel instanceof Rel.SetOperation union && Rels.free(union).isEmpty()) {
      return new Rel.SetOperation(
          union.kind(),
          union.branches().stream().map(branch -> limited(union, branch)).toList(),
          union.variables());
    }
    return ofInput(rel).map(below -> Rels.mapInputs(rel, below::limitBranches)).orElse(rel);
  }

  /** Empty if no number of input rows is sure to be enough. */
  private Optional<WantedRows> ofInput(Rel node) {
    return switch (node) {
      case Rel.Compute compute -> inTermsOf(Terms.definitions(compute.assignments()));
      case Rel.Filter filter ->
          Optional.of(
              new WantedRows(
                  count,
                  order,
                  Stream.concat(Stream.of(filter.condition()), conditions.stream()).toList(),
                  distinct));
      case Rel.Aggregate groups when isDistinct(groups) && ignoresSpelling() ->
          new WantedRows(
                  count,
                  order,
                  conditions,
                  distinct.isEmpty() ? List.copyOf(Rels.defined(groups)) : distinct)
              .inTermsOf(Terms.definitions(groups.keys()));
      default -> Optional.empty();
    };
  }

  private static boolean isDistinct(Rel.Aggregate groups) {
    return groups.calls().isEmpty() && !groups.keys().isEmpty();
  }

  /** Of 5.0 and 5.00, a DISTINCT may keep either. */
  private boolean ignoresSpelling() {
    return terms()
        .filter(term -> !(term instanceof Variable))
        .flatMap(term -> Terms.variables(term).stream())
        .noneMatch(used -> used.type().hasSpellings());
  }

  /** Empty unless each term can be computed a second time, cheaply and to the same effect. */
  private Optional<WantedRows> inTermsOf(Map<Variable, Term> values) {
    UnaryOperator<Term> inline = term -> Terms.substitute(term, values);
    return Optional.of(
            new WantedRows(
                count,
                order.stream().map(key -> key.withValue(inline.apply(key.value()))).toList(),
                conditions.stream().map(inline).toList(),
                distinct.stream().map(inline).toList()))
        .filter(wanted -> wanted.terms().allMatch(WantedRows::canRepeat));
  }

  private static boolean canRepeat(Term term) {
    return Terms.canInline(term) && !Terms.isAnchored(term) && !Terms.hasSubquery(term);
  }

  private Stream<Term> terms() {
    return Streams.concat(
        order.stream().map(Ordering::value), conditions.stream(), distinct.stream());
  }

  private Query limited(Rel.SetOperation union, Query branch) {
    if (!holdsCalls(branch.rel())
        || Rels.hasAtMostOneRow(branch.rel())
        || terms().anyMatch(Terms::hasCalls)
        || !union.variables().containsAll(Terms.variables(terms().toList()))
        || !(distinct.isEmpty() || Set.copyOf(distinct).equals(Set.copyOf(union.variables())))) {
      return branch;
    }
    return inTermsOf(union.columnsOf(branch)).map(own -> own.firstOf(branch)).orElse(branch);
  }

  /** Any other calls can wait until after the union. */
  private static boolean holdsCalls(Rel rel) {
    return Rels.nodes(rel).stream()
        .anyMatch(
            node ->
                ((node instanceof Rel.Aggregate || node instanceof Rel.Window)
                        && Rels.hasCalls(node))
                    || (node instanceof Rel.Limit
                        && Rels.hasCalls(node)
                        && !Rels.free(node).isEmpty())
                    || Rels.subqueries(node).stream().anyMatch(Terms::hasCalls));
  }

  private Query firstOf(Query branch) {
    Rel rows = Rels.filter(branch.rel(), conditions);
    if (distinct.isEmpty()) {
      return new Query(PushDownLimits.first(rows, count, order), branch.outputs());
    }
    // LowerSetOperations has made each output a variable.
    Map<Variable, Variable> columns = new LinkedHashMap<>();
    Terms.variables(branch.outputs()).forEach(output -> columns.put(output, output.fresh()));
    Rel groups =
        new Rel.Aggregate(
            rows,
            Assignment.zip(List.copyOf(columns.values()), List.copyOf(columns.keySet())),
            List.of());
    return new Query(
        PushDownLimits.first(
            groups,
            count,
            order.stream()
                .map(key -> key.withValue(Terms.substitute(key.value(), columns)))
                .toList()),
        branch.outputs().stream().map(output -> Terms.substitute(output, columns)).toList());
  }
}
