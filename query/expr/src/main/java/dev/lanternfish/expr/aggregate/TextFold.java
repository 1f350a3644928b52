package dev.lanternfish.expr.aggregate;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.expr.format.JsonValues;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.expr.vector.Vector;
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

  static TextFold ofStrings() {
    return new TextFold(
        (arguments, row) -> (String) arguments.get(0).get(row),
        (arguments, row) -> (String) arguments.get(1).get(row),
        UnaryOperator.identity());
  }

  /** A JSON array. PostgreSQL starts a line for each element that is a row or an array. */
  static TextFold ofElements(AggregateFunction.Use use, boolean lineEach) {
    return new TextFold(
        value(use),
        (arguments, row) -> lineEach && arguments.getFirst().get(row) != null ? ", \n " : ", ",
        joined -> finish(use, "[" + joined + "]"));
  }

  static TextFold ofMembers(AggregateFunction.Use use) {
    Piece value = value(use);
    Piece member =
        (arguments, row) ->
            JsonValues.toKey(
                    use.result().toString(), arguments.getFirst().get(row), use.input(), use.zone())
                + " : "
                + value.of(arguments, row);
    return new TextFold(member, (_, _) -> ", ", joined -> finish(use, "{ " + joined + " }"));
  }

  private static Piece value(AggregateFunction.Use use) {
    return (arguments, row) ->
        JsonValues.toJson(arguments.getLast().get(row), arguments.getLast().type(), use.zone());
  }

  private static String finish(AggregateFunction.Use use, String json) {
    return use.result().kind() == Kind.JSONB ? JsonText.normalize(json) : json;
  }

  @Override
  public long add(List<Vector> arguments, int row) {
    String next = piece.of(arguments, row);
    if (next == null) {
      return 0;
    }
    String added =
        text == null ? next : Objects.requireNonNullElse(separator.of(arguments, row), "") + next;
    text = Texts.append(text == null ? new StringBuilder() : text, added);
    return 4L * added.length();
  }

  @Override
  public @Nullable Object result() {
    return text == null ? null : wrap.apply(text.toString());
  }
}
