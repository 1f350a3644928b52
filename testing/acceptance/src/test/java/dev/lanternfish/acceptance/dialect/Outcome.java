package dev.lanternfish.acceptance.dialect;

import java.math.BigDecimal;
import java.math.MathContext;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** What a client sees of a statement. Two outcomes are the same if all but the message is. */
record Outcome(String state, List<String> columns, List<String> rows, String message) {
  private static final String SUCCESS = "00000";

  /** Sums of floats depend on their order, which SQL leaves open. */
  private static final MathContext FLOAT_DIGITS = new MathContext(12);

  /** Which of the equal values 1.0 and 1.00 stands for a group is also left open. */
  enum Scales {
    COMPARED,
    IGNORED
  }

  static Outcome of(Connection connection, String sql, Scales scales) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.setQueryTimeout(60);
      return statement.execute(sql)
          ? read(statement.getResultSet(), isOrdered(sql), scales)
          : new Outcome(SUCCESS, List.of(), List.of(statement.getUpdateCount() + " rows"), "");
    } catch (SQLException e) {
      return new Outcome(e.getSQLState(), List.of(), List.of(), e.getMessage());
    }
  }

  boolean failed() {
    return !state.equals(SUCCESS);
  }

  boolean isSameAs(Outcome other) {
    return state.equals(other.state) && columns.equals(other.columns) && rows.equals(other.rows);
  }

  /** The part that tells it from the other, briefly. */
  String describeAgainst(Outcome other) {
    if (failed()) {
      return state + " " + message.lines().findFirst().orElse("");
    }
    if (!columns.equals(other.columns)) {
      return columns.toString();
    }
    List<String> extra = new ArrayList<>(rows);
    other.rows.forEach(extra::remove);
    return rows.size()
        + " rows, with "
        + (extra.isEmpty() ? rows : extra).stream().limit(4).toList();
  }

  private static Outcome read(ResultSet result, boolean ordered, Scales scales)
      throws SQLException {
    ResultSetMetaData metadata = result.getMetaData();
    List<String> columns = new ArrayList<>();
    for (int i = 1; i <= metadata.getColumnCount(); i++) {
      columns.add(metadata.getColumnLabel(i) + " " + metadata.getColumnTypeName(i));
    }
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int i = 1; i <= columns.size(); i++) {
        row.add(normalized(result.getString(i), columns.get(i - 1), scales));
      }
      rows.add(row.toString());
    }
    return new Outcome(SUCCESS, columns, ordered ? rows : rows.stream().sorted().toList(), "");
  }

  private static String normalized(String value, String column, Scales scales) {
    if (value == null) {
      return "<null>";
    }

    if (column.endsWith(" float8") && !value.matches("NaN|-?Infinity")) {
      return new BigDecimal(value).round(FLOAT_DIGITS).stripTrailingZeros().toString();
    }
    return column.endsWith(" numeric") && scales == Scales.IGNORED
        ? new BigDecimal(value).stripTrailingZeros().toPlainString()
        : value;
  }

  /** Whether there is an ORDER BY outside all parentheses. */
  private static boolean isOrdered(String sql) {
    int depth = 0;
    for (int i = 0; i < sql.length(); i++) {
      depth += sql.charAt(i) == '(' ? 1 : sql.charAt(i) == ')' ? -1 : 0;
      if (depth == 0 && sql.startsWith("ORDER BY", i)) {
        return true;
      }
    }
    return false;
  }
}
