package dev.lanternfish.operators.join;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.ConstantFolder;
import dev.lanternfish.expr.eval.Compiler;
import dev.lanternfish.expr.eval.Node;
import dev.lanternfish.expr.vector.LongVector;
import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.plan.JoinKind;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.lang.ref.WeakReference;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Joins pages of left rows with tables. It belongs to one driver. */
final class Prober {
  private final JoinSpec spec;
  private final RightSide right;
  private final @Nullable Node residual;

  /** What the right rows of the last table have met so far, where they own a similarity join. */
  private NearPairs.@Nullable Best best;

  private WeakReference<JoinTable> bestOf = new WeakReference<>(null);

  Prober(JoinSpec spec, RightSide right, StatementContext statement) {
    this.spec = spec;
    this.right = right;
    Expr condition =
        spec.nearness() instanceof Nearness nearness ? nearness.others() : spec.node().residual();
    this.residual =
        condition == null
            ? null
            : new Compiler(statement).compile(ConstantFolder.fold(condition, statement));
  }

  /**
   * @param outcomes one for each left row, carried from table to table when the right rows come in
   *     several
   * @param last whether no more tables follow, so that the left rows' outcomes are final
   */
  Iterator<Page> probe(JoinTable table, Page left, byte[] outcomes, boolean last) {
    Iterator<Page> pairs = new Matches(spec, table, residual, left, outcomes, best(table, left));
    return last ? Pages.then(pairs, () -> Pages.of(loneRows(left, outcomes))) : pairs;
  }

  private NearPairs.@Nullable Best best(JoinTable table, Page left) {
    Nearness nearness = spec.nearness();
    if (nearness != null && (nearness.leftOwns() || !bestOf.refersTo(table))) {
      best =
          new NearPairs.Best(
              nearness, nearness.leftOwns() ? left.getPositionCount() : table.size());
      bestOf = new WeakReference<>(table);
    }
    return best;
  }

  /** The left rows that the join puts out without a right row. */
  private Page loneRows(Page left, byte[] outcomes) {
    return switch (spec.kind()) {
      case INNER, RIGHT, RIGHT_SEMI, RIGHT_ANTI -> Pages.PAUSE;
      case SEMI -> select(left, outcomes, true);
      case ANTI -> select(left, outcomes, false);
      case LEFT, FULL, SINGLE -> {
        Page unmatched = select(left, outcomes, false);
        yield Pages.sideBySide(
            unmatched, Pages.nulls(spec.rightTypes(), unmatched.getPositionCount()));
      }
      case MARK, IN_MARK -> left.appendColumn(marks(left, outcomes));
    };
  }

  private static Page select(Page left, byte[] outcomes, boolean found) {
    boolean[] flags = new boolean[outcomes.length];
    for (int row = 0; row < flags.length; row++) {
      flags[row] = outcomes[row] == Matches.FOUND;
    }
    return Pages.select(left, Selection.where(flags, flags.length, found));
  }

  private Block marks(Page left, byte[] outcomes) {
    Block key =
        spec.kind() == JoinKind.IN_MARK && !right.isEmpty()
            ? left.getBlock(spec.leftKeys().getFirst())
            : null;
    long[] values = new long[outcomes.length];
    boolean[] nulls = new boolean[outcomes.length];
    for (int row = 0; row < values.length; row++) {
      if (outcomes[row] == Matches.FOUND) {
        values[row] = 1;
      } else {
        nulls[row] =
            outcomes[row] == Matches.UNKNOWN
                || (key != null && (right.hasNullKey() || key.isNull(row)));
      }
    }
    return new LongVector(SqlType.BOOLEAN, values.length, values, nulls).toBlock();
  }
}
