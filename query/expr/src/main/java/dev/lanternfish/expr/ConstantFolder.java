package dev.lanternfish.expr;

import com.google.common.base.Ascii;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.eval.Compiler;
import dev.lanternfish.expr.eval.Rows;
import dev.lanternfish.expr.library.Comparison;
import dev.lanternfish.expr.library.FileFunctions;
import dev.lanternfish.expr.library.Functions;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes the parts of an expression that are the same for every row of a statement. */
public final class ConstantFolder {
  private static final int MAX_QUOTED = 200;
  private static final int MAX_LISTED = 1_000_000;

  private final StatementContext context;
  private final boolean raises;

  private ConstantFolder(StatementContext context, boolean raises) {
    this.context = context;
    this.raises = raises;
  }

  /** A part that fails is left as it is, to fail only if a row needs it. */
  public static Expr fold(Expr expr, StatementContext context) {
    return new ConstantFolder(context, false).visit(expr);
  }

  /**
   * A part that fails raises its error now, as in PostgreSQL, unless a constant condition rules it
   * out.
   */
  public static Expr foldOrFail(Expr expr, StatementContext context) {
    return new ConstantFolder(context, true).visit(expr);
  }

  /** The value of an expression that reads no column. */
  public static @Nullable Object evaluate(Expr expr, StatementContext context) {
    return expr instanceof Expr.Constant constant
        ? constant.value()
        : new Compiler(context).compile(expr).evaluate(new Rows(new Page(1)::getBlock, 1)).get(0);
  }

  private Expr visit(Expr expr) {
    CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
    return switch (expr) {
      case Expr.ColumnRef _, Expr.Constant _ -> expr;
      case Expr.Special special when special.form() == Expr.Form.AND -> logic(special, false);
      case Expr.Special special when special.form() == Expr.Form.OR -> logic(special, true);
      case Expr.Special special when special.form() == Expr.Form.CASE -> branches(special);
      case Expr.Special special when special.form() == Expr.Form.COALESCE -> coalesce(special);
      default -> compute(Unpadding.apply(expr).mapArguments(this::visit));
    };
  }

  private Expr compute(Expr expr) {
    if (!expr.arguments().stream().allMatch(Expr.Constant.class::isInstance)
        || Functions.isVolatile(expr)
        // A plan must show that it reads a file.
        || FileFunctions.attachesFile(expr)) {
      return expr instanceof Expr.Call call ? simplify(call) : expr;
    }
    try {
      return new Expr.Constant(expr.type(), evaluate(expr, context));
    } catch (SqlException e) {
      if (!raises) {
        return expr;
      }
      // Errors leave out values, which may be a table's text. A literal is the statement's own.
      if (expr instanceof Expr.Special
          && expr.arguments().getFirst() instanceof Expr.Constant literal
          && literal.type().kind() == Kind.UNKNOWN) {
        throw new SqlException(
            e.state(),
            e.getMessage()
                + ": \""
                + Ascii.truncate(String.valueOf(literal.value()), MAX_QUOTED, "...")
                + "\"",
            e);
      }
      throw e;
    }
  }

  private Expr simplify(Expr.Call call) {
    if (call.arguments().stream().anyMatch(argument -> is(argument, null))
        && Functions.resolve(call.function(), Functions.types(call.arguments())).strict()) {
      return new Expr.Constant(call.type(), null);
    }
    boolean any = call.function().equals("= any");
    if ((any || call.function().equals("<> all"))
        && call.arguments().getLast() instanceof Expr.Constant array
        && array.value() instanceof List<?> elements
        && !elements.isEmpty()
        && elements.size() <= MAX_LISTED) {
      // As IN, it is searched rather than scanned, and a scan can skip files by it.
      Expr value = call.arguments().getFirst();
      SqlType type = array.type().elementType().unbounded();
      List<Expr> operands =
          new ArrayList<>(
              List.of(
                  value.type().equals(type)
                      ? value
                      : new Expr.Special(Expr.Form.CAST, List.of(value), type)));
      elements.forEach(each -> operands.add(new Expr.Constant(type, each)));
      Expr in = visit(new Expr.Special(Expr.Form.IN, List.copyOf(operands), call.type()));
      return any ? in : new Expr.Special(Expr.Form.NOT, List.of(in), call.type());
    }
    return Comparison.isOperator(call.function()) ? CastUnwrapping.apply(call) : call;
  }

  private Expr logic(Expr.Special special, boolean deciding) {
    List<Expr> kept = new ArrayList<>();
    for (Expr argument : special.arguments()) {
      Expr operand = visit(argument);
      if (is(operand, deciding)) {
        return operand;
      }
      if (!is(operand, !deciding)) {
        kept.add(operand);
      }
    }
    return kept.isEmpty() ? new Expr.Constant(SqlType.BOOLEAN, !deciding) : rebuild(special, kept);
  }

  private Expr branches(Expr.Special special) {
    List<Expr> operands = special.arguments();
    List<Expr> kept = new ArrayList<>();
    Expr otherwise = operands.getLast();
    for (int i = 0; i + 1 < operands.size(); i += 2) {
      Expr condition = visit(operands.get(i));
      if (is(condition, true)) {
        otherwise = operands.get(i + 1);
        break;
      }
      if (!(condition instanceof Expr.Constant)) {
        kept.addAll(List.of(condition, visit(operands.get(i + 1))));
      }
    }
    kept.add(visit(otherwise));
    return rebuild(special, kept);
  }

  private Expr coalesce(Expr.Special special) {
    List<Expr> kept = new ArrayList<>();
    for (Expr argument : special.arguments()) {
      Expr operand = visit(argument);
      if (!is(operand, null)) {
        kept.add(operand);
        if (operand instanceof Expr.Constant) {
          break;
        }
      }
    }
    return kept.isEmpty() ? new Expr.Constant(special.type(), null) : rebuild(special, kept);
  }

  private Expr rebuild(Expr.Special special, List<Expr> operands) {
    if (operands.size() == 1 && operands.getFirst().type().equals(special.type())) {
      return operands.getFirst();
    }
    return compute(new Expr.Special(special.form(), List.copyOf(operands), special.type()));
  }

  private static boolean is(Expr expr, @Nullable Object value) {
    return expr instanceof Expr.Constant constant && Objects.equals(constant.value(), value);
  }
}
