package dev.lanternfish.sql.algebra;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.jspecify.annotations.Nullable;

/** Builds Calcite expressions from ours, with no simplification. */
public final class Rex {
  public static final RexBuilder BUILDER = new RexBuilder(RelTypes.FACTORY);

  static final Map<String, SqlOperator> COMPARISONS =
      Map.of(
          "=", SqlStdOperatorTable.EQUALS,
          "<>", SqlStdOperatorTable.NOT_EQUALS,
          "<", SqlStdOperatorTable.LESS_THAN,
          "<=", SqlStdOperatorTable.LESS_THAN_OR_EQUAL,
          ">", SqlStdOperatorTable.GREATER_THAN,
          ">=", SqlStdOperatorTable.GREATER_THAN_OR_EQUAL);

  private Rex() {}

  public static RexNode constant(SqlType type, @Nullable Object value) {
    if (value == null) {
      return BUILDER.makeNullLiteral(RelTypes.toRel(type));
    }
    RelDataType relType = RelTypes.toRel(type, false);
    return switch (type.kind()) {
      case BOOLEAN -> BUILDER.makeLiteral((Boolean) value);
      case SMALLINT, INTEGER, BIGINT ->
          BUILDER.makeExactLiteral(BigDecimal.valueOf((Long) value), relType);
      default ->
          BUILDER.makeCall(
              relType, new ScalarOperator.Constant(new Expr.Constant(type, value)), List.of());
    };
  }

  /** The value of a literal or an opaque constant. */
  public static Optional<Expr.Constant> asConstant(RexNode node) {
    if (node instanceof RexLiteral literal) {
      SqlType type = RelTypes.of(node);
      Object value =
          type.kind() == Kind.BOOLEAN
              ? literal.getValueAs(Boolean.class)
              : literal.getValueAs(Long.class);
      return Optional.of(new Expr.Constant(type, value));
    }
    return node instanceof RexCall call
            && call.getOperator() instanceof ScalarOperator.Constant operator
        ? Optional.of(operator.constant())
        : Optional.empty();
  }

  /** A built-in whose operands already have the types of one of its signatures. */
  public static RexNode call(
      String function, List<RexNode> operands, SqlType type, boolean deterministic) {
    SqlOperator comparison = COMPARISONS.get(function);
    if (comparison != null
        && RelTypes.of(operands.get(0)).oid() == RelTypes.of(operands.get(1)).oid()) {
      return BUILDER.makeCall(comparison, operands);
    }
    return call(new ScalarOperator.Builtin(function, type, deterministic), operands);
  }

  public static RexNode call(ScalarOperator operator, List<RexNode> operands) {
    return BUILDER.makeCall(RelTypes.toRel(operator.resultType()), operator, operands);
  }

  public static RexNode special(Expr.Form form, List<RexNode> operands, SqlType type) {
    return switch (form) {
      case AND -> connect(SqlStdOperatorTable.AND, operands);
      case OR -> connect(SqlStdOperatorTable.OR, operands);
      case NOT -> BUILDER.makeCall(SqlStdOperatorTable.NOT, operands);
      case IS_NULL -> BUILDER.makeCall(SqlStdOperatorTable.IS_NULL, operands);
      case IS_DISTINCT_FROM -> BUILDER.makeCall(SqlStdOperatorTable.IS_DISTINCT_FROM, operands);
      case CASE -> BUILDER.makeCall(RelTypes.toRel(type), SqlStdOperatorTable.CASE, operands);
      case COALESCE, IN, CAST, ASSIGN, ARRAY ->
          call(new ScalarOperator.Special(form, type), operands);
    };
  }

  /** Calcite requires that AND and OR be flat. */
  private static RexNode connect(SqlOperator operator, List<RexNode> operands) {
    return switch (operands.size()) {
      case 0 -> BUILDER.makeLiteral(operator == SqlStdOperatorTable.AND);
      case 1 -> operands.getFirst();
      default -> BUILDER.makeCall(operator, RexUtil.flatten(operands, operator));
    };
  }
}
