package dev.lanternfish.engine.system;

import com.google.common.base.Splitter;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.engine.job.JobEntry;
import dev.lanternfish.engine.job.JobReports;
import dev.lanternfish.engine.job.Jobs;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.syntax.QualifiedName;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A table whose rows are computed on the coordinator, one from each of a list of items. */
final class BuiltInTable<T> {
  /** A column's value for an item: a value as in {@link Values}, or a plain Java counterpart. */
  interface Field<T> {
    @Nullable Object of(T item);
  }

  private final QualifiedName name;
  private final BiFunction<StatementScope, JobReports, List<T>> items;
  private final List<Column> columns = new ArrayList<>();
  private final List<Field<T>> fields = new ArrayList<>();

  BuiltInTable(String schema, String name, Function<StatementScope, List<T>> items) {
    this(schema, name, (scope, _) -> items.apply(scope));
  }

  private BuiltInTable(
      String schema, String name, BiFunction<StatementScope, JobReports, List<T>> items) {
    this.name = new QualifiedName(schema, name);
    this.items = items;
  }

  static <T> BuiltInTable<T> inPgCatalog(String name, Function<StatementScope, List<T>> items) {
    return new BuiltInTable<>(SystemCatalog.PG_CATALOG, name, items);
  }

  static <T> BuiltInTable<T> inSystem(String name, Function<StatementScope, List<T>> items) {
    return new BuiltInTable<>(SystemCatalog.SYSTEM, name, items);
  }

  /** A system table whose items come from the jobs that the user may see. */
  static <T> BuiltInTable<T> ofJobs(
      String name, BiFunction<StatementScope, List<JobEntry>, List<T>> items) {
    return new BuiltInTable<>(
        SystemCatalog.SYSTEM,
        name,
        (scope, reports) -> items.apply(scope, Jobs.list(scope, reports)));
  }

  BuiltInTable<T> column(String column, SqlType type, Field<T> field) {
    columns.add(new Column(column, type));
    fields.add(field);
    return this;
  }

  BuiltInTable<T> text(String column, Field<T> field) {
    return column(column, SqlType.TEXT, field);
  }

  BuiltInTable<T> name(String column, Field<T> field) {
    return column(column, SqlType.NAME, field);
  }

  BuiltInTable<T> oid(String column, Field<T> field) {
    return column(column, SqlType.OID, field);
  }

  BuiltInTable<T> bool(String column, Field<T> field) {
    return column(column, SqlType.BOOLEAN, field);
  }

  BuiltInTable<T> integer(String column, Field<T> field) {
    return column(column, SqlType.INTEGER, field);
  }

  BuiltInTable<T> bigint(String column, Field<T> field) {
    return column(column, SqlType.BIGINT, field);
  }

  BuiltInTable<T> number(String column, Field<T> field) {
    return column(column, SqlType.DOUBLE, field);
  }

  BuiltInTable<T> instant(String column, Field<T> field) {
    return column(column, SqlType.TIMESTAMPTZ, field);
  }

  /** Columns, named with spaces between them, that have one value in every row. */
  BuiltInTable<T> constant(SqlType type, @Nullable Object value, String names) {
    Splitter.onPattern("\\s+").split(names).forEach(column -> column(column, type, _ -> value));
    return this;
  }

  /** The columns that say what model calls have used. */
  BuiltInTable<T> calls(Function<T, CallStats> stats) {
    return bigint("calls", item -> stats.apply(item).calls())
        .bigint("retries", item -> stats.apply(item).retries())
        .bigint("hedges", item -> stats.apply(item).hedges())
        .bigint("shared_calls", item -> stats.apply(item).sharedCalls())
        .bigint("cache_hits", item -> stats.apply(item).cacheHits())
        .bigint("proxy_answers", item -> stats.apply(item).proxyAnswers())
        .bigint("input_tokens", item -> stats.apply(item).inputTokens())
        .bigint("output_tokens", item -> stats.apply(item).outputTokens())
        .number("cost", item -> stats.apply(item).cost());
  }

  QualifiedName qualifiedName() {
    return name;
  }

  ScanSource source() {
    return new ScanSource.Coordinator(name.toString(), List.copyOf(columns));
  }

  /** Columns that are not wanted are NULL, since some cost a read of the store for each row. */
  Page read(StatementScope scope, JobReports jobReports, Collection<Integer> wanted) {
    List<T> rows = items.apply(scope, jobReports);
    Block[] blocks = new Block[columns.size()];
    for (int i = 0; i < blocks.length; i++) {
      Field<T> field = wanted.contains(i) ? fields.get(i) : _ -> null;
      blocks[i] =
          Values.block(
              columns.get(i).type(), rows.stream().map(row -> value(field.of(row))).toList());
    }
    return new Page(rows.size(), blocks);
  }

  static @Nullable Object value(@Nullable Object plain) {
    return switch (plain) {
      case Integer number -> number.longValue();
      case Instant time -> ChronoUnit.MICROS.between(Instant.EPOCH, time);
      case LocalDate day -> day.toEpochDay();
      case Enum<?> choice -> choice.name().toLowerCase(Locale.ROOT);
      case null, default -> plain;
    };
  }
}
