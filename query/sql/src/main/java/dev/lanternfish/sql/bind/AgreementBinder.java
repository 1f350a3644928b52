package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Agreement;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Call;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The arguments that let a learned proxy answer for the model. */
final class AgreementBinder {

  /**
   * At 0.98, this halved the calls and the bill of the reference job, on made-up text. It is off,
   * since some answers then differ from the model's. Give it for large tables where that share of
   * differences will do. See journal/learned-proxy.md.
   */
  private static final String ALL_ROWS = "agreement";

  /**
   * Holds each label to a share of its own. It is off but for a filter, since it leaves the proxy
   * fewer rows. Give it where a rare label matters. Its gain was not measured, and it has no
   * journal entry.
   */
  private static final String EACH_LABEL = "label_agreement";

  private static final Set<ModelFunction> WITH_LABELS =
      Set.of(ModelFunction.CLASSIFY, ModelFunction.FILTER, ModelFunction.SENTIMENT);

  /** Without it, a filter for 1% of the rows could reject them all and still agree on 99%. */
  private static final double EACH_ANSWER_OF_A_FILTER = 0.9;

  private AgreementBinder() {}

  static boolean takes(@Nullable ModelFunction function, String argument) {
    return function != null
        && WITH_LABELS.contains(function)
        && Set.of(ALL_ROWS, EACH_LABEL).contains(argument);
  }

  /** Null if every row must have the model's own answer. */
  static @Nullable Agreement bind(Call call, ModelFunction function, Scope scope) {
    if (call.named().containsKey(EACH_LABEL) && !call.named().containsKey(ALL_ROWS)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, EACH_LABEL + " needs " + ALL_ROWS + " as well");
    }
    double allRows = share(call, ALL_ROWS, 1, scope);
    double byDefault = function == ModelFunction.FILTER ? EACH_ANSWER_OF_A_FILTER : 0;
    double eachLabel = share(call, EACH_LABEL, byDefault, scope);
    return allRows == 1 || eachLabel == 1 ? null : new Agreement(allRows, eachLabel);
  }

  static double share(Call call, String name, double absent, Scope scope) {
    Expression written = call.named().get(name);
    if (written == null) {
      return absent;
    }
    Typing typing = scope.typing();
    Object value =
        typing.constant(
            typing.cast(scope.bind(written), SqlType.DOUBLE, CastContext.ASSIGNMENT), name);
    if (value instanceof Double share && share > 0 && share <= 1) {
      return share;
    }
    if (typing.isDescribing()) {
      return absent;
    }
    throw new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, name + " must be above 0 and at most 1, such as 0.98");
  }
}
