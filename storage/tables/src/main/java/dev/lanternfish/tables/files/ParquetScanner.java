package dev.lanternfish.tables.files;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.tables.parquet.Channel;
import dev.lanternfish.tables.parquet.FileColumn;
import dev.lanternfish.tables.parquet.FileEstimator;
import dev.lanternfish.tables.parquet.Footer;
import dev.lanternfish.tables.parquet.ParquetFiles;
import dev.lanternfish.tables.parquet.RowGroupMetrics;
import dev.lanternfish.tables.parquet.RowSelection;
import dev.lanternfish.tables.schema.Pruning;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Scanner;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.text.Loss;
import dev.lanternfish.tables.text.TextOptions;
import io.trino.parquet.metadata.BlockMetadata;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.parquet.io.ColumnIO;

/** Scans of read_parquet. Columns are matched across files by name. */
public final class ParquetScanner implements Scanner {
  private static final int PARALLEL_FOOTERS = 16;
  private static final int BIGINT_DIGITS = 19;
  private static final List<SqlType> INTEGERS =
      List.of(SqlType.SMALLINT, SqlType.INTEGER, SqlType.BIGINT);
  private static final List<SqlType> FLOATS = List.of(SqlType.REAL, SqlType.DOUBLE);

  private final ParquetFiles parquet;
  private final FileEstimator estimator;

  public ParquetScanner(ParquetFiles parquet, FileEstimator estimator) {
    this.parquet = parquet;
    this.estimator = estimator;
  }

  /** Takes every column of any of the files, in a type that holds the values of all. */
  public ScanSource.Files describe(
      String path,
      List<ScanSource.File> files,
      TextOptions options,
      Interpretation kept,
      KnownColumns known) {
    FileColumns.allowOnly(options);
    List<List<Seen>> perFile = eachFile(files, this::columns);
    Map<String, Seen> seen = new LinkedHashMap<>();
    perFile.stream()
        .flatMap(List::stream)
        .forEachOrdered(next -> seen.merge(next.column.name(), next, ParquetScanner::united));
    FileColumns columns = new FileColumns(options, kept, known);
    perFile.forEach(own -> columns.noteRecord(Lists.transform(own, each -> each.column.name())));
    seen.values()
        .forEach(
            each ->
                columns.addDeclared(
                    each.column, each.shown == Shown.TYPE, before -> after(before, each, options)));
    return columns.source(ScanSource.Format.PARQUET, path, files);
  }

  /** How much a file's values say about their column's type, from least to most. */
  private enum Shown {
    NOTHING,
    ONLY_A_LIST,
    /** Its logical type is unknown. Only a scan that reads the column fails if it does not fit. */
    ONLY_HOW_IT_IS_STORED,
    TYPE;

    /** Whether such values may as well be of another file's type. */
    boolean fits(SqlType type) {
      return this == NOTHING
          || this == ONLY_HOW_IT_IS_STORED
          || (this == ONLY_A_LIST && (type.kind() == Kind.ARRAY || type.kind() == Kind.JSONB));
    }
  }

