package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.row;
import static dev.lanternfish.tables.Warehouse.scanAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that PyIceberg wrote give the values that it reads, or are refused. */
class ForeignIcebergTest extends FileReading {
  @TempDir static Path lake;

  @BeforeAll
  static void write() throws Exception {
    Python.run(
        lake,
        """
        import decimal, json, os, shutil, pyarrow as pa, pyarrow.parquet as pq
        from pyiceberg.catalog.sql import SqlCatalog
        from pyiceberg.manifest import DataFile
        from pyiceberg.typedef import Record
        from pyiceberg.types import *
        home = 'file://' + os.getcwd()
        catalog = SqlCatalog('c', uri='sqlite:///catalog.db', warehouse=home)
        catalog.create_namespace('n')
        def table(name, rows, by=None):
            made = catalog.create_table('n.' + name, rows.schema, location=home + '/' + name)
            if by:
                with made.update_spec() as spec: spec.add_identity(by)
            return made
        def adopt(name, rows):
            pq.write_table(rows, name + '.parquet')
            made = table(name, rows); made.add_files([home + '/' + name + '.parquet'])
            return made

        t = table('regions', pa.table({'id': [1], 'region': ['east']}), 'region')
        pq.write_table(pa.table([[1]], schema=pa.schema([pa.field('id', pa.int64(), metadata={'PARQUET:field_id': '1'})])), 'bare.parquet')
        bare = DataFile.from_args(content=0, file_path=home + '/bare.parquet', file_format='PARQUET', partition=Record('east'), record_count=1, file_size_in_bytes=os.path.getsize('bare.parquet'))
        bare.spec_id = t.spec().spec_id
        with t.transaction() as change, change.update_snapshot().fast_append() as append: append.append_data_file(bare)

        rows = pa.table({'ID': [1], 'id': [2]}); table('twins', rows).append(rows)
        with adopt('cased', pa.table({'Name': ['old']})).update_schema() as change: change.add_column('name', StringType())
        with adopt('nested', pa.table({'via': [[{'Channel': 'mail', 'phone': '555'}]]})).update_schema() as change:
            change.rename_column('via.element.Channel', 'kind'); change.delete_column('via.element.phone')
            change.add_column(('via', 'element', 'seen'), LongType())
        rows = pa.table({'meta': [{'a': 1}]}); t = table('defaulted', rows); t.append(rows)
        with t.update_schema() as change: change.add_column(('meta', 'priority'), LongType(), default_value=3)

        rows = pa.table({'k': pa.array([1, 2], pa.int32())}); t = table('widened', rows, 'k'); t.append(rows)
        shutil.copy(t.metadata_location[7:], 'narrow.metadata.json')
        with t.update_schema() as change: change.update_column('k', LongType())

        rows = pa.table({'id': [1]}); t = table('added', rows); t.append(rows)
        with t.update_schema() as change:
            for name, kind, value in [
                    ('channel', StringType(), 'email'), ('yes', BooleanType(), True), ('n', IntegerType(), 7), ('ratio', FloatType(), 0.1),
                    ('price', DecimalType(5, 2), decimal.Decimal('1.50')), ('day', DateType(), '2026-01-31'),
                    ('at', TimestampType(), '2026-01-31T10:00:00'), ('clock', TimeType(), '10:00:01')]:
                change.add_column(name, kind, default_value=value)
            change.move_first('channel')
        t.append(pa.Table.from_pylist([{'id': 2}], t.schema().as_arrow()))

        # PyIceberg writes no variants, so structs of their form are given that type afterwards.
        encoded = {'metadata': bytes([1, 0, 0]), 'value': bytes([12, 42])}
        rows = pa.table({'id': [1], 'v': [encoded], 'inside': [{'v': encoded}]}); t = table('variant', rows); t.append(rows)
        document = json.load(open(t.metadata_location[7:])) | {'format-version': 3, 'next-row-id': 0}
        fields = document['schemas'][0]['fields']
        fields[1]['type'] = fields[2]['type']['fields'][0]['type'] = 'variant'
        with open('variant.metadata.json', 'w') as file: json.dump(document, file)

        # A commit that fails leaves its metadata file, and the catalog as it was.
        rows = pa.table({'id': [1, 2, 3]}); t = table('failed', rows); t.append(rows)
        committed = t.metadata_location; t.delete('id < 3')
        catalog.drop_table('n.failed'); catalog.register_table('n.failed', committed)

        rows = pa.table({'id': [1], 's': ['a\\0b']}); table('zeros', rows).append(rows)
        rows = pa.table({'at': pa.array([1000, 2001], pa.timestamp('ns'))}); pq.write_table(rows, 'nanos.parquet')
        t = table('nanos', pa.table({'at': pa.array([], pa.timestamp('us'))}))
        nanos = DataFile.from_args(content=0, file_path=home + '/nanos.parquet', file_format='PARQUET', partition=Record(), record_count=2, file_size_in_bytes=os.path.getsize('nanos.parquet'))
        nanos.spec_id = 0
        with t.transaction() as change:
            change.set_properties({'schema.name-mapping.default': t.schema().name_mapping.model_dump_json()})
            with change.update_snapshot().fast_append() as append: append.append_data_file(nanos)

        pq.write_table(pa.table({'n': [1, 2], 'x': [0.5, 1.5]}), 'split.parquet', use_dictionary=False, use_byte_stream_split=True)
        for name, values in dict(latin=[b'a', b'M\\xfcnchen'], halves=[b'\\xc3', b'\\xa9'], zero=[b'a', b'a\\0b', b'a~']).items():
            pq.write_table(pa.table({'s': pa.array(values).view(pa.string())}), name + '.parquet')
        """);
  }

