package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static dev.lanternfish.tables.Warehouse.scanAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.parquet.Channel;
import dev.lanternfish.tables.parquet.FileColumn;
import dev.lanternfish.tables.parquet.Footer;
import dev.lanternfish.tables.parquet.ParquetFiles;
import dev.lanternfish.tables.parquet.RowSelection;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.text.Loss;
import io.trino.spi.connector.SourcePage;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** Reading only some pages gives the rows that reading all of them does. */
class PageIndexTest {
  private static final int ROWS = 140_000;
  private static final int BODY = 2;
  private static final CountingStore STORE = new CountingStore();
  private static final Warehouse TICKETS = new Warehouse(STORE);
  private static final List<List<Object>> WRITTEN = new ArrayList<>();

  @BeforeAll
  static void load() {
    TICKETS.create(
        "",
        column("id", SqlType.BIGINT),
        column("status", SqlType.TEXT),
        column("body", SqlType.TEXT),
        column("priority", SqlType.INTEGER),
        column("tags", SqlType.arrayOf(SqlType.BIGINT)),
        column("v", SqlType.arrayOf(SqlType.REAL)),
        column("flag", SqlType.BOOLEAN));
    Random random = new Random(1);
    for (long id = 0; id < ROWS; id++) {
      byte[] body = new byte[random.nextInt(60)];
      random.nextBytes(body);
      WRITTEN.add(
          row(
              id,
              orNull(random, "status " + random.nextInt(5)),
              orNull(random, HexFormat.of().formatHex(body)),
              id / 20_000 % 3 == 1 ? null : orNull(random, id - 70_000 + random.nextInt(9_000)),
              orNull(
                  random,
                  random.longs(random.nextInt(4)).mapToObj(tag -> orNull(random, tag)).toList()),
              orNull(
                  random,
                  random
                      .ints(random.nextInt(8), 0, 99)
                      .mapToObj(x -> orNull(random, (double) x))
                      .toList()),
              orNull(random, random.nextBoolean())));
    }
    TICKETS.insert(WRITTEN);
    assertThat(TICKETS.read().equals(WRITTEN)).isTrue();
  }

  private static Object orNull(Random random, Object value) {
    return random.nextInt(10) == 0 ? null : value;
  }

  @Test
  void anyRowsOfOurFilesAreReadAsInAFullScan() {
    assertSelectionsMatch(TICKETS, TICKETS.table().source(), 12);
  }

  /** Such texts have a decoder of their own. Some begin in a dictionary, which then fills up. */
  @Test
  void anyRowsOfTextsWithoutNullsAreReadAsWritten() {
    Warehouse texts = new Warehouse(new InMemoryStore());
    texts.create(
        "",
        column("even", SqlType.TEXT),
        column("uneven", SqlType.TEXT),
        column("repeated_at_first", SqlType.TEXT),
        column("mostly_empty", SqlType.TEXT));
    Random random = new Random(2);
    IntFunction<String> text =
        length -> {
          byte[] bytes = new byte[length];
          random.nextBytes(bytes);
          return HexFormat.of().formatHex(bytes);
        };
    List<List<Object>> written =
        IntStream.range(0, 50_000)
            .mapToObj(
                id ->
                    row(
                        text.apply(20),
                        text.apply(random.nextInt(id % 9_001 == 7 ? 400_000 : 1 + id / 1_000)),
                        id < 20_000 ? "é" + random.nextInt(300) : text.apply(40),
                        id / 17_000 == 1 ? text.apply(50) : ""))
            .toList();
    texts.insert(written);

    assertThat(texts.read().equals(written)).isTrue();
    assertSelectionsMatch(texts, texts.table().source(), 12);
  }