  private record Seen(Column column, Shown shown, String uri) {
    SqlException differsFrom(SqlType before, String advice) {
      return new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" is %s in \"%s\" but %s in the files before it%s"
              .formatted(column.name(), column.type(), uri, before, advice));
    }
  }

  /** A load types a column as one read of its files and the earlier ones would. */
  private static SqlType after(SqlType before, Seen now, TextOptions options) {
    SqlType own = now.column.type();
    if (now.shown != Shown.TYPE || !options.flag("only_new", false)) {
      return now.shown.fits(before) ? before : own;
    }
    Optional<SqlType> wider = wider(before, own);
    if (wider.isEmpty() && !options.flag(ExpectedColumns.UNION_BY_NAME, false)) {
      throw now.differsFrom(before, "; to load it as it is, give union_by_name => true");
    }
    return wider.orElse(own);
  }

  private static Shown shown(Footer footer, String name) {
    ColumnIO column = requireNonNull(footer.byName(name));
    if (footer.isAllNull(column)) {
      return Shown.NOTHING;
    }
    if (footer.ofUnknownType().contains(name)) {
      return Shown.ONLY_HOW_IT_IS_STORED;
    }
    return footer.hasUntypedElements(column) ? Shown.ONLY_A_LIST : Shown.TYPE;
  }

  private List<Seen> columns(ScanSource.File file) {
    Footer footer = parquet.footer(file);
    List<Column> columns = footer.sqlColumns();
    columns.forEach(column -> footer.requireUnique(column.name(), file.uri()));

    return columns.stream()
        .map(column -> new Seen(column, shown(footer, column.name()), file.uri()))
        .toList();
  }

  private static Seen united(Seen known, Seen next) {
    if (known.shown != next.shown) {
      return next.shown.compareTo(known.shown) < 0 ? known : next;
    }
    String name = next.column.name();
    Optional<SqlType> wider = wider(known.column.type(), next.column.type());
    if (wider.isPresent()) {
      return new Seen(new Column(name, wider.get()), known.shown, known.uri);
    }
    if (known.shown != Shown.TYPE) {
      return known;
    }
    throw next.differsFrom(known.column.type(), "");
  }

  private static Optional<SqlType> wider(SqlType a, SqlType b) {
    for (List<SqlType> family : List.of(List.of(a), INTEGERS, FLOATS)) {
      if (family.contains(a) && family.contains(b)) {
        return Optional.of(family.indexOf(a) >= family.indexOf(b) ? a : b);
      }
    }
    if (a.kind() == Kind.ARRAY && b.kind() == Kind.ARRAY) {
      return wider(a.elementType(), b.elementType()).map(SqlType::arrayOf);
    }
    if (Stream.of(a, b).allMatch(type -> INTEGERS.contains(type) || FLOATS.contains(type))) {
      // pandas writes integers as floats when one is missing.
      return Optional.of(SqlType.DOUBLE);
    }
    if (!Stream.of(a, b).allMatch(type -> INTEGERS.contains(type) || type.kind() == Kind.NUMERIC)) {
      return Optional.empty();
    }
    int scale = Math.max(a.scale(), b.scale());
    return Optional.of(SqlType.numeric(Math.max(wholeDigits(a), wholeDigits(b)) + scale, scale));
  }

  private static int wholeDigits(SqlType type) {
    return type.kind() == Kind.NUMERIC ? type.precision() - type.scale() : BIGINT_DIGITS;
  }

  @Override
  public List<Split> splits(Scan scan) {
    if (files(scan).isEmpty()) {
      return List.of();
    }
    TableSchema schema = schema(scan);
    return eachFile(
            files(scan),
            file -> {
              Footer footer = parquet.footer(file);
              checkSchema(scan, file, footer);
              return matching(scan, schema, file).stream()
                  .map(group -> split(file, footer, group))
                  .toList();
            })
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** It comes before pruning, which skips a file that lacks a column of the filter. */
  private static void checkSchema(Scan scan, ScanSource.File file, Footer footer) {
    if (!FileColumns.options((ScanSource.Files) scan.source()).flag("only_new", false)) {
      return;
    }
    List<String> names = Lists.transform(footer.sqlColumns(), Column::name);
    if (!names.isEmpty()) {
      new ExpectedColumns(scan, file)
          .check('"' + file.uri() + '"', names, name -> footer.byName(name) == null, "");
    }
  }

  private static Split split(ScanSource.File file, Footer footer, BlockMetadata group) {
    long start = Footer.start(group);
    // Reaching to the next row group, and no further, holds even where sizes are misreported.
    long end =
        footer.rowGroups().stream()
            .mapToLong(Footer::start)
            .filter(next -> next > start)
            .min()
            .orElse(file.bytes());
    return new Split(file, start, end - start, group.rowCount(), List.of());
  }

  @Override
  public PageSource open(Scan scan, Split split) {
    TableSchema schema = schema(scan);
    List<FileColumn> columns = locate(schema, split.file());
    scan.columns().stream()
        .filter(i -> i >= 0)
        .forEach(i -> requireOwnType(columns.get(i), split.file()));
    Map<Integer, Channel.Constant> constants =
        PathColumns.values(scan, split.file(), i -> columns.get(i).stored() == null);
    List<Channel> channels = new ArrayList<>(Channel.of(scan, columns));
    for (int i = 0; i < channels.size(); i++) {
      if (constants.get(scan.columns().get(i)) instanceof Channel constant) {
        channels.set(i, constant);
      }
    }
    Loss loss = Loss.of(FileColumns.options((ScanSource.Files) scan.source()));
    Expression filter = pruning(scan, schema, split.file());
    List<RowSelection> rows =
        parquet.select(scan, split, schema.iceberg(), columns, filter, channels);
    return parquet.read(split.file(), rows, channels, loss);
  }

  /** The values of an unknown logical type must not pass for another file's texts or numbers. */
  private void requireOwnType(FileColumn read, ScanSource.File file) {
    Footer footer = parquet.footer(file);
    String name = read.field().name();
    if (footer.ofUnknownType().contains(name)
        && !footer.sqlColumns().contains(new Column(name, read.type()))) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" has an unknown logical type in \"%s\", but is %s in other files"
              .formatted(name, file.uri(), read.type()));
    }
  }

  @Override
  public TableStatistics statistics(Scan scan) {
    if (files(scan).isEmpty()) {
      return new TableStatistics(0, Map.of());
    }
    TableSchema schema = schema(scan);

    return estimator.estimate(
        scan,
        eachFile(
            files(scan),
            file -> RowGroupMetrics.asFile(matching(scan, schema, file), locate(schema, file))),
        List.of(new FileEstimator.Candidate(files(scan).getFirst(), 1)),
        file -> locate(schema, file));
  }

  private List<BlockMetadata> matching(Scan scan, TableSchema schema, ScanSource.File file) {
    Footer footer = parquet.footer(file);
    List<FileColumn> columns = locate(schema, file);

    if (!PathColumns.mayMatch(
        scan, PathColumns.values(scan, file, i -> columns.get(i).stored() == null))) {
      return List.of();
    }
    return RowGroupMetrics.matching(
        footer.rowGroups(), schema.iceberg(), columns, pruning(scan, schema, file));
  }

  private Expression pruning(Scan scan, TableSchema schema, ScanSource.File file) {
    // Such a file's bounds are in the other calendar.
    return parquet.footer(file).origin().julian()
        ? Expressions.alwaysTrue()
        : Pruning.of(scan, schema, List.of(), true);
  }

  private static TableSchema schema(Scan scan) {
    return TableSchema.ofColumns(FileNaming.written((ScanSource.Files) scan.source()));
  }

  private List<FileColumn> locate(TableSchema schema, ScanSource.File file) {
    Footer footer = parquet.footer(file);
    return FileColumn.locate(schema, field -> footer.byName(field.name()));
  }

  private static List<ScanSource.File> files(Scan scan) {
    return ((ScanSource.Files) scan.source()).files();
  }

  private static <T> List<T> eachFile(
      List<ScanSource.File> files, Function<ScanSource.File, T> work) {
    return files.stream()
        .gather(Gatherers.mapConcurrent(PARALLEL_FOOTERS, work))
        .peek(_ -> CancellationCheck.spend(0))
        .toList();
  }
}
