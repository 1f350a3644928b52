package dev.lanternfish.expr;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.eval.Compiler;
import dev.lanternfish.expr.eval.Node;
import dev.lanternfish.expr.eval.Rows;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.vector.Selection;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A filter and projections over pages. One thread uses it at a time. */
public final class PageProcessor {
  private final List<Node> conjuncts = new ArrayList<>();
  private final List<Node> projections;
  private final Page empty;

  public PageProcessor(@Nullable Expr filter, List<Expr> projections, StatementContext context) {
    Compiler compiler = new Compiler(context);
    if (filter != null) {
      addConjuncts(ConstantFolder.fold(filter, context), compiler);
    }
    this.projections =
        projections.stream()
            .map(projection -> compiler.compile(ConstantFolder.fold(projection, context)))
            .toList();
    this.empty = Values.page(Functions.types(projections), List.of());
  }

  /**
   * The projections of the rows that pass, which may be none. Its blocks may be views of the
   * input's.
   */
  public Page process(Page page) {
    return process(SourcePage.create(page));
  }

  /**
   * As {@link #process(Page)}, but a column is loaded only once a row that is still in the running
   * needs it.
   */
  public Page process(SourcePage page) {
    if (page.getPositionCount() == 0) {
      return empty;
    }
    Rows rows = new Rows(page::getBlock, page.getPositionCount());
    for (Node conjunct : conjuncts) {
      Selection kept = conjunct.filter(rows);
      if (kept.size() == 0) {
        return empty;
      }
      if (kept.size() < page.getPositionCount()) {
        page.selectPositions(kept.rows(), 0, kept.size());
        rows = new Rows(page::getBlock, kept.size());
      }
    }
    Block[] blocks = new Block[projections.size()];
    for (int i = 0; i < blocks.length; i++) {
      blocks[i] = projections.get(i).evaluate(rows).toBlock();
    }
    return new Page(page.getPositionCount(), blocks);
  }

  private void addConjuncts(Expr filter, Compiler compiler) {
    if (filter instanceof Expr.Special and && and.form() == Expr.Form.AND) {
      and.arguments().forEach(conjunct -> addConjuncts(conjunct, compiler));
    } else {
      conjuncts.add(compiler.compile(filter));
    }
  }
}
