package dev.lanternfish.acceptance.execution;

import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cli.demo.Sql;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Shapes of data whose memory the operators must count, so that no worker's heap is ever full. */
@Timeout(120)
class OperatorMemoryTest {
  @AutoClose private final SmallNodes nodes = SmallNodes.start();

  @Test
  void aJoinThatRepeatsOneLongValue() throws Exception {
    nodes.run(
        """
        CREATE TABLE tickets AS SELECT id, CASE id % 2 WHEN 0 THEN 7 ELSE id % 5000 END AS template
          FROM generate_series(1, 100000) id;
        CREATE TABLE templates AS SELECT id, repeat('x', CASE id WHEN 7 THEN 100000 ELSE 10 END) AS body
          FROM generate_series(1, 5000) id
        """);

    assertThat(
            nodes.ask(
                "SELECT max(octet_length(body) + t.id) FROM tickets t JOIN templates p ON p.id = t.template"))
        .startsWith("200000");
  }

  @Test
  void aFileThatRepeatsOneLongValueAfterManyShortOnes() throws Exception {
    Path file = nodes.cluster().dir().resolve("repeats.parquet");
    Python.run(
        """
        import sys, pyarrow, pyarrow.parquet
        body = pyarrow.DictionaryArray.from_arrays([min(i, 21000) for i in range(33000)], [f'{i:05}' for i in range(21000)] + ['x' * 100000])
        pyarrow.parquet.write_table(pyarrow.table({'id': range(33000), 'body': body}), sys.argv[1], store_schema=False)
        """,
        file.toString());
    String rows = "FROM read_parquet(%s)".formatted(Sql.literal(file));

    assertThat(nodes.ask("SELECT sum(octet_length(body || id % 10)) " + rows))
        .startsWith("1200138000");
    assertThat(
            nodes.ask(
                "SELECT sum(id) "
                    + rows
                    + " WHERE id / 21000 = 1 AND id % 8 > 0 AND octet_length(body || id) > 99"))
        .startsWith("283500000");
    // A row that drew twice would pass only one time in four.
    assertThat(
            nodes.ask(
                "SELECT round(count(*), -3) "
                    + rows
                    + " WHERE random() < id / 21000 / 2.0 AND octet_length(body || id) > 99"))
        .startsWith("6000");
  }

  @Test
  void groupsThatGrowAfterTheyWereMade() throws Exception {
    assertThat(
            nodes.ask(
                """
                SELECT sum(octet_length(longest)) FROM (
                  SELECT i % 60000, max(CASE WHEN i >= 60000 THEN repeat(md5(i::text), 250) END) AS longest
                  FROM generate_series(0, 119999) i GROUP BY 1) groups
                """))
        .startsWith("480000000");
  }

  @Test
  void aUnionOfManyScans() throws Exception {
    nodes.run(AdmissionTest.BIG_TABLE);

    assertThat(nodes.ask(AdmissionTest.unionOfScans(100))).startsWith("100000");
  }

  /** A reader holds about 2 MB for each of its columns. */
  private String wideFile(int columns, int rowGroups) throws Exception {
    Path file = nodes.cluster().dir().resolve("wide.parquet");
    String write =
        """
        import sys, pyarrow, pyarrow.parquet
        columns, groups = map(int, sys.argv[2:])
        notes = pyarrow.array(f'{i:0200}' for i in range(10000 * groups))
        table = pyarrow.table([notes] * columns, [f'c{i}' for i in range(columns)])
        pyarrow.parquet.write_table(table, sys.argv[1], row_group_size=10000, compression='zstd')
        """;
    Python.run(write, file.toString(), "" + columns, "" + rowGroups);
    return "read_parquet(%s)".formatted(Sql.literal(file));
  }

  @Test
  void aParquetFileWithHundredsOfTextColumns() throws Exception {
    assertThat(nodes.ask("SELECT count(f::text) FROM %s f".formatted(wideFile(400, 1))).getFirst())
        .isIn("10000", "ERROR 53200");
  }

  @Test
  void wideReadersThatFitOnlyOneAtATimeLoseNoRowAndRepeatNone() throws Exception {
    String arm =
        "SELECT c0::numeric AS n FROM %s WHERE %s"
            .formatted(
                wideFile(60, 2),
                IntStream.range(0, 60)
                    .mapToObj("length(c%d) = 200"::formatted)
                    .collect(joining(" AND ")));

    assertThat(
            nodes.ask(
                "SELECT sum(n + 1) FROM (%s) arms"
                    .formatted(String.join(" UNION ALL ", nCopies(4, arm)))))
        .startsWith("800040000");
  }

  @Test
  void callsWhoseRowsBringLongInstructions() throws Exception {
    nodes.cluster().withModels(2000).gateway().configure(Map.of("stalled", true));

    assertThat(
            nodes.ask(
                "SET statement_timeout = '15s'",
                "SELECT count(ai_filter('q' || i, 'Is it?', instructions => repeat(md5(i::text), 2000))) FROM generate_series(1, 20000) i"))
        .containsExactly("SET", "ERROR 57014");
  }
}
