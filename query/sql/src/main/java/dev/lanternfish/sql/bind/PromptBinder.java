package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.PromptArgument;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Call;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The named arguments that shape a model function's question. */
final class PromptBinder {
  private static final SqlType TEXTS = SqlType.arrayOf(SqlType.TEXT);

  private PromptBinder() {}

  static boolean takes(@Nullable ModelFunction function, String name) {
    return function != null
        && Arrays.stream(PromptArgument.values())
            .anyMatch(argument -> argument.sqlName().equals(name) && argument.appliesTo(function));
  }

  /** Adds the call's named arguments to the others, and refuses a constant question that is bad. */
  static List<Term> complete(Call call, ModelFunction function, List<Term> others, Scope scope) {
    Typing typing = scope.typing();
    List<Term> arguments = new ArrayList<>(others);
    for (PromptArgument argument : PromptArgument.values()) {
      Expression written = call.named().get(argument.sqlName());
      Term value = written == null ? null : convert(argument, scope.bind(written), typing);
      if (value != null && !isNull(value, typing)) {
        if (argument == PromptArgument.EXAMPLES && !scope.environment().stored()) {
          refuseUntypedList(written, value, typing);
        }
        arguments.add(Terms.text(argument.sqlName()));
        arguments.add(value);
      }
    }
    List<Term> question = arguments.subList(1, arguments.size());
    if (question.stream().allMatch(term -> isKnown(term, typing) && !isNull(term, typing))) {
      function.question(question.stream().map(term -> value(term, typing)).toList());
    }
    return arguments;
  }

  private static Term convert(PromptArgument argument, Term value, Typing typing) {
    SqlType type =
        switch (argument) {
          case INSTRUCTIONS, SCHEMA, ON_OVERFLOW -> SqlType.TEXT;
          case EXAMPLES -> value.type().kind() == Kind.ARRAY ? TEXTS : SqlType.TEXT;
          case DESCRIPTIONS -> TEXTS;
          case MAX_TOKENS -> SqlType.BIGINT;
        };
    return typing.cast(value, type, CastContext.ASSIGNMENT);
  }

  /** Drivers such as psycopg send a list as a text in braces, which would pass for one example. */
  private static void refuseUntypedList(@Nullable Expression written, Term value, Typing typing) {
    if ((written instanceof Expression.Parameter || written instanceof Expression.UntypedLiteral)
        && isKnown(value, typing)
        && value(value, typing) instanceof String text
        && isArrayLiteral(text)) {
      throw new SqlException(
          SqlState.INDETERMINATE_DATATYPE,
          "examples could be a list or one text: cast it to text[] or to text");
    }
  }

  private static boolean isArrayLiteral(String text) {
    try {
      TextFormat.parse(TEXTS, text, ZoneOffset.UTC);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private static boolean isKnown(Term term, Typing typing) {
    return !typing.isDescribing() && Typing.isConstant(term);
  }

  private static boolean isNull(Term term, Typing typing) {
    return isKnown(term, typing) && value(term, typing) == null;
  }

  private static @Nullable Object value(Term term, Typing typing) {
    return typing.constant(term, "an argument");
  }
}