  /** So do texts that stay codes, which are of every width, in runs and packed. */
  @Test
  void anyRowsOfFewTextsWithoutNullsAreReadAsWritten() {
    int[] counts = {1, 2, 3, 5, 16, 17, 33, 100, 256, 257, 3_000};
    Warehouse texts = new Warehouse(new InMemoryStore());
    texts.create(
        "",
        IntStream.of(counts)
            .mapToObj(count -> column("of_" + count, SqlType.TEXT))
            .toArray(TableColumn[]::new));
    Random random = new Random(4);
    List<List<Object>> written =
        IntStream.range(0, 70_000)
            .mapToObj(
                id ->
                    IntStream.of(counts)
                        .map(count -> id / 333 % 3 == 0 ? id / 21 % count : random.nextInt(count))
                        .<Object>mapToObj(code -> code == 1 ? "" : "é" + code)
                        .toList())
            .toList();
    texts.insert(written);

    assertThat(texts.read().equals(written)).isTrue();
    assertSelectionsMatch(texts, texts.table().source(), 12);
  }

  /** So do numbers. Their codes are of many widths, in runs and packed, before plain pages. */
  @Test
  void anyRowsOfNumbersWithoutNullsAreReadAsWritten() {
    Warehouse numbers = new Warehouse(new InMemoryStore());
    numbers.create(
        "",
        column("constant", SqlType.BIGINT),
        column("runs", SqlType.SMALLINT),
        column("wider", SqlType.BIGINT),
        column("plain", SqlType.INTEGER),
        column("day", SqlType.DATE),
        column("moment", SqlType.TIMESTAMP),
        column("share", SqlType.DOUBLE),
        column("cents", SqlType.numeric(7, 2)),
        column("total", SqlType.numeric(18, 3)));
    Random random = new Random(3);
    List<List<Object>> written =
        IntStream.range(0, 150_000)
            .mapToObj(
                id ->
                    row(
                        -7L,
                        id / 700 % 2 == 0 ? (long) id / 90 : random.nextLong(-5, 5),
                        id < 60_000 ? random.nextLong(1 + id / 9) << 40 : random.nextLong(),
                        (long) random.nextInt(),
                        random.nextLong(-1_000, 1_000),
                        random.nextLong(-1L << 50, 1L << 50),
                        id % 3 == 0 ? -0.0 : id < 40_000 ? Double.NaN : random.nextGaussian(),
                        BigDecimal.valueOf(random.nextInt(-9_999_999, 9_999_999), 2),
                        BigDecimal.valueOf(random.nextLong(-300, 300) << 48, 3)))
            .toList();
    numbers.insert(written);

    assertThat(numbers.read().equals(written)).isTrue();
    assertSelectionsMatch(numbers, numbers.table().source(), 12);
  }

  @Test
  void anyRowsOfOtherEnginesFilesAreReadAsInAFullScan(@TempDir Path directory) throws Exception {
    Python.run(
        directory,
        """
        import decimal, random, pyarrow as pa, pyarrow.parquet as pq
        random.seed(1)
        def some(make): return [None if random.random() < .1 else make(i) for i in range(20000)]
        table = pa.table({
            'id': range(20000),
            'label': some(lambda i: 'label %d' % (i % 7)),
            'body': some(lambda i: random.randbytes(i % 50).hex()),
            'price': some(lambda i: decimal.Decimal(random.getrandbits(70))),
            'tags': some(lambda i: [random.getrandbits(60) for _ in range(i % 5)]),
            'who': some(lambda i: {'a': i if i % 3 else None, 'b': random.randbytes(9).hex()})})
        for name, options in enumerate([
                dict(compression='snappy'),
                dict(compression='lz4', write_page_index=True, data_page_version='2.0', dictionary_pagesize_limit=9000),
                dict(compression='zstd', write_page_index=True, use_dictionary=False, column_encoding={
                    'id': 'DELTA_BINARY_PACKED', 'body': 'DELTA_LENGTH_BYTE_ARRAY', 'label': 'DELTA_BYTE_ARRAY'})]):
            pq.write_table(table, '%d.parquet' % name, data_page_size=4000, write_batch_size=100, **options)
        """);
    Warehouse warehouse = new Warehouse(new InMemoryStore());
    for (int name = 0; name < 3; name++) {
      assertSelectionsMatch(
          warehouse, warehouse.files("parquet", directory.resolve(name + ".parquet")), 6);
    }
  }

