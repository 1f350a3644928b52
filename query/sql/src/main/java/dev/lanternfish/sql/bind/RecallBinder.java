package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Recall;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.syntax.Expression;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The arguments that let a join on {@code ai_filter} ask only about the likeliest pairs. */
final class RecallBinder {
  /**
   * At 0.95, this left two fifths of the calls on a bank's support questions. It is off, since some
   * matches are then missed. Give it for large joins where that will do. See
   * journal/recall-joins.md.
   */
  static final String SHARE = "recall";

  static final String EMBEDDING = "embedding_model";

  private RecallBinder() {}

  static boolean takes(@Nullable ModelFunction function, String argument) {
    return function == ModelFunction.FILTER && Set.of(SHARE, EMBEDDING).contains(argument);
  }

  /** The answer, with the recall that its call names, if any. */
  static Term.ModelAnswer bind(Expression.Call call, Term.ModelAnswer answer, Scope scope) {
    if (!call.named().containsKey(SHARE)) {
      if (call.named().containsKey(EMBEDDING)) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, EMBEDDING + " needs " + SHARE + " as well");
      }
      return answer;
    }
    if (answer.agreement() != null || !answer.model().reuseAnswers()) {
      throw SqlException.unsupported("recall with agreement, or with a temperature above 0,");
    }
    return answer.withRecall(
        new Recall(AgreementBinder.share(call, SHARE, 1, scope), embedding(call, scope)));
  }

  private static @Nullable Model embedding(Expression.Call call, Scope scope) {
    BinderCatalog catalog = scope.environment().catalog();
    Model.Kind kind = Model.Kind.EMBEDDING;
    Expression written = call.named().get(EMBEDDING);
    if (written == null) {
      return catalog.hasDefaultModel(kind) ? catalog.model(null, kind) : null;
    }
    String name = scope.typing().constantText(scope.bind(written), EMBEDDING);
    Model model = name == null ? null : catalog.model(name, kind);
    if (model != null && model.kind() != kind) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a model of kind 'embedding'".formatted(name));
    }
    return model;
  }
}
