package dev.lanternfish.planner.cost;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Runs conditions and expressions on a sample of a table. That sees what statistics cannot: skew,
 * conditions that go together, and texts that repeat. It takes up to a few seconds.
 */
public record Sampler(StatisticsSource source, StatementContext context) {
  /**
   * The sampled rows that passed.
   *
   * @param weight how many of the table's rows each stands for
   * @param values a hash of each one's values
   */
  public record Tally(double weight, Multiset<Integer> values, double bytesPerRow) {
    double shareNotIn(Tally other) {
      return (double) values.stream().filter(value -> !other.values.contains(value)).count()
          / Math.max(1, values.size());
    }

    /** A sample that found nothing may just have missed it. */
    public double rows() {
      return values.isEmpty() ? (weight - 1) / 2 : values.size() * weight;
    }

    /**
     * The different values in a share of the rows. Beyond the sample, new ones are taken to go on
     * coming as fast as at its end, which errs high.
     */
    public double distinct(double share) {
      double samples = share * weight;
      return values.isEmpty()
          ? rows() * share
          : values.entrySet().stream()
              .mapToInt(Multiset.Entry::getCount)
              .mapToDouble(
                  count -> count == 1 ? samples : 1 - Math.pow(Math.max(0, 1 - samples), count))
              .sum();
    }
  }

  /**
   * Empty unless the relation only filters, extends or sorts a scan, and the terms need no model.
   */
  public Optional<Tally> tally(Rel rel, Term condition, List<Term> values) {
    return switch (rel) {
      case Rel.Sort sort -> tally(sort.input(), condition, values);
      case Rel.Barrier barrier
          when Terms.cannotFail(condition) && values.stream().allMatch(Terms::cannotFail) ->
          tally(barrier.input(), condition, values);
      case Rel.Filter filter ->
          tally(filter.input(), Logic.and(List.of(filter.condition(), condition)), values);
      case Rel.Compute compute when Rels.terms(compute).stream().allMatch(Terms::canInline) -> {
        Map<Variable, Term> definitions = Terms.definitions(compute.assignments());
        yield tally(
            compute.input(),
            Terms.substitute(condition, definitions),
            values.stream().map(value -> Terms.substitute(value, definitions)).toList());
      }
      case Rel.Scan scan when !(scan.source() instanceof ScanSource.Coordinator) ->
          ofScan(scan, condition, values);
      default -> Optional.empty();
    };
  }

  private Optional<Tally> ofScan(Rel.Scan scan, Term condition, List<Term> values) {
    List<Term> terms = Stream.concat(Stream.of(condition), values.stream()).toList();
    List<Variable> columns = List.copyOf(Terms.variables(terms));
    if (!scan.variables().containsAll(columns) || terms.stream().anyMatch(Terms::isVolatile)) {
      return Optional.empty();
    }
    Multiset<Integer> hashes = HashMultiset.create();
    long[] bytes = {0};
    try {
      PageProcessor processor =
          new PageProcessor(
              Terms.toExpr(condition, columns),
              values.stream().map(value -> Terms.toExpr(value, columns)).toList(),
              context);
      double weight =
          source.sample(
              Rels.toScan(scan, columns, condition),
              page -> {
                for (List<?> row : Values.rows(Terms.types(values), processor.process(page))) {
                  if (row.stream().allMatch(Objects::nonNull)) {
                    hashes.add(row.hashCode());
                    bytes[0] += row.stream().mapToLong(value -> value.toString().length()).sum();
                  }
                }
              });
      return Double.isNaN(weight)
          ? Optional.empty()
          : Optional.of(new Tally(weight, hashes, (double) bytes[0] / Math.max(1, hashes.size())));
    } catch (SqlException e) {
      // The statement itself may never reach the row that failed.
      return Optional.empty();
    }
  }
}
