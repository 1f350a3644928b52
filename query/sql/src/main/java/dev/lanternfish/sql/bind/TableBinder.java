package dev.lanternfish.sql.bind;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.ColumnCheck;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.RowPolicies;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.FromItem;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A name in FROM: a WITH query, a view or a table. */
final class TableBinder {
  private static final Set<String> CATALOG_SCHEMAS = Set.of("pg_catalog", "information_schema");

  private TableBinder() {}

  static Source bind(FromItem.TableName table, Scope scope) {
    Environment environment = scope.environment();
    environment.findings().countSource();
    Supplier<Output> common =
        table.name().schema() == null ? environment.commonTables().get(table.name().name()) : null;
    if (common != null) {
      if (table.asOf() != null) {
        throw BinderCatalog.hasNoHistory(table.name());
      }
      return Source.of(common.get().computed(), table.name(), table.alias());
    }
    Relation relation = find(table.name(), environment);
    ColumnCheck columns = environment.catalog().checkByColumn(relation, Privilege.SELECT);
    if (table.asOf() instanceof Expression time) {
      relation = asOf(relation, time, scope);
    }
    if (table.only() && relation instanceof Relation.Table parent) {
      relation = parent.withoutChildren();
    }
    Output all =
        switch (relation) {
          case Relation.Table stored -> scan(stored);
          case Relation.View view -> environment.findings().views().read(view, environment);
        };
    if (!columns.equals(ColumnCheck.NONE) && table.asOf() == null) {
      // Two columns of a view may be one term, so each gets a variable of its own.
      all = relation instanceof Relation.View ? all.computed() : all;
      environment
          .findings()
          .guard(all.rel() instanceof Rel.Scan scan ? scan.variables() : all.values(), columns);
    }
    Output output = relation instanceof Relation.Table stored ? all.first(stored.named()) : all;
    Output row =
        relation instanceof Relation.Table stored && !stored.rowNames().isEmpty()
            ? all.first(stored.rowNames().size()).renamed(stored.name().name(), stored.rowNames())
            : output;
    if (all.rel() instanceof Rel.Scan scan) {
      environment.findings().noteEnumsOf(scan);
    }
    if (all.rel() instanceof Rel.Scan scan && table.asOf() == null) {
      environment
          .findings()
          .volatileReads()
          .note(new VolatileReads.Read(relation.name(), scan.variables()));
    }
    if (relation instanceof Relation.Table stored) {
      output = output.over(allowedRows(stored, (Rel.Scan) all.rel(), environment));
    }
    if (!environment.stored()) {
      environment.findings().noteRelation(relation.name(), output.fields());
    }
    // A view's text knows a table by the name that it wrote, whatever that is called now.
    String schema =
        table.name().schema() == null ? relation.name().schema() : table.name().schema();
    return Source.of(
        output, row.fields(), new QualifiedName(schema, table.name().name()), table.alias());
  }

  private static Rel allowedRows(Relation.Table table, Rel.Scan scan, Environment environment) {
    BinderCatalog catalog = environment.catalog();
    catalog.noteSource(table);
    RowPolicies policies = catalog.policies(table, Privilege.SELECT).orElse(null);
    if (environment.stored()
        && !(policies == null ? catalog.isOpenToUser(table) : policies.openToUser())) {
      environment.findings().noteHiddenSource();
    }
    return policies == null
        ? scan
        : Policies.restrict(table.name(), scan, List.of(policies), environment);
  }

