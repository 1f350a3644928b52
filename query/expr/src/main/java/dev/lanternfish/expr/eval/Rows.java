package dev.lanternfish.expr.eval;

import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.expr.vector.Vector;
import io.trino.spi.block.Block;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a page that an expression is wanted for, and the results already computed for them.
 */
public final class Rows {
  private final IntFunction<Block> columns;
  private final @Nullable Selection selection;
  private final int size;
  private final Map<Node, Vector> computed = new IdentityHashMap<>();

  /** All the rows of a page. A column is fetched only when an expression reads it. */
  public Rows(IntFunction<Block> columns, int size) {
    this(columns, null, size);
  }

  private Rows(IntFunction<Block> columns, @Nullable Selection selection, int size) {
    this.columns = columns;
    this.selection = selection;
    this.size = size;
  }

  int size() {
    return size;
  }

  Block column(int index) {
    Block block = columns.apply(index);
    return selection == null ? block : Blocks.select(block, selection.rows(), size);
  }

  Rows narrow(Selection inner) {
    return inner.size() == size
        ? this
        : new Rows(columns, selection == null ? inner : selection.narrow(inner), inner.size());
  }

  Vector once(Node node) {
    Vector result = computed.get(node);
    if (result == null) {
      result = node.evaluate(this);
      computed.put(node, result);
    }
    return result;
  }
}
