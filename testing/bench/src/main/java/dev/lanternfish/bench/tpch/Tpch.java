package dev.lanternfish.bench.tpch;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import dev.lanternfish.core.type.SqlType;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** The TPC-H tables and queries of io.trino.tpch, for any server that speaks PostgreSQL. */
public final class Tpch {
  public static final int QUERIES = 22;

  private Tpch() {}

  public static String createTable(TpchTable<?> table) {
    return table.getColumns().stream()
        .map(column -> column.getColumnName() + " " + type(column))
        .collect(joining(", ", "CREATE TABLE " + table.getTableName() + " (", ")"));
  }

  public static SqlType type(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> SqlType.BIGINT;
      case INTEGER -> SqlType.INTEGER;
      case DATE -> SqlType.DATE;
      case DOUBLE -> SqlType.numeric(15, 2);
      case VARCHAR -> SqlType.TEXT;
    };
  }

  /** Copies one part of a table in, counting parts from 1. */
  public static void load(
      Connection connection, TpchTable<?> table, double scale, int part, int parts)
      throws SQLException {
    CopyIn copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + table.getTableName() + " FROM STDIN WITH (DELIMITER '|')");
    for (List<? extends TpchEntity> rows :
        Iterables.partition(table.createGenerator(scale, part, parts), 1000)) {
      // The generator ends each line with a delimiter.
      byte[] lines =
          rows.stream()
              .map(row -> row.toLine().replaceFirst("\\|$", "\n"))
              .collect(joining())
              .getBytes(StandardCharsets.UTF_8);
      copy.writeToCopy(lines, 0, lines.length);
    }
    copy.endCopy();
  }

  /** A query as one statement, counting from 1. The view of query 15 becomes a WITH clause. */
  public static String query(int number) throws IOException {
    return Resources.toString(
            Resources.getResource("io/trino/tpch/queries/q" + number + ".sql"),
            StandardCharsets.UTF_8)
        .replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)");
  }
}
