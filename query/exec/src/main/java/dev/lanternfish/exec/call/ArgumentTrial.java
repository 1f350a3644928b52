package dev.lanternfish.exec.call;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.exec.stream.RowSlices;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.Inflation;
import dev.lanternfish.plan.ModelCall;
import io.trino.spi.Page;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds how many rows' arguments fit in memory together, where those can be far larger than the
 * rows. It computes them for that purpose alone, so that no row starts before its size is known.
 */
final class ArgumentTrial {
  private final RowSlices slices = new RowSlices(CallOperator.PAGE_ROWS);
  private final @Nullable PageProcessor processor;

  ArgumentTrial(ModelCall node, StatementContext statement) {
    List<Expr> parts =
        node.asks().stream()
            .flatMap(ask -> ask.arguments().stream())
            .flatMap(ArgumentTrial::growingParts)
            .toList();
    processor = parts.isEmpty() ? null : new PageProcessor(null, parts, statement);
  }

  private static Stream<Expr> growingParts(Expr part) {
    if (part instanceof Expr.Constant || !Inflation.isPossible(part)) {
      return Stream.empty();
    }
    return Functions.isVolatile(part)
        ? part.arguments().stream().flatMap(ArgumentTrial::growingParts)
        : Stream.of(new Expr.Special(Expr.Form.TRY, List.of(part), part.type()));
  }

  /** How many of these wide rows, from the first on. At least one. */
  int fittingRows(Page wide) {
    if (processor == null || wide.getPositionCount() == 1) {
      return wide.getPositionCount();
    }
    try {
      return slices.first(wide, processor::process, true).rows();
    } catch (SqlException _) {
      // The row may never need that argument. If it does, it fails then.
      return 1;
    }
  }
}
