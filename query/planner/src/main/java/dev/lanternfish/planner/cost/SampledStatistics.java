package dev.lanternfish.planner.cost;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import io.trino.spi.Page;
import io.trino.spi.connector.SourcePage;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs conditions and expressions on a sample of a table. That sees what statistics cannot: skew,
 * conditions that go together, and texts that repeat. It takes up to a few seconds.
 */
public record SampledStatistics(StatisticsSource source, StatementContext context) {
  private static final int MOST_EXAMPLES = 4000;
  private static final long MOST_EXAMPLE_BYTES = 8 << 20;

  /**
   * Values are computed for so many rows at a time, since they may be far longer than their inputs.
   */
  private static final int SLICE_ROWS = 16;

  /** The values whose hashes are lowest, once mixed. */
  private static final class Examples {
    private record Example(List<?> values, long bytes) {}

    private final NavigableMap<Integer, Example> kept = new TreeMap<>();
    private int highest = Integer.MAX_VALUE;
    private long keptBytes;

    void offer(List<?> values, int hash, long bytes) {
      int rank = Hashing.murmur3_32_fixed().hashInt(hash).asInt();
      if (rank < highest && kept.putIfAbsent(rank, new Example(values, bytes)) == null) {
        keptBytes += bytes;
      }
      while (kept.size() > MOST_EXAMPLES || keptBytes > MOST_EXAMPLE_BYTES) {
        highest = kept.lastKey();
        keptBytes -= kept.pollLastEntry().getValue().bytes;
      }
    }

    List<List<?>> values() {
      return kept.values().stream().<List<?>>map(Example::values).toList();
    }
  }

  /**
   * The sampled rows that passed.
   *
   * @param weight how many of the table's rows each stands for
   * @param values a hash of each one's values
   * @param examples some of the different values, drawn evenly
   */
  public record Tally(
      double weight, Multiset<Integer> values, double bytesPerRow, List<List<?>> examples) {
    double shareNotIn(Tally other) {
      return (double) values.stream().filter(value -> !other.values.contains(value)).count()
          / Math.max(1, values.size());
    }

    /** The pairs of equal values, with a table that was sampled whole. */
    double pairsWith(Tally all) {
      return weight * values.stream().mapToLong(all.values::count).sum();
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
   * Empty unless the relation only filters, extends, expands or sorts a scan, and the terms need no
   * model.
   */
  public Optional<Tally> tally(Rel rel, Term condition, List<Term> values) {
    Multiset<Integer> hashes = HashMultiset.create();
    long[] bytes = {0};
    Examples examples = new Examples();
    try {
      double weight =
          sample(
              rel,
              condition,
              values,
              page -> {
                for (List<?> row : Values.rows(Terms.types(values), page)) {
                  if (row.stream().allMatch(Objects::nonNull)) {
                    int hash = row.hashCode();
                    long size = row.stream().mapToLong(value -> value.toString().length()).sum();
                    hashes.add(hash);
                    bytes[0] += size;
                    examples.offer(row, hash, size);
                  }
                }
              });
      return Double.isNaN(weight)
          ? Optional.empty()
          : Optional.of(
              new Tally(
                  weight,
                  hashes,
                  (double) bytes[0] / Math.max(1, hashes.size()),
                  examples.values()));
    } catch (SqlException e) {
      // The statement itself may never reach the row that failed.
      return Optional.empty();
    }
  }

  /** Hands over the values of the rows that pass. It returns as {@link StatisticsSource#sample}. */
  private double sample(Rel rel, Term condition, List<Term> values, Consumer<Page> output) {
    List<Term> terms = Stream.concat(Stream.of(condition), values.stream()).toList();
    if (terms.stream().anyMatch(Terms::isVolatile)) {
      return Double.NaN;
    }
    List<Variable> needed = List.copyOf(Terms.variables(terms));
    return switch (rel) {
      case Rel.Sort sort -> sample(sort.input(), condition, values, output);
      case Rel.Barrier barrier when terms.stream().allMatch(Terms::cannotFail) ->
          sample(barrier.input(), condition, values, output);
      case Rel.Filter filter ->
          sample(filter.input(), Logic.and(List.of(filter.condition(), condition)), values, output);
      case Rel.Compute compute when Rels.terms(compute).stream().allMatch(Terms::canInline) -> {
        Map<Variable, Term> definitions = Terms.definitions(compute.assignments());
        yield sample(
            compute.input(),
            Terms.substitute(condition, definitions),
            values.stream().map(value -> Terms.substitute(value, definitions)).toList(),
            output);
      }
      case Rel.Generate generate when generate.functions().size() == 1 -> {
        var expansion = new SampleExpansion(generate, needed, context);
        Consumer<SourcePage> onward = select(expansion.outputs(), condition, values, output);
        double weight =
            sample(
                generate.input(),
                Logic.TRUE,
                expansion.inputs(),
                page -> expansion.expand(page, rows -> onward.accept(SourcePage.create(rows))));
        yield weight * expansion.weight();
      }
      case Rel.Scan scan when scan.variables().containsAll(needed) ->
          source.sample(
              Rels.toScan(scan, needed, condition), select(needed, condition, values, output));
      default -> Double.NaN;
    };
  }

  private Consumer<SourcePage> select(
      List<Variable> columns, Term condition, List<Term> values, Consumer<Page> output) {
    List<Variable> inputs = List.copyOf(Terms.variables(values));
    var filter =
        new PageProcessor(
            Terms.toExpr(condition, columns),
            inputs.stream().map(input -> Terms.toExpr(input, columns)).toList(),
            context);
    var compute =
        new PageProcessor(
            null, values.stream().map(value -> Terms.toExpr(value, inputs)).toList(), context);
    return page -> slices(filter.process(page)).forEach(few -> output.accept(compute.process(few)));
  }

  private static List<Page> slices(Page page) {
    int rows = page.getPositionCount();
    return IntStream.iterate(0, start -> start < rows, start -> start + SLICE_ROWS)
        .mapToObj(start -> page.getRegion(start, Math.min(SLICE_ROWS, rows - start)))
        .toList();
  }
}
