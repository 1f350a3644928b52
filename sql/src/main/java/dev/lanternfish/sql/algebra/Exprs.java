package dev.lanternfish.sql.algebra;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;

/** Turns Calcite expressions into ours, including the forms that Calcite's rules introduce. */
public final class Exprs {
  private static final Expr TRUE = new Expr.Constant(SqlType.BOOLEAN, true);
  private static final Expr FALSE = new Expr.Constant(SqlType.BOOLEAN, false);

  private Exprs() {}

  /** The expression must hold no model call, subquery, correlation or window function. */
  public static Expr fromRex(RexNode node) {
    if (node instanceof RexInputRef column) {
      return new Expr.ColumnRef(column.getIndex(), RelTypes.of(node));
    }
    Optional<Expr.Constant> constant = Rex.asConstant(node);
    if (constant.isPresent()) {
      return constant.get();
    }
    if (!(node instanceof RexCall call) || node instanceof RexSubQuery || node instanceof RexOver) {
      throw new IllegalArgumentException("not a scalar expression: " + node.getKind());
    }
    if (call.isA(SqlKind.SEARCH)) {
      return fromRex(RexUtil.expandSearch(Rex.BUILDER, null, call));
    }
    return fromCall(call, call.getOperands().stream().map(Exprs::fromRex).toList());
  }

  /** A call that is not a constant, over operands that are already converted. */
  public static Expr fromCall(RexCall call, List<Expr> arguments) {
    SqlType type = RelTypes.of(call);
    return switch (call.getOperator()) {
      case ScalarOperator.Builtin builtin -> new Expr.Call(builtin.getName(), arguments, type);
      case ScalarOperator.Special special -> new Expr.Special(special.form(), arguments, type);
      default -> fromStandard(call, arguments, type);
    };
  }

  private static Expr fromStandard(RexCall call, List<Expr> arguments, SqlType type) {
    if (Rex.COMPARISONS.containsValue(call.getOperator())) {
      return new Expr.Call(call.getOperator().getName(), arguments, type);
    }
    return switch (call.getKind()) {
      case AND -> new Expr.Special(Expr.Form.AND, arguments, type);
      case OR -> new Expr.Special(Expr.Form.OR, arguments, type);
      case CASE -> new Expr.Special(Expr.Form.CASE, arguments, type);
      case COALESCE -> new Expr.Special(Expr.Form.COALESCE, arguments, type);
      case NOT -> not(arguments.getFirst());
      case IS_NULL -> isNull(arguments);
      case IS_NOT_NULL -> not(isNull(arguments));
      case IS_DISTINCT_FROM -> distinct(arguments.get(0), arguments.get(1));
      case IS_NOT_DISTINCT_FROM -> not(distinct(arguments.get(0), arguments.get(1)));
      case IS_TRUE -> not(distinct(arguments.getFirst(), TRUE));
      case IS_NOT_TRUE -> distinct(arguments.getFirst(), TRUE);
      case IS_FALSE -> not(distinct(arguments.getFirst(), FALSE));
      case IS_NOT_FALSE -> distinct(arguments.getFirst(), FALSE);
      case CAST ->
          arguments.getFirst().type().equals(type)
              ? arguments.getFirst()
              : new Expr.Special(Expr.Form.CAST, arguments, type);
      default -> throw new IllegalArgumentException("not a scalar operator: " + call.getOperator());
    };
  }

  private static Expr not(Expr value) {
    return new Expr.Special(Expr.Form.NOT, List.of(value), SqlType.BOOLEAN);
  }

  private static Expr isNull(List<Expr> arguments) {
    return new Expr.Special(Expr.Form.IS_NULL, arguments, SqlType.BOOLEAN);
  }

  private static Expr distinct(Expr left, Expr right) {
    return new Expr.Special(Expr.Form.IS_DISTINCT_FROM, List.of(left, right), SqlType.BOOLEAN);
  }
}