  /** Drops random rows of each page, before and after one of its columns is loaded. */
  private static void assertSelectionsMatch(Warehouse warehouse, ScanSource source, int rounds) {
    Scan scan = scanAll(source, null);
    List<List<Object>> all = warehouse.read(scan);
    for (int seed = 0; seed < rounds; seed++) {
      Random random = new Random(seed);
      double share = new double[] {0.0003, 0.002, 0.05, 0.0001, 0.001, 0.7}[seed % 6];
      int passed = 0;
      for (Split split : warehouse.storage.splits(scan)) {
        try (PageSource pages = warehouse.storage.open(scan, split)) {
          for (SourcePage page = pages.next(); page != null; page = pages.next()) {
            List<List<Object>> expected = all.subList(passed, passed + page.getPositionCount());
            passed += expected.size();
            expected = keep(page, expected, random, random.nextInt(4) == 0 ? 0 : share);
            var _ = page.getBlock(random.nextInt(page.getChannelCount()));
            expected = keep(page, expected, random, 0.8);
            assertThat(Values.rows(scan.types(), page.getPage()))
                .as("seed " + seed)
                .isEqualTo(expected);
          }
        }
      }
      assertThat(passed).isEqualTo(all.size());
    }
  }

  private static List<List<Object>> keep(
      SourcePage page, List<List<Object>> rows, Random random, double share) {
    int[] kept = IntStream.range(0, rows.size()).filter(_ -> random.nextDouble() < share).toArray();
    page.selectPositions(kept, 0, kept.length);
    return IntStream.of(kept).mapToObj(rows::get).toList();
  }

  @Test
  void theBoundsOfPagesRuleOutNoRowThatAFilterKeeps() {
    Random random = new Random(2);
    for (int round = 0; round < 40; round++) {
      Expr filter =
          new Expr.Special(
              random.nextBoolean() ? Expr.Form.AND : Expr.Form.OR,
              List.of(comparison(random), comparison(random)),
              SqlType.BOOLEAN);
      assertThat(
              filtered(List.of(0, 3), filter, filter).equals(filtered(List.of(0, 3), null, filter)))
          .as(filter.toString())
          .isTrue();
    }
  }

  /** Its constant is often at the edge of a page. */
  private static Expr comparison(Random random) {
    int column = random.nextInt(2);
    SqlType type = column == 0 ? SqlType.BIGINT : SqlType.INTEGER;
    long value = random.nextInt(9) * 17_000L + random.nextInt(-1, 2) - column * 70_000L;
    return call(
        List.of("=", "<", "<=", ">", ">=").get(random.nextInt(5)),
        new Expr.ColumnRef(column, type),
        new Expr.Constant(type, value));
  }

  @Test
  void aLookUpFetchesOnePageOfEachColumn() {
    assertThat(
            STORE.bytesOf(
                () ->
                    assertThat(lookUp(77_777))
                        .containsExactly(row(77_777L, WRITTEN.get(77_777).get(BODY)))))
        .isLessThan(300_000);
  }

  private static List<List<Object>> lookUp(long id) {
    Expr filter =
        call("=", new Expr.ColumnRef(0, SqlType.BIGINT), new Expr.Constant(SqlType.BIGINT, id));
    return filtered(List.of(0, BODY), filter, filter);
  }

  @Test
  void aSampleFetchesOnlyThePagesOfItsRowsThoughItsTextIsTestedFirst() {
    Expr stream =
        call(
            "sample_stream",
            new Expr.ColumnRef(1, SqlType.TEXT),
            new Expr.Constant(SqlType.DOUBLE, 7.0));
    Expr draw = call("sample_draw", stream, new Expr.ColumnRef(2, SqlType.BIGINT));
    Expr filter =
        new Expr.Special(
            Expr.Form.AND,
            List.of(
                call(
                    "<>",
                    new Expr.ColumnRef(0, SqlType.TEXT),
                    new Expr.Constant(SqlType.TEXT, "?")),
                call("<", draw, new Expr.Constant(SqlType.DOUBLE, 5.0 / ROWS))),
            SqlType.BOOLEAN);
    List<Integer> columns = List.of(BODY, Scan.FIRST_FILE, Scan.FIRST_POSITION);
    List<List<Object>> expected = filtered(columns, null, filter);
    int drawn = filtered(columns, null, filter.arguments().getLast()).size();

    assertThat(
            STORE.bytesOf(() -> assertThat(filtered(columns, filter, filter)).isEqualTo(expected)))
        .isLessThan(50_000 + drawn * 200_000L);
  }

