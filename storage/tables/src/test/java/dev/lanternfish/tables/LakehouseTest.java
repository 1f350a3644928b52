package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpServer;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.PageSource;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LakehouseTest {
  private static final List<TableColumn> COLUMNS =
      List.of(column("id", SqlType.BIGINT), column("word", SqlType.TEXT));

  @TempDir Path directory;
  private ObjectStore store;
  private Warehouse warehouse;

  @BeforeEach
  void open() {
    store = new DirectoryStore(directory);
    warehouse = new Warehouse(store);
  }

  @Test
  void pyicebergReadsOurTableThroughTheRestCatalog() throws Exception {
    warehouse.create(
        "month(at)",
        column("id", SqlType.BIGINT),
        column("at", SqlType.TIMESTAMP),
        column("tags", SqlType.arrayOf(SqlType.TEXT)));
    warehouse.insert(List.of(row(1L, 0L, row("a")), row(2L, TimeUnit.DAYS.toMicros(40), null)));
    warehouse.commit(
        transaction -> {
          transaction.columnsOf(T).alter("id", column("key", SqlType.BIGINT));
          transaction.create(new TableName("public", "hidden"), COLUMNS, Map.of());
        });
    RestCatalogServer catalog = new RestCatalogServer(warehouse.tables);
    assertThat(catalog.handle("GET", "/v1/namespaces?parent=other", T::equals).status())
        .isEqualTo(404);
    assertThat(catalog.handle("GET", "/v1/namespaces?pageToken=&parent=public", T::equals).json())
        .isEqualTo("{\"namespaces\":[]}");
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          RestCatalogServer.Response response =
              catalog.handle(
                  exchange.getRequestMethod(), exchange.getRequestURI().toString(), T::equals);
          byte[] body = response.json().getBytes(UTF_8);
          exchange.sendResponseHeaders(response.status(), body.length == 0 ? -1 : body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    try {
      String output =
          Python.run(
              directory,
              """
              from pyiceberg.catalog.rest import RestCatalog
              catalog = RestCatalog('lanternfish', uri='http://127.0.0.1:%d')
              print(catalog.list_namespaces(), catalog.list_tables('public'), catalog.table_exists('public.hidden'))
              scan = catalog.load_table('public.t').scan(row_filter="at < '1970-02-01T00:00:00'")
              print(len(list(scan.plan_files())), scan.to_arrow().to_pylist())"""
                  .formatted(server.getAddress().getPort()));
      assertThat(output.lines())
          .containsExactly(
              "[('public',)] [('public', 't')] False",
              "1 [{'key': 1, 'at': datetime.datetime(1970, 1, 1, 0, 0), 'tags': ['a']}]");
    } finally {
      server.stop(0);
    }
    assertThat(catalog.handle("DELETE", "/v1/namespaces/public/tables/t", T::equals).status())
        .isEqualTo(403);
  }

  @Test
  void weReadATableThatPyicebergWroteChangedAndImportedInto() throws Exception {
    Python.run(
        directory,
        """
        import os, pyarrow, pyarrow.parquet
        from pyiceberg.catalog.sql import SqlCatalog
        catalog = SqlCatalog('other', uri='sqlite:///catalog.db', warehouse='file://' + os.getcwd())
        catalog.create_namespace('support')
        rows = pyarrow.table({'id': [1, 2], 'word': ['a', 'b']})
        table = catalog.create_table('support.t', rows.schema, location='file://' + os.path.abspath('theirs'))
        table.append(rows)
        table.delete('id = 1')
        pyarrow.parquet.write_table(pyarrow.table({'id': [3], 'word': ['c']}), 'plain.parquet')
        table.add_files([os.path.abspath('plain.parquet')])
        with table.update_schema() as change:
            change.rename_column('word', 'body')""");
    ScanSource source = warehouse.newestIn(directory.resolve("theirs"));

    assertThat(source.columns())
        .containsExactly(new Column("id", SqlType.BIGINT), new Column("body", SqlType.TEXT));
    assertThat(warehouse.read(source)).containsExactlyInAnyOrder(row(2L, "b"), row(3L, "c"));
  }

  @Test
  void aMissingCodecIsNamedAndNotCalledCorrupt() throws Exception {
    Python.run(
        directory,
        """
        import pyarrow, pyarrow.parquet
        pyarrow.parquet.write_table(pyarrow.table({'id': [1]}), 'a.parquet', compression='brotli')""");
    assertThatThrownBy(
            () -> warehouse.read(warehouse.files("parquet", directory.resolve("a.parquet"))))
        .hasMessageMatching("the BROTLI compression of .* is not supported");
  }

  @Test
  void pyArrowsLz4IsReadInBothVersionsOfPage() throws Exception {
    Python.run(
        directory,
        """
        import pyarrow, pyarrow.parquet
        ids = range(30000)
        table = pyarrow.table({'id': ids, 'word': [f'w{i % 7}' if i % 3 else None for i in ids], 'tags': [[i] for i in ids]})
        for version in '1.0', '2.0':
            pyarrow.parquet.write_table(table, version + '.parquet', compression='lz4', data_page_version=version,
                data_page_size=2000, row_group_size=12000, write_page_checksum=True)""");
    for (String file : List.of("1.0.parquet", "2.0.parquet")) {
      Scan scan = Warehouse.scanAll(warehouse.files("parquet", directory.resolve(file)), null);
      assertThat(warehouse.read(scan))
          .isEqualTo(
              LongStream.range(0, 30_000)
                  .mapToObj(id -> row(id, id % 3 == 0 ? null : "w" + id % 7, List.of(id)))
                  .toList());
      try (PageSource stoppedEarly =
          warehouse.storage.open(scan, warehouse.storage.splits(scan).getFirst())) {
        assertThat(stoppedEarly.next().getBlock(0).getPositionCount()).isPositive();
      }
    }
  }

  /** As fastparquet writes it. The footer's codec 7 is changed to 5. */
  @Test
  void lz4IsReadWithoutHadoopsFrames() throws Exception {
    Python.run(
        directory,
        """
        import pathlib, pyarrow, pyarrow.parquet
        file = pathlib.Path('bare.parquet')
        pyarrow.parquet.write_table(pyarrow.table({'id': range(30000)}), file, compression='lz4', data_page_size=2000)
        before, after = file.read_bytes().split(b'id' + bytes([21, 14]))
        file.write_bytes(before + b'id' + bytes([21, 10]) + after)""");

    assertThat(
            warehouse.read(
                Warehouse.scanAll(
                    warehouse.files("parquet", directory.resolve("bare.parquet")), null)))
        .isEqualTo(LongStream.range(0, 30_000).mapToObj(id -> row(id)).toList());
  }

  @Test
  void zstdIsReadWithALongWindow() throws Exception {
    Python.run(
        directory,
        """
        import zstandard
        options = zstandard.ZstdCompressionParameters(window_log=27)
        with zstandard.open('long.csv.zst', 'wb', zstandard.ZstdCompressor(compression_params=options)) as file:
            file.write(b'id,body\\n' + b'1,text\\n' * 100000)""");

    assertThat(
            warehouse.read(
                Warehouse.scanAll(warehouse.files("csv", directory.resolve("long.csv.zst")), null)))
        .hasSize(100_000);
  }

  private Path zstdFollowedBy(String tail) throws Exception {
    Python.run(
        directory,
        "import pathlib, zstandard\npathlib.Path('t.csv.zst').write_bytes(zstandard.compress(b'id\\n1\\n') + bytes.fromhex('%s'))"
            .formatted(tail));
    return directory.resolve("t.csv.zst");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "28",
        "28b5",
        "28b52f",
        "28b52ffd",
        "50",
        "5f2a4d",
        "502a4d18",
        "502a4d180400000001"
      })
  void zstdThatIsCutInTheMarkOfALaterFrameFails(String tail) throws Exception {
    Path file = zstdFollowedBy(tail);

    assertThatThrownBy(() -> warehouse.read(Warehouse.scanAll(warehouse.files("csv", file), null)))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("t.csv.zst");
  }

  @Test
  void aSkippableFrameOfZstdIsSkipped() throws Exception {
    Path file = zstdFollowedBy("502a4d180400000001020304");

    assertThat(warehouse.read(Warehouse.scanAll(warehouse.files("csv", file), null))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void skippableFramesMayStandAroundAnyFrame(int seed) throws Exception {
    Python.run(
        directory,
        """
        import pathlib, random, struct, zstandard
        random.seed(%d)
        def skippable():
            size = random.choice([0, 4, 100000])
            return struct.pack('<II', 0x184D2A50 + random.randrange(16), size) + random.randbytes(size)
        def frame(text):
            options = zstandard.ZstdCompressionParameters(window_log=random.choice([20, 27]))
            stream = zstandard.ZstdCompressor(compression_params=options).compressobj()
            return stream.compress(text) + stream.flush() + b''.join(skippable() for _ in range(random.randrange(3)))
        pathlib.Path('t.csv').write_bytes(skippable() + b''.join(map(frame, [b'id\\n'] + [b'1\\n'] * 20)))"""
            .formatted(seed));

    assertThat(
            warehouse.read(
                Warehouse.scanAll(warehouse.files("csv", directory.resolve("t.csv")), null)))
        .hasSize(20);
  }

  @Test
  void aLongWindowReachesFarBackInAnyFrameAndShowsDamage() throws Exception {
    Python.run(
        directory,
        """
        import pathlib, random, zstandard
        random.seed(3548)
        rows = b''.join(b'%d,%s\\n' % (i, random.randbytes(5000).hex().encode()) for i in range(1000))
        options = zstandard.ZstdCompressionParameters(window_log=31, enable_ldm=True, write_checksum=True)
        stream = zstandard.ZstdCompressor(compression_params=options).compressobj()
        whole = zstandard.compress(b'id,body\\n') + stream.compress(rows * 2) + stream.flush()
        pathlib.Path('far.csv.zst').write_bytes(whole)
        pathlib.Path('cut.csv.zst').write_bytes(whole[:-2])""");

    var rows =
        warehouse.read(
            Warehouse.scanAll(warehouse.files("csv", directory.resolve("far.csv.zst")), null));
    assertThat(rows.subList(1000, rows.size())).isEqualTo(rows.subList(0, 1000));
    assertThatThrownBy(
            () ->
                warehouse.read(
                    Warehouse.scanAll(
                        warehouse.files("csv", directory.resolve("cut.csv.zst")), null)))
        .hasMessageContaining("damaged or cut off");
  }

  /** DuckDB 1.5.6 wrote the file with PARQUET_VERSION v2, by the formulas below. */
  @Test
  void deltasMayBeWiderThanTheirIntegers() throws Exception {
    Path file = Path.of(Resources.getResource("duckdb-wide-deltas.parquet").toURI());

    assertThat(warehouse.read(Warehouse.scanAll(warehouse.files("parquet", file), null)))
        .hasSize(2100)
        .allSatisfy(
            row -> {
              long i = (Long) row.getFirst();
              long a = i * i * 2654435761L % (1L << 32) + Integer.MIN_VALUE;
              assertThat(row).containsExactly(i, a, i % 7 > 0 ? a : null, Arrays.asList(a, null));
            });
  }

  @Test
  void deleteFilesRemoveOnlyOlderRows() {
    TableSchema schema = TableSchema.create(COLUMNS);
    ExternalTable table = new ExternalTable(store, schema);
    List<List<Object>> rows =
        new ArrayList<>(LongStream.range(0, 140_000).mapToObj(id -> row(id, "w" + id)).toList());
    rows.add(row(-1L, null));
    String first = table.append(rows);
    table.deletePositions(List.of(row(first, 0L), row(first, 139_999L), row("another file", 1L)));
    table.deleteEqual("word", List.of(row("w5"), row((Object) null)));
    table.append(List.of(row(5L, "w5")));

    List<List<Object>> ids =
        warehouse.read(
            new Scan(warehouse.files("iceberg", table.metadataLocation()), List.of(0), null));
    assertThat(ids.size()).isEqualTo(139_998);
    assertThat(ids.stream().map(List::getFirst).collect(Collectors.toSet()))
        .isEqualTo(LongStream.range(1, 139_999).boxed().collect(Collectors.toSet()));
  }
}
