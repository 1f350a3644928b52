package dev.lanternfish.operators.accumulator;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.JsonValues;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.expr.vector.Vector;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** string_agg and the JSON aggregates, which all join pieces of text. */
final class TextFold implements Fold {
  private interface Piece {
    @Nullable String of(List<Vector> arguments, int row);
  }

  private final Piece piece;
  private final Piece separator;
  private final UnaryOperator<String> wrap;
  private @Nullable StringBuilder text;

  private TextFold(Piece piece, Piece separator, UnaryOperator<String> wrap) {
    this.piece = piece;
    this.separator = separator;
    this.wrap = wrap;
  }

  static TextFold create(String function, ZoneId zone) {
    if (function.equals("string_agg")) {
      return new TextFold(
          (arguments, row) -> (String) arguments.get(0).get(row),
          (arguments, row) -> (String) arguments.get(1).get(row),
          UnaryOperator.identity());
    }
    UnaryOperator<String> finish =
        function.startsWith("jsonb") ? JsonText::normalize : UnaryOperator.identity();
    Piece value =
        (arguments, row) ->
            JsonValues.toJson(arguments.getLast().get(row), arguments.getLast().type(), zone);
    if (!function.contains("object")) {
      // PostgreSQL starts a line for each row or array.
      Piece comma =
          (arguments, row) ->
              (function.equals("json_agg_rows") || arguments.getFirst().type().kind() == Kind.ARRAY)
                      && arguments.getFirst().get(row) != null
                  ? ", \n "
                  : ", ";
      return new TextFold(value, comma, joined -> finish.apply("[" + joined + "]"));
    }
    Piece member =
        (arguments, row) ->
            JsonValues.toKey(
                    function, arguments.getFirst().get(row), arguments.getFirst().type(), zone)
                + " : "
                + value.of(arguments, row);
    return new TextFold(member, (_, _) -> ", ", joined -> finish.apply("{ " + joined + " }"));
  }

  @Override
  public long add(List<Vector> arguments, int row) {
    String next = piece.of(arguments, row);
    if (next == null) {
      return 0;
    }
    String added =
        text == null ? next : Objects.requireNonNullElse(separator.of(arguments, row), "") + next;
    text = (text == null ? new StringBuilder() : text).append(added);
    Texts.checkLength(text.length());
    return 4L * added.length();
  }

  @Override
  public @Nullable Object result() {
    return text == null ? null : wrap.apply(text.toString());
  }
}