  private static Relation asOf(Relation relation, Expression time, Scope scope) {
    Typing typing = scope.typing();
    Term instant =
        typing.required(
            scope.inner(Source.NONE, Clause.FROM).bind(time),
            SqlType.TIMESTAMPTZ,
            "FOR SYSTEM_TIME AS OF");
    if (typing.constant(instant, "a time to read a table at") instanceof Long micros) {
      return scope
          .environment()
          .catalog()
          .asOf(relation, Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
    }
    if (typing.isDescribing()) {
      return relation;
    }
    throw new SqlException(
        SqlState.NULL_VALUE_NOT_ALLOWED, "FOR SYSTEM_TIME AS OF must not be null");
  }

  /** Each row is drawn on its own, whichever method is named. */
  static Source sample(FromItem.Sample sample, Scope scope) {
    Typing typing = scope.typing();
    Source table = bind(sample.table(), scope);
    Term percent =
        typing.required(
            scope.inner(Source.NONE, Clause.FROM).bind(sample.percent()),
            SqlType.DOUBLE,
            "TABLESAMPLE");
    if (!(typing.constant(percent, "a sample's size") instanceof Double size
            && size >= 0
            && size <= 100)
        && !typing.isDescribing()) {
      throw new SqlException(
          SqlState.INVALID_TABLESAMPLE_ARGUMENT, "sample percentage must be between 0 and 100");
    }
    Output drawn =
        sample.seed() instanceof Expression seed
            ? drawByIdentity(table.rel(), seed, scope)
            : new Output(table.rel(), List.of(new Field("draw", typing.call("random"))));
    // A condition that reads no column could be tested once for all rows, or after a join.
    Assignment draw =
        new Assignment(
            Variable.ofSampleDraw(),
            typing.call("*", drawn.values().getFirst(), Terms.integer(100)));
    return new Source(
        new Rel.Filter(
            new Rel.Compute(drawn.rel(), List.of(draw)),
            Terms.compare("<", draw.variable(), percent)),
        table.fields(),
        table.tables());
  }

  /** A number from 0 to 1 that stays the same until its row is changed. */
  private static Output drawByIdentity(Rel table, Expression written, Scope scope) {
    if (!(table instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Table stored)) {
      throw SqlException.unsupported(
          table instanceof Rel.Barrier
              ? "a REPEATABLE sample under row-level security"
              : "a REPEATABLE sample of anything but a stored table");
    }
    Typing typing = scope.typing();
    Term seed =
        typing.required(
            scope.inner(Source.NONE, Clause.FROM).bind(written), SqlType.DOUBLE, "REPEATABLE");
    if (typing.constant(seed, "a sample's seed") == null && !typing.isDescribing()) {
      throw new SqlException(
          SqlState.INVALID_TABLESAMPLE_REPEAT, "TABLESAMPLE REPEATABLE parameter cannot be null");
    }
    Variable file = new Variable("file", SqlType.TEXT);
    Variable position = new Variable("position", SqlType.BIGINT);
    Term name = stored.namesFilesUniquely() ? file : typing.call("sample_path", file);
    Term draw = typing.call("sample_draw", typing.call("sample_stream", name, seed), position);
    return new Output(
        StoredRows.withIdentity(scan, file, position), List.of(new Field("draw", draw)));
  }

  static Relation find(QualifiedName name, Environment environment) {
    return environment.catalog().relation(name).orElseThrow(() -> missing(name));
  }

  /**
   * Only part of PostgreSQL's catalog is here, so a name in it is more likely missing than wrong.
   */
  private static SqlException missing(QualifiedName name) {
    boolean inCatalog =
        name.schema() == null
            ? name.name().startsWith("pg_")
            : CATALOG_SCHEMAS.contains(name.schema());
    return inCatalog
        ? SqlException.unsupported("the catalog table \"" + name + "\"")
        : new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
  }

  static Output scan(Relation.Table table) {
    Output all = scan(table.source());
    // A file's names need not be distinct.
    if (Lists.transform(table.columns(), ColumnDefinition::name)
        .equals(Lists.transform(all.fields(), Field::name))) {
      return all;
    }
    Map<String, Field> byName = Maps.uniqueIndex(all.fields(), Field::name);
    return new Output(
        all.rel(),
        table.columns().stream()
            .map(c -> byName.getOrDefault(c.name(), new Field(c.name(), Terms.nullOf(c.type()))))
            .toList());
  }

  static Output scan(ScanSource source) {
    List<Variable> variables =
        source.columns().stream().map(column -> variableOf(column, source)).toList();
    return Output.of(
        new Rel.Scan(source, variables, IntStream.range(0, variables.size()).boxed().toList()),
        variables);
  }

  private static Variable variableOf(Column column, ScanSource source) {
    if (source instanceof ScanSource.Files files
        && files.has(ScanSource.Files.Note.NO_VALUES, column)
        && column.type().equals(SqlType.TEXT)) {
      boolean hasEmptyStrings = files.has(ScanSource.Files.Note.EMPTY_STRINGS, column);
      return Variable.ofText(
          column.name(), hasEmptyStrings ? Variable.Hint.EMPTY_STRINGS : Variable.Hint.NO_VALUES);
    }
    return source instanceof ScanSource.Remote remote && remote.enums().containsKey(column.name())
        ? new Variable(column.name(), column.type())
        : Variable.from(column.name(), column.type(), List.of());
  }
}
