package dev.lanternfish.operators.aggregate;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.operators.hash.Partitions;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.Spilling;
import dev.lanternfish.operators.stage.Stage;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.AggregateCall;
import io.trino.spi.Page;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows in a hash table. When memory is refused, a partial step puts out what it has and
 * starts again. Any other step keeps serving the groups it has, sends the rows of new ones to disk,
 * and aggregates those afterwards. The states of the groups it has go to disk too if they keep
 * growing.
 */
public final class Aggregation implements Stage {
  /** A partial step only saves traffic, which is not worth a table that outgrows the caches. */
  private static final int PARTIAL_GROUPS = 1 << 16;

  /**
   * A partial step that keeps more than this share of its rows passes rows on ungrouped for a
   * while, and then tries again.
   */
  private static final double USEFUL_SHARE = 0.6;

  private static final int PASSED_PER_HELD = 16;

  private final Aggregate node;
  private final List<SqlType> inputTypes;
  private final OperatorContext context;
  private final int depth;
  private @Nullable Groups groups;
  private @Nullable Partitions overflow;
  private long rowsHeld;
  private long rowsToPass;

  public Aggregation(Aggregate node, OperatorContext context) {
    this(node, context, 0);
  }

  private Aggregation(Aggregate node, OperatorContext context, int depth) {
    this.node = node;
    this.inputTypes = node.input().types();
    this.context = context;
    this.depth = depth;
  }

  /** The first half of a single step, if all its calls can be split. */
  public static Optional<Aggregate> partialStepOf(Aggregate node) {
    if (node.step() != Aggregate.Step.SINGLE
        || node.calls().stream().anyMatch(SortedCall::isNeededFor)) {
      return Optional.empty();
    }
    return Optional.of(
        new Aggregate(
            node.input(),
            Aggregate.Step.PARTIAL,
            node.keys(),
            node.calls().stream()
                .map(
                    call ->
                        new AggregateCall(
                            call.function(),
                            call.arguments(),
                            call.argumentTypes(),
                            false,
                            call.filter(),
                            List.of(),
                            call.type(),
                            requireNonNull(
                                Functions.aggregateStateType(
                                    call.function(), call.argumentTypes()))))
                .toList()));
  }

  @Override
  public Iterator<Page> add(Page page) {
    if (rowsToPass > 0) {
      rowsToPass -= page.getPositionCount();
      return new Groups(node, inputTypes, context).eachAlone(page);
    }
    rowsHeld += page.getPositionCount();
    Groups held = groups();
    Iterator<Page> work = overflow == null ? held.add(page) : held.addKnown(page, overflow::add);
    boolean full = !Spilling.mayGrow(context.memory(), held.bytes());
    if (node.step() == Aggregate.Step.PARTIAL) {
      if (!full && held.count() < PARTIAL_GROUPS) {
        return work;
      }
      rowsToPass = held.count() > rowsHeld * USEFUL_SHARE ? rowsHeld * PASSED_PER_HELD : 0;
      rowsHeld = 0;
      return Pages.then(work, this::drain);
    }
    if (!full || node.keys().isEmpty()) {
      return work;
    }
    if (overflow == null) {
      overflow = new Partitions(inputTypes, node.keys(), depth, context);
      held.mark();
      return work;
    }
    return Pages.after(
        Pages.then(work, held::spillGrowth), () -> context.memory().forceResize(held.bytes()));
  }

  @Override
  public Iterator<Page> finish() {
    Partitions spilled = overflow;
    return spilled == null
        ? drain()
        : Pages.then(
            drain(),
            () ->
                Pages.flatMap(
                    IntStream.range(0, Partitions.COUNT).iterator(),
                    partition ->
                        Pages.after(
                            new Aggregation(node, context, depth + 1).run(spilled.read(partition)),
                            spilled.file(partition)::close)));
  }

  private Groups groups() {
    if (groups == null) {
      groups = new Groups(node, inputTypes, context);
    }
    return groups;
  }

  private Iterator<Page> drain() {
    Iterator<Page> output = groups().output();
    groups = null;
    return Pages.after(output, () -> context.memory().forceResize(0));
  }
}
