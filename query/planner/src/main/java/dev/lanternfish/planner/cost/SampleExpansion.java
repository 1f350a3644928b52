package dev.lanternfish.planner.cost;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Terms;
import io.trino.spi.Page;
import io.trino.spi.block.RunLengthEncodedBlock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one set-returning function on sampled rows, until it has made enough. */
final class SampleExpansion {
  private static final int MOST_ROWS = 200_000;
  private static final long MOST_BYTES = 64 << 20;
  private static final int PAGE_ROWS = 256;

  private final Rel.Generate node;
  private final List<Term> arguments;
  private final List<Variable> generated;
  private final List<Variable> carried;
  private final BiFunction<List<Vector>, Integer, Iterator<? extends List<?>>> function;
  private long offered;
  private long expanded;
  private long rows;
  private long bytes;
  private boolean cutShort;

  /**
   * @param needed the variables that are read of its rows
   */
  SampleExpansion(Rel.Generate node, Collection<Variable> needed, StatementContext context) {
    this.node = node;
    Rel.Generator generator = node.functions().getFirst();
    arguments = generator.arguments();
    generated =
        Stream.concat(generator.variables().stream(), Stream.ofNullable(node.ordinal())).toList();
    carried = needed.stream().filter(variable -> !generated.contains(variable)).toList();
    function = Functions.rows(generator.function(), Terms.types(arguments), context);
  }

  /** The columns of the pages that it takes. */
  List<Term> inputs() {
    return Stream.concat(arguments.stream(), carried.stream()).toList();
  }

  /** The columns of the pages that it gives. */
  List<Variable> outputs() {
    return Stream.concat(generated.stream(), carried.stream()).toList();
  }

  /** How many sampled rows each expanded one stands for. NaN if a single one gave too much. */
  double weight() {
    return cutShort ? Double.NaN : Math.max(1.0, offered) / Math.max(1, expanded);
  }

  void expand(Page page, Consumer<Page> output) {
    offered += page.getPositionCount();
    List<Vector> values =
        IntStream.range(0, arguments.size())
            .mapToObj(i -> Vector.of(arguments.get(i).type(), page.getBlock(i)))
            .toList();
    for (int row = 0; row < page.getPositionCount() && isWithin(1); row++) {
      Iterator<? extends List<?>> set = function.apply(values, row);
      long before = rows;
      while (set.hasNext() && isWithin(2)) {
        output.accept(besideRow(next(set, rows - before), page, row));
      }
      if (rows == before && node.outer()) {
        output.accept(besideRow(List.of(Collections.nCopies(generated.size(), null)), page, row));
      }
      cutShort |= set.hasNext();
      expanded++;
    }
  }

  private boolean isWithin(int budgets) {
    return rows < (long) budgets * MOST_ROWS && bytes < budgets * MOST_BYTES;
  }

  private List<List<@Nullable Object>> next(Iterator<? extends List<?>> set, long earlier) {
    List<List<@Nullable Object>> some = new ArrayList<>();
    while (set.hasNext() && some.size() < PAGE_ROWS) {
      List<@Nullable Object> values = new ArrayList<>(set.next());
      some.add(values);
      if (node.ordinal() != null) {
        values.add(earlier + some.size());
      }
    }
    return some;
  }

  private Page besideRow(List<List<@Nullable Object>> made, Page input, int row) {
    Page page = Values.page(generated.stream().map(Variable::type).toList(), made);
    for (int column = arguments.size(); column < input.getChannelCount(); column++) {
      page =
          page.appendColumn(
              RunLengthEncodedBlock.create(input.getBlock(column).getRegion(row, 1), made.size()));
    }
    rows += made.size();
    bytes += page.getSizeInBytes();
    CancellationCheck.spend(page.getSizeInBytes());
    return page;
  }
}
