package dev.lanternfish.cli.demo;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A JDBC connection without the ceremony.
 *
 * @param notices takes those of each {@link #run} or {@link #rows} that succeeds
 */
public record Sql(Connection connection, Consumer<String> notices) implements AutoCloseable {
  public Sql(Connection connection) {
    this(connection, _ -> {});
  }

  public static String literal(Object text) {
    return "'" + text.toString().replace("'", "''") + "'";
  }

  public void run(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      passNotices(statement);
    }
  }

  /** Each value as PostgreSQL's text. */
  public List<List<@Nullable String>> rows(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      int columns = result.getMetaData().getColumnCount();
      List<List<@Nullable String>> rows = new ArrayList<>();
      while (result.next()) {
        List<@Nullable String> row = new ArrayList<>(columns);
        for (int column = 1; column <= columns; column++) {
          row.add(result.getString(column));
        }
        rows.add(row);
      }
      passNotices(statement);
      return rows;
    }
  }

  private void passNotices(Statement statement) throws SQLException {
    for (var each = statement.getWarnings(); each != null; each = each.getNextWarning()) {
      notices.accept(String.valueOf(each.getMessage()));
    }
  }

  /** The first value of the first row, or 0 if there is none. */
  public double number(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      return result.next() ? result.getDouble(1) : 0;
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
