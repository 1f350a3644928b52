package dev.lanternfish.planner;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.plan.TableStatistics.ColumnStatistics;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.planner.calls.Demand;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.CatalogFunction;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.bind.Binder;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.statement.AccessStatement;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import io.trino.spi.connector.SourcePage;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A catalog of statistics alone, at the size of the target deployment, and a way to plan against
 * it.
 */
final class Quillfield implements BinderCatalog, Planner.Environment {
  static final AtomicInteger SAMPLES = new AtomicInteger();
  static final StatementContext CONTEXT =
      new StatementContext(
          "q",
          "coordinator",
          "ana",
          false,
          Instant.parse("2027-01-05T00:00:00Z"),
          ZoneOffset.UTC,
          ModelSettings.DEFAULT);

  private static final Gateway GATEWAY =
      new Gateway(
          "main",
          URI.create("http://127.0.0.1/v1"),
          new Quota(15_000, Quota.NONE, Quota.NONE, Quota.NONE),
          null,
          Duration.ofSeconds(120),
          Gateway.Http.AUTO);

  private final Map<String, Relation> tables = new HashMap<>();
  private final Map<String, TableStatistics> statistics = new HashMap<>();

  Quillfield() {
    table(
        "tickets",
        2e9,
        key("id", 2e9),
        key("customer", 5e7),
        key("team", 200),
        text("status", 6),
        text("body", 400));
    table("customers", 5e7, key("customer_id", 5e7), key("country", 200), text("name", 20));
    table("teams", 200, key("team_id", 200), text("topic", 10));
  }

  private record Described(Column column, ColumnStatistics statistics) {}

  private static Described key(String name, double max) {
    return new Described(
        new Column(name, SqlType.BIGINT), new ColumnStatistics(Double.NaN, 0, 8, 1, max, Map.of()));
  }

  private static Described text(String name, double bytes) {
    return new Described(
        new Column(name, SqlType.TEXT),
        new ColumnStatistics(Double.NaN, 0, bytes, Double.NaN, Double.NaN, Map.of()));
  }

  private void table(String name, double rows, Described... described) {
    List<Column> columns = Stream.of(described).map(Described::column).toList();
    List<ColumnDefinition> definitions =
        columns.stream()
            .map(column -> new ColumnDefinition(column.name(), column.type(), false, null))
            .toList();
    tables.put(
        name,
        new Relation.Table(
            new QualifiedName("public", name),
            definitions,
            new ScanSource.Table(name, columns, name)));
    statistics.put(
        name,
        new TableStatistics(
            rows,
            IntStream.range(0, described.length)
                .boxed()
                .collect(Collectors.toMap(i -> i, i -> described[i].statistics))));
  }

  static PlannedQuery plan(String sql, boolean write, long rowLimit) {
    return plan(sql, write, rowLimit, CONTEXT);
  }

  static PlannedQuery planJob(String sql) {
    return plan(
        sql,
        true,
        Long.MAX_VALUE,
        new StatementContext(
            "q", "coordinator", "ana", true, Instant.EPOCH, ZoneOffset.UTC, ModelSettings.DEFAULT));
  }

  private static PlannedQuery plan(
      String sql, boolean write, long rowLimit, StatementContext context) {
    BoundStatement.Rows bound = bind(sql, context);
    return new Planner(new Quillfield())
        .plan(
            bound.query(),
            context,
            write ? new WriteTarget("digest", bound.columns(), "") : null,
            rowLimit);
  }

  static BoundStatement.Rows bind(String sql, StatementContext context) {
    return (BoundStatement.Rows)
        new Binder(
                new Quillfield(), context, () -> CancellationCheck.begin(new CompletableFuture<>()))
            .bind((DataStatement) SqlParser.parse(sql).getFirst(), List.of());
  }

  static Pipeline pipeline() {
    return new Pipeline(
        CONTEXT, new Estimator(new Quillfield()), Demand.ALL, Planner.SMALL_TABLE_ROWS);
  }

  static String explain(String sql) {
    return String.join("\n", plan(sql, false, Long.MAX_VALUE).explain(_ -> OptionalDouble.empty()));
  }

  @Override
  public TableStatistics statistics(Scan scan) {
    return statistics.get(scan.source().name());
  }

  @Override
  public double sample(Scan scan, Consumer<SourcePage> rows) {
    SAMPLES.incrementAndGet();
    return Double.NaN;
  }

  @Override
  public double largestSplitShare(Scan scan) {
    return 0;
  }

  @Override
  public int workers() {
    return 80;
  }

  @Override
  public Optional<Relation> relation(QualifiedName name) {
    return Optional.ofNullable(tables.get(name.name()));
  }

  @Override
  public void checkPrivilege(Relation relation, AccessStatement.Privilege privilege) {}

  @Override
  public boolean isOpenToUser(Relation relation) {
    return true;
  }

  @Override
  public BinderCatalog insideView(Relation.View view) {
    return this;
  }

  @Override
  public Model model(String name, Model.Kind kind) {
    return new Model(
        Objects.requireNonNullElse(name, "small"),
        GATEWAY,
        kind,
        "quill",
        0.15,
        0.60,
        "warm".equals(name) ? 0.7 : 0,
        0,
        1,
        Duration.ofDays(30),
        0);
  }

  @Override
  public ScanSource files(String format, String path, Map<String, String> options) {
    throw SqlException.unsupported("reading files");
  }

  @Override
  public Optional<CatalogFunction> function(String name, int argumentCount) {
    return Optional.empty();
  }
}
