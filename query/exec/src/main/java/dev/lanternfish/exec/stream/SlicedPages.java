package dev.lanternfish.exec.stream;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.expr.library.Functions;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** Evaluates expressions that can make far more bytes than they read, a few rows at a time. */
final class SlicedPages implements Function<Page, Iterator<Page>> {
  private final RowSlices slices = new RowSlices(1);

  /** Adds each row's random values, so that a slice that starts again finds the same ones. */
  private final PageProcessor drawing;

  private final PageProcessor processor;
  private final boolean repeatable;

  SlicedPages(Transform transform, StatementContext statement) {
    List<Expr> columns = new ArrayList<>(Transform.columns(transform.input().types()));
    var drawn =
        new Transform(
            transform.input(),
            transform.filter() instanceof Expr filter ? drawnInto(columns, filter) : null,
            transform.projections().stream().map(each -> drawnInto(columns, each)).toList());
    repeatable = !drawn.draws();
    drawing =
        new PageProcessor(
            null, repeatable ? columns : Transform.columns(transform.input().types()), statement);
    processor = (repeatable ? drawn : transform).compile(statement);
  }

  private static Expr drawnInto(List<Expr> columns, Expr expression) {
    if (!expression.arguments().isEmpty() || !Functions.isVolatile(expression)) {
      return expression.mapArguments(argument -> drawnInto(columns, argument));
    }
    columns.add(expression);
    return new Expr.ColumnRef(columns.size() - 1, expression.type());
  }

  @Override
  public Iterator<Page> apply(Page input) {
    Page page = drawing.process(input);
    return new Iterator<>() {
      private int position;

      @Override
      public boolean hasNext() {
        return position < page.getPositionCount();
      }

      @Override
      public Page next() {
        Page rest = page.getRegion(position, page.getPositionCount() - position);
        RowSlices.Part part = slices.first(rest, processor::process, repeatable);
        position += part.rows();
        return part.output();
      }
    };
  }
}
