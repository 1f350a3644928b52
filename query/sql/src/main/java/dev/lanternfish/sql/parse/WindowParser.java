package dev.lanternfish.sql.parse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.Window.BoundKind;
import dev.lanternfish.plan.Window.Exclusion;
import dev.lanternfish.plan.Window.Unit;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.WindowSpecification;
import dev.lanternfish.sql.syntax.WindowSpecification.Bound;
import dev.lanternfish.sql.syntax.WindowSpecification.Frame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Window specifications and their frames. */
final class WindowParser {
  private static final Set<String> UNITS = Keywords.words("rows range groups");

  private final Tokens tokens;
  private final ExpressionParser expressions;

  WindowParser(Tokens tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  WindowSpecification over() {
    return tokens.at("(")
        ? specification()
        : new WindowSpecification(tokens.name(), true, List.of(), List.of(), null);
  }

  /** What follows WINDOW. */
  Map<String, WindowSpecification> definitions() {
    Map<String, WindowSpecification> windows = new LinkedHashMap<>();
    do {
      String name = tokens.name();
      tokens.expect("as");
      if (windows.put(name, specification()) != null) {
        throw error("window \"" + name + "\" is already defined");
      }
    } while (tokens.accept(","));
    return windows;
  }

  private WindowSpecification specification() {
    tokens.expect("(");
    boolean hasBase = tokens.atName() && !tokens.at("partition") && !tokens.peek().isIn(UNITS);
    WindowSpecification window =
        new WindowSpecification(
            hasBase ? tokens.name() : null,
            false,
            tokens.accept("partition", "by") ? expressions.expressions() : List.of(),
            expressions.optionalOrderBy(),
            tokens.peek().isIn(UNITS) ? frame() : null);
    tokens.expect(")");
    return window;
  }

  private Frame frame() {
    Unit unit = Unit.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
    boolean between = tokens.accept("between");
    Bound start = bound();
    Bound end = new Bound(BoundKind.CURRENT_ROW, null);
    if (between) {
      tokens.expect("and");
      end = bound();
    }
    if (start.kind() == BoundKind.UNBOUNDED_FOLLOWING) {
      throw error("frame start cannot be UNBOUNDED FOLLOWING");
    }
    if (end.kind() == BoundKind.UNBOUNDED_PRECEDING) {
      throw error("frame end cannot be UNBOUNDED PRECEDING");
    }
    if (start.kind().compareTo(end.kind()) > 0) {
      throw error("frame cannot end before it starts");
    }
    return new Frame(
        unit, start, end, tokens.accept("exclude") ? exclusion() : Exclusion.NO_OTHERS);
  }

  private Bound bound() {
    if (tokens.accept("unbounded", "preceding")) {
      return new Bound(BoundKind.UNBOUNDED_PRECEDING, null);
    }
    if (tokens.accept("unbounded", "following")) {
      return new Bound(BoundKind.UNBOUNDED_FOLLOWING, null);
    }
    if (tokens.accept("current", "row")) {
      return new Bound(BoundKind.CURRENT_ROW, null);
    }
    Expression offset = expressions.expression();
    if (tokens.accept("preceding")) {
      return new Bound(BoundKind.PRECEDING, offset);
    }
    tokens.expect("following");
    return new Bound(BoundKind.FOLLOWING, offset);
  }

  private Exclusion exclusion() {
    if (tokens.accept("current", "row")) {
      return Exclusion.CURRENT_ROW;
    }
    if (tokens.accept("group")) {
      return Exclusion.GROUP;
    }
    if (tokens.accept("ties")) {
      return Exclusion.TIES;
    }
    tokens.expect("no", "others");
    return Exclusion.NO_OTHERS;
  }

  private static SqlException error(String message) {
    return new SqlException(SqlState.WINDOWING_ERROR, message);
  }
}