  @Test
  void rowsAreReadByTheirPositions() {
    ParquetFiles parquet = new ParquetFiles(new Locations(STORE, S3Settings.NONE));
    Scan scan = scanAll(TICKETS.table().source(), null);
    ScanSource.File file = TICKETS.storage.splits(scan).getFirst().file();
    Footer footer = parquet.footer(file);
    List<Channel> channels =
        List.copyOf(
            FileColumn.locate(
                TableSchema.ofColumns(scan.source().columns()),
                field -> footer.byName(field.name())));
    int[] positions = {0, 1, 999, 60_000, 131_071, 131_072, ROWS - 1};

    PageSource pages =
        parquet.read(
            file,
            RowSelection.at(footer.rowGroups(), RoaringBitmap.bitmapOf(positions)),
            channels,
            Loss.REFUSED);

    assertThat(Warehouse.drain(pages, scan.types()))
        .isEqualTo(IntStream.of(positions).mapToObj(WRITTEN::get).toList());
  }

  @Test
  void aDamagedIndexOrSinglePageIsAnErrorThatNamesItsFile() {
    String key =
        STORE.list("tables/").stream()
            .map(ObjectStore.Listed::key)
            .filter(each -> each.endsWith(".parquet"))
            .findAny()
            .orElseThrow();
    byte[] sound = STORE.get(key).orElseThrow();
    var ids =
        new ParquetFiles(new Locations(STORE, S3Settings.NONE))
            .footer(new ScanSource.File(STORE.uri(key), sound.length, 0))
            .rowGroups()
            .getFirst()
            .columns()
            .getFirst();
    Expr filter =
        call(
            "=",
            new Expr.ColumnRef(0, SqlType.BIGINT),
            new Expr.Constant(SqlType.BIGINT, ids.getValueCount() - 1));
    try {
      for (long position :
          List.of(
              ids.getColumnIndexReference().getOffset() + 20,
              ids.getOffsetIndexReference().getOffset() + 9,
              ids.getStartingPos() + ids.getTotalSize() - 9)) {
        byte[] damaged = sound.clone();
        damaged[(int) position] ^= 1;
        STORE.replace(key, damaged);
        assertFails(
            () -> new Warehouse(STORE).read(new Scan(TICKETS.table().source(), List.of(0), filter)),
            SqlState.DATA_CORRUPTED,
            key);
      }
    } finally {
      STORE.replace(key, sound);
    }
  }

  private static Expr call(String function, Expr... arguments) {
    return Functions.call(function, List.of(arguments));
  }

  /** The rows that pass a filter, from a scan that is told of it or not. */
  private static List<List<Object>> filtered(List<Integer> columns, Expr told, Expr filter) {
    Scan scan = new Scan(TICKETS.table().source(), columns, told);
    PageProcessor processor =
        new PageProcessor(
            filter,
            IntStream.range(0, columns.size())
                .<Expr>mapToObj(i -> new Expr.ColumnRef(i, scan.types().get(i)))
                .toList(),
            new StatementContext(
                "", "", "", false, Instant.EPOCH, ZoneOffset.UTC, ModelSettings.DEFAULT));
    List<List<Object>> rows = new ArrayList<>();
    for (Split split : TICKETS.storage.splits(scan)) {
      try (PageSource pages = TICKETS.storage.open(scan, split)) {
        for (SourcePage page = pages.next(); page != null; page = pages.next()) {
          rows.addAll(Values.rows(scan.types(), processor.process(page)));
        }
      }
    }
    return rows;
  }
}