  private ScanSource openNewest(String table) {
    return warehouse.newestIn(lake.resolve(table));
  }

  private List<String> readNewest(String table) {
    return read("iceberg", lake.resolve(table), "version", "newest");
  }

  private List<List<Object>> where(ScanSource source, String operator, Object value) {
    SqlType type = source.columns().getFirst().type();
    return warehouse.read(
        scanAll(
            source,
            new Expr.Call(
                operator,
                List.of(new Expr.ColumnRef(0, type), new Expr.Constant(type, value)),
                SqlType.BOOLEAN)));
  }

  @Test
  void aColumnThatIsOnlyInThePartitionIsNotReadAsNull() {
    assertFails(() -> readNewest("regions"), SqlState.FEATURE_NOT_SUPPORTED, "region");
    assertThat(warehouse.read(new Scan(openNewest("regions"), List.of(0), null)))
        .containsExactly(row(1L));
  }

  @Test
  void columnsWhoseNamesDifferInCaseDoNotGetEachOthersValues() {
    assertFails(() -> readNewest("twins"), SqlState.DUPLICATE_COLUMN, "\"id\"");
    assertThat(readNewest("cased")).containsExactly("Name|name", "old|NULL");
  }

  @Test
  void anImportedStructFollowsTheTablesSchema() {
    assertThat(readNewest("nested"))
        .containsExactly("via", "[{\"kind\": \"mail\", \"seen\": null}]");
  }

  @Test
  void aNestedFieldsDefaultIsNotReadAsNull() {
    assertThat(readNewest("defaulted")).containsExactly("meta", "{\"a\": 1, \"priority\": 3}");
  }

  @Test
  void aPartitioningColumnMayBeWidenedAfterAQuery() {
    assertThat(where(open("iceberg", lake.resolve("narrow.metadata.json")), "=", 1L))
        .containsExactly(row(1L));
    assertThat(where(openNewest("widened"), "=", 1L)).containsExactly(row(1L));
  }

  @Test
  void aFoldersFailedCommitIsNotRead() {
    assertFails(
        () -> read("iceberg", lake.resolve("failed")),
        SqlState.INVALID_PARAMETER_VALUE,
        "failed/metadata/00002-",
        "CREATE CATALOG",
        "version => 'newest'");
    assertThat(readNewest("failed")).containsExactly("id", "3");
  }

  @Test
  void rowsThatAreOlderThanAColumnHaveItsDefault() {
    assertThat(readNewest("added"))
        .containsExactlyInAnyOrder(
            "channel|id|yes|n|ratio|price|day|at|clock",
            "email|1|t|7|0.1|1.50|2026-01-31|2026-01-31 10:00:00|10:00:01",
            "NULL|2|NULL|NULL|NULL|NULL|NULL|NULL|NULL");
    assertThat(where(openNewest("added"), "=", "email"))
        .extracting(row -> row.get(1))
        .containsExactly(1L);
  }

  @Test
  void aVariantIsNotReadAsItsEncoding() {
    ScanSource source = open("iceberg", lake.resolve("variant.metadata.json"));

    for (int column : List.of(1, 2)) {
      assertFails(
          () -> warehouse.read(new Scan(source, List.of(column), null)),
          SqlState.FEATURE_NOT_SUPPORTED,
          "variant");
    }
    assertThat(warehouse.read(new Scan(source, List.of(0), null))).containsExactly(row(1L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"latin.parquet", "halves.parquet"})
  void textThatIsNotUtf8IsRefused(String name) {
    assertFails(
        () -> read("parquet", lake.resolve(name)),
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        name,
        "\"s\"");
  }

  @Test
  void aReplacedZeroIsNotRuledOutByTheBoundsThatItHadBefore() {
    ScanSource source = open("parquet", lake.resolve("zero.parquet"), "lossy", "true");

    assertThat(where(source, "=", "a\uFFFDb")).contains(row("a\uFFFDb"));
    assertThat(where(source, ">", "aé")).contains(row("a\uFFFDb"));
    assertThat(where(source, ">", "b")).isEmpty();
  }

  @Test
  void anEncodingThatCannotBeReadIsNotCalledDamage() {
    Path file = lake.resolve("split.parquet");

    assertFails(() -> read("parquet", file), SqlState.FEATURE_NOT_SUPPORTED, "BYTE_STREAM_SPLIT");
    assertThat(warehouse.read(new Scan(open("parquet", file), List.of(1), null)))
        .containsExactly(row(0.5), row(1.5));
  }

  @Test
  void aValueThatSqlCannotHoldIsChangedOnlyUnderLossy() {
    assertFails(() -> readNewest("zeros"), SqlState.CHARACTER_NOT_IN_REPERTOIRE, "\"s\"", "lossy");
    assertFails(() -> readNewest("nanos"), SqlState.DATETIME_FIELD_OVERFLOW, "\"at\"", "lossy");
    assertThat(warehouse.read(new Scan(openNewest("zeros"), List.of(0), null)))
        .containsExactly(row(1L));

    assertThat(read("iceberg", lake.resolve("zeros"), "version", "newest", "lossy", "true"))
        .endsWith("1|a\uFFFDb");
    assertThat(read("iceberg", lake.resolve("nanos"), "version", "newest", "lossy", "true"))
        .endsWith("1970-01-01 00:00:00.000002");
  }
}
