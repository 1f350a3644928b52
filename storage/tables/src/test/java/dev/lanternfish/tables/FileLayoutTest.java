package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.airlift.slice.Slices;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ways in which our files differ from those of Trino's writer. */
class FileLayoutTest {
  private final Random random = new Random(1);

  /** Five row groups. */
  private List<List<Object>> tickets(Warehouse warehouse) {
    warehouse.create(
        "",
        column("id", SqlType.BIGINT),
        column("status", SqlType.TEXT),
        column("body", SqlType.BYTEA),
        column("priority", SqlType.BIGINT));
    List<List<Object>> rows = new ArrayList<>();
    for (long id = 0; id < 4_000; id++) {
      byte[] body = new byte[10_000];
      random.nextBytes(body);
      rows.add(row(id, id % 4 == 0 ? "open" : "closed", Slices.wrappedBuffer(body), id % 7));
    }
    warehouse.insert(rows);
    return rows;
  }

  @Test
  void aNarrowColumnOfManyRowGroupsIsOneRequest() {
    CountingStore store = new CountingStore();
    Warehouse warehouse = new Warehouse(store);
    List<List<Object>> rows = tickets(warehouse);
    Scan scan = new Scan(warehouse.table().source(), List.of(1), null);
    List<Split> splits = warehouse.storage.splits(scan);
    assertThat(splits).hasSize(5);
    assertThat(warehouse.read()).isEqualTo(rows);

    PageSource whole = warehouse.storage.open(scan, Split.whole(splits.getFirst().file(), 4_000));

    assertThat(store.readsOf(() -> assertThat(Warehouse.drain(whole, scan.types())).hasSize(4_000)))
        .isEqualTo(1);
  }

  @Test
  void otherEnginesReadColumnsThatWereHeldBack(@TempDir Path directory) throws Exception {
    tickets(new Warehouse(new DirectoryStore(directory)));
    long priorities =
        LongStream.range(0, 4_000).filter(id -> id % 4 == 0).map(id -> id * (id % 7)).sum();

    assertThat(
            duckDb(
                "SELECT sum(id * priority) FROM '%s/tables/*/data/*.parquet' WHERE status = 'open'"
                    .formatted(directory)))
        .isEqualTo(Long.toString(priorities));
    assertThat(
            Python.run(
                directory,
                """
                import glob, pyarrow.parquet as pq
                rows = pq.read_table(glob.glob('tables/*/data/*.parquet')[0]).to_pylist()
                print(sum(r['id'] * r['priority'] for r in rows if r['status'] == 'open'))
                """))
        .isEqualToIgnoringNewLines(Long.toString(priorities));
  }

  @Test
  void everyEngineReadsListsOfFloatsAsTheyWereWritten(@TempDir Path directory) throws Exception {
    Warehouse warehouse = new Warehouse(new DirectoryStore(directory));
    warehouse.create("", column("v", SqlType.arrayOf(SqlType.REAL)));
    List<List<Object>> rows = new ArrayList<>();
    long weighted = 0;
    long nullLists = 0;
    long elements = 0;
    for (int i = 0; i < 12_000; i++) {
      int length = new int[] {-1, 0, 1, 2, 63, 64, 65, 1_536}[random.nextInt(8)];
      List<Object> list = new ArrayList<>();
      for (int position = 1; position <= length; position++) {
        long value = random.nextInt(1_000);
        boolean absent = i > 9_000 && value < 100;
        list.add(absent ? null : (double) value);
        weighted += absent ? 0 : value * position;
      }
      nullLists += length < 0 ? 1 : 0;
      elements += list.size();
      rows.add(row(length < 0 ? null : list));
    }
    String expected = nullLists + " " + elements + " " + weighted;

    warehouse.insert(rows);

    assertThat(warehouse.read().equals(rows)).isTrue();
    assertThat(
            duckDb(
                """
                SELECT concat_ws(' ', count(*) - count(v), sum(len(v)),
                  sum(list_sum(list_transform(v, lambda x, i: x::bigint * i))))
                FROM '%s/tables/*/data/*.parquet'"""
                    .formatted(directory)))
        .isEqualTo(expected);
    assertThat(
            Python.run(
                directory,
                """
                import glob, pyarrow.parquet as pq
                file = pq.ParquetFile(glob.glob('tables/*/data/*.parquet')[0])
                assert file.num_row_groups == 2
                assert file.metadata.row_group(0).column(0).compression == 'UNCOMPRESSED'
                lists = file.read()['v'].to_pylist()
                print(lists.count(None), sum(len(v or []) for v in lists),
                      sum(int(x or 0) * i for v in lists for i, x in enumerate(v or [], 1)))
                """))
        .isEqualToIgnoringNewLines(expected);
  }

  private static String duckDb(String sql) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      result.next();
      return result.getString(1);
    }
  }

  @Test
  void partitionFieldsThatAvroWouldGiveOneNameAreRefusedAtOnce() {
    Warehouse.assertFails(
        () ->
            new Warehouse(new InMemoryStore())
                .create(
                    "\"a b\", a_x20b",
                    Warehouse.column("a b", SqlType.BIGINT),
                    Warehouse.column("a_x20b", SqlType.BIGINT)),
        SqlState.INVALID_PARAMETER_VALUE,
        "a_x20b");
  }
}
