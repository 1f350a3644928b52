package dev.lanternfish.planner.explain;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.library.FileFunctions;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.SortKey;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Prints expressions over a row with these column names, much as SQL would. */
record ExprText(List<String> names, ZoneId zone, int maxConstantLength) {
  /** Their constants would tell how many rows a view hides. */
  private static final Set<String> HIDE_CONSTANTS =
      Set.of("sample_rate", "sample_takes", "sample_listed", "expect_rows");

  /** Between a location's name and a path they take its URL, which a view's reader may not see. */
  private static final Set<String> HIDE_URL = Set.of(FileFunctions.READ, FileFunctions.FILE_SOURCE);

  ExprText(List<String> names, ZoneId zone) {
    this(names, zone, 60);
  }

  String of(Expr expr) {
    List<Expr> arguments = expr.arguments();
    return switch (expr) {
      case Expr.ColumnRef column -> names.get(column.index());
      case Expr.Constant constant -> constant(constant);
      case Expr.Call call when HIDE_CONSTANTS.contains(call.function()) ->
          call.function()
              + "("
              + list(arguments.stream().filter(each -> !(each instanceof Expr.Constant)).toList())
              + ")";
      case Expr.Call call when HIDE_URL.contains(call.function()) ->
          call.function() + "(" + list(List.of(arguments.getFirst(), arguments.getLast())) + ")";
      case Expr.Call call when Character.isLetter(call.function().charAt(0)) ->
          call.function() + "(" + list(arguments) + ")";
      case Expr.Call call ->
          arguments.size() == 1
              ? call.function() + operand(arguments.getFirst())
              : infix(arguments, call.function());
      case Expr.Special special ->
          switch (special.form()) {
            case AND, OR ->
                arguments.stream()
                    .map(
                        argument ->
                            argument instanceof Expr.Call ? of(argument) : operand(argument))
                    .collect(joining(" " + special.form() + " "));
            case IS_DISTINCT_FROM -> infix(arguments, "IS DISTINCT FROM");
            case NOT -> "NOT " + operand(arguments.getFirst());
            case IS_NULL -> operand(arguments.getFirst()) + " IS NULL";
            case CASE -> cases(arguments);
            case COALESCE ->
                arguments.size() == 2
                        && arguments.getLast() instanceof Expr.Constant(_, Boolean value)
                        && !value
                    ? operand(arguments.getFirst()) + " IS TRUE"
                    : "coalesce(" + list(arguments) + ")";
            case IN ->
                operand(arguments.getFirst())
                    + " IN ("
                    + list(arguments.subList(1, arguments.size()))
                    + ")";
            case CAST, ASSIGN -> operand(arguments.getFirst()) + "::" + special.type();
            case ARRAY -> "ARRAY[" + list(arguments) + "]";
            case TRY -> "try(" + list(arguments) + ")";
          };
    };
  }

  String list(List<Expr> expressions) {
    return expressions.stream().map(this::of).collect(joining(", "));
  }

  String columns(List<Integer> columns) {
    return columns.stream().map(names::get).collect(joining(", "));
  }

  String order(List<SortKey> keys) {
    return keys.stream()
        .map(
            key ->
                names.get(key.column())
                    + (key.descending() ? " DESC" : "")
                    + (key.nullsFirst() == key.descending()
                        ? ""
                        : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
        .collect(joining(", "));
  }

  ExprText followedBy(List<String> more) {
    return new ExprText(
        Stream.concat(names.stream(), more.stream()).toList(), zone, maxConstantLength);
  }

  private String infix(List<Expr> operands, String operator) {
    return operands.stream().map(this::operand).collect(joining(" " + operator + " "));
  }

  private String operand(Expr expr) {
    boolean plain =
        expr.arguments().isEmpty()
            || (expr instanceof Expr.Call call && Character.isLetter(call.function().charAt(0)))
            || (expr instanceof Expr.Special special && special.form() == Expr.Form.CAST);
    return plain ? of(expr) : "(" + of(expr) + ")";
  }

  private String cases(List<Expr> arguments) {
    StringBuilder text = new StringBuilder("CASE");
    for (int i = 0; i + 1 < arguments.size(); i += 2) {
      text.append(" WHEN ")
          .append(of(arguments.get(i)))
          .append(" THEN ")
          .append(of(arguments.get(i + 1)));
    }
    return text.append(" ELSE ").append(of(arguments.getLast())).append(" END").toString();
  }

  private String constant(Expr.Constant constant) {
    Object value = constant.value();
    if (value == null || value instanceof Boolean) {
      return value == null ? "NULL" : value.toString();
    }
    String text =
        Ascii.truncate(TextFormat.format(constant.type(), value, zone), maxConstantLength, "...");
    return Category.of(constant.type()) == Category.NUMBER
        ? text
        : "'" + text.replace("'", "''").replace('\n', ' ') + "'";
  }
}
