package dev.lanternfish.exec.stream;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.expr.ConstantFolder;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Inflation;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import io.trino.spi.block.Block;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A projection over a filter, either of which may be absent. They are evaluated as one. */
public record Transform(PlanNode input, @Nullable Expr filter, List<Expr> projections) {
  private static final int MANY_COLUMNS = 32;

  /** As much of the top of a plan as makes one transform, which may be nothing. */
  public static Transform of(PlanNode node) {
    PlanNode below = node instanceof Project project ? project.input() : node;
    List<Expr> projections =
        node instanceof Project project ? project.expressions() : columns(node.types());
    if (!(below instanceof Filter filter)) {
      return new Transform(below, null, projections);
    }
    // Left alone, the filter can still join a scan, and keep it from decoding columns.
    return mayInflate(projections)
        ? new Transform(filter, null, projections)
        : new Transform(filter.input(), filter.condition(), projections);
  }

  static List<Expr> columns(List<SqlType> types) {
    return IntStream.range(0, types.size())
        .<Expr>mapToObj(column -> new Expr.ColumnRef(column, types.get(column)))
        .toList();
  }

  /** Whether a page of ordinary size might not fit in memory once these expressions have run. */
  public boolean mayInflate() {
    return (filter != null && Inflation.isPossible(filter)) || mayInflate(projections);
  }

  private static boolean mayInflate(List<Expr> projections) {
    return projections.stream().filter(each -> !(each instanceof Expr.ColumnRef)).count()
            > MANY_COLUMNS
        || projections.stream().anyMatch(Inflation::isPossible);
  }

  boolean draws() {
    return (filter != null && Functions.draws(filter))
        || projections.stream().anyMatch(Functions::draws);
  }

  /** Whether an output is a column of the input, and the only use of it. */
  public boolean onlyPassesOn(int output) {
    return projections.get(output) instanceof Expr.ColumnRef column
        && (filter == null || !reads(filter, column.index()))
        && projections.stream().filter(each -> reads(each, column.index())).count() == 1;
  }

  /** An output that fails is NULL, as it was when the rows were sorted by it. */
  PendingFailure passOn(PendingFailure row, StatementContext statement) {
    Map<Integer, Block> known = new HashMap<>();
    for (int i = 0; i < projections.size(); i++) {
      Expr output = projections.get(i);
      if (isKnown(output, row) && !Functions.isVolatile(output) && !Inflation.isPossible(output)) {
        Expr orNull = new Expr.Special(Expr.Form.TRY, List.of(forRow(output, row)), output.type());
        Object value = ConstantFolder.evaluate(orNull, statement);
        known.put(i, Values.block(output.type(), Collections.singletonList(value)));
      }
    }
    return new PendingFailure(row.cause(), known);
  }

  private static boolean isKnown(Expr expr, PendingFailure row) {
    return expr instanceof Expr.ColumnRef column
        ? row.columns().containsKey(column.index())
        : expr.arguments().stream().allMatch(each -> isKnown(each, row));
  }

  private static Expr forRow(Expr expr, PendingFailure row) {
    return expr instanceof Expr.ColumnRef column
            && row.columns().get(column.index()) instanceof Block value
        ? new Expr.Constant(column.type(), Values.read(column.type(), value, 0))
        : expr.mapArguments(each -> forRow(each, row));
  }

  boolean reads(int column) {
    return (filter != null && reads(filter, column))
        || projections.stream().anyMatch(each -> reads(each, column));
  }

  private static boolean reads(Expr expr, int column) {
    return expr instanceof Expr.ColumnRef ref
        ? ref.index() == column
        : expr.arguments().stream().anyMatch(each -> reads(each, column));
  }

  public PageProcessor compile(StatementContext statement) {
    return new PageProcessor(filter, projections, statement);
  }
}
