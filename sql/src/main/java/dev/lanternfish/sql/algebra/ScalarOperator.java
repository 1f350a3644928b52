package dev.lanternfish.sql.algebra;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.type.SqlType;
import java.nio.charset.StandardCharsets;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperatorBinding;

/** A function of ours that Calcite knows only by name, and so never rewrites. */
public abstract sealed class ScalarOperator extends SqlFunction {
  private ScalarOperator(String name) {
    super(
        name, SqlKind.OTHER_FUNCTION, null, null, null, SqlFunctionCategory.USER_DEFINED_FUNCTION);
  }

  /** Calcite infers a call's type again when a rule replaces its operands. */
  abstract SqlType resultType();

  @Override
  public RelDataType inferReturnType(SqlOperatorBinding binding) {
    return RelTypes.toRel(resultType(), !(this instanceof Constant));
  }

  /** A function or operator of the evaluator: an {@link Expr.Call}. */
  public static final class Builtin extends ScalarOperator {
    private final SqlType resultType;
    private final boolean deterministic;

    public Builtin(String name, SqlType resultType, boolean deterministic) {
      super(name);
      this.resultType = resultType;
      this.deterministic = deterministic;
    }

    @Override
    SqlType resultType() {
      return resultType;
    }

    @Override
    public boolean isDeterministic() {
      return deterministic;
    }
  }

  /** An {@link Expr.Special} that has no operator in Calcite with the same meaning. */
  public static final class Special extends ScalarOperator {
    private final Expr.Form form;
    private final SqlType resultType;

    public Special(Expr.Form form, SqlType resultType) {
      super(form + " " + resultType);
      this.form = form;
      this.resultType = resultType;
    }

    public Expr.Form form() {
      return form;
    }

    @Override
    SqlType resultType() {
      return resultType;
    }
  }

  /** A non-null constant of an opaque type, as a call with no operands. */
  public static final class Constant extends ScalarOperator {
    private final Expr.Constant constant;

    Constant(Expr.Constant constant) {
      // Calcite compares operators by name, so the name holds the exact value.
      super(new String(Json.write(constant), StandardCharsets.UTF_8));
      this.constant = constant;
    }

    public Expr.Constant constant() {
      return constant;
    }

    @Override
    SqlType resultType() {
      return constant.type();
    }
  }

  /**
   * A model call, whose operands have the function's parameter types. The binder copies a call
   * where SQL reads a value twice, as in BETWEEN, so equal calls must be shared.
   */
  public static final class ModelCall extends ScalarOperator {
    private final ModelFunction function;
    private final Model model;

    public ModelCall(ModelFunction function, Model model) {
      super(function.sqlName() + "@" + model.name());
      this.function = function;
      this.model = model;
    }

    public ModelFunction function() {
      return function;
    }

    public Model model() {
      return model;
    }

    @Override
    SqlType resultType() {
      return function.resultType();
    }
  }

  /** {@code ai_error}. Its one operand is a {@link ModelCall}. */
  public static final class ModelError extends ScalarOperator {
    public ModelError() {
      super("ai_error");
    }

    @Override
    SqlType resultType() {
      return SqlType.TEXT;
    }
  }
}
