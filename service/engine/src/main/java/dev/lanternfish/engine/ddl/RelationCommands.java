package dev.lanternfish.engine.ddl;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.DefaultPrivileges;
import dev.lanternfish.catalog.DroppedRelation;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Provenance;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.engine.query.OutsideTables;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.SchemaStatement.RelationKind;
import dev.lanternfish.sql.statement.TableElement;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.schema.IcebergTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates tables, and drops, truncates and comments on relations. */
public final class RelationCommands {
  private static final String EXTERNAL_LOCATION = "external_location";

  private static final int MAX_COLUMNS = 1600;

  private final StatementScope scope;

  public RelationCommands(StatementScope scope) {
    this.scope = scope;
  }

  public boolean skipsExisting(boolean ifNotExists, QualifiedName name) {
    return scope.skips(
        ifNotExists && scope.catalog().contains(Keyspace.RELATIONS, RelationEntry.key(name)),
        () -> Keyspace.RELATIONS.duplicate(name.name()));
  }

  void createTable(SchemaStatement.CreateTable create) {
    QualifiedName name = scope.names().forCreation(create.name(), create.temporary());
    if (skipsExisting(create.ifNotExists(), name)) {
      return;
    }
    String location = create.options().get(EXTERNAL_LOCATION);
    if (location == null) {
      Map<String, String> comments = new HashMap<>();
      createStored(
          name,
          create.columns().stream().flatMap(element -> columnsOf(element, comments)).toList(),
          create.options());
      RelationEntry created = scope.names().require(name);
      comments.forEach(
          (column, text) ->
              scope.changeRelation(created, entry -> entry.withComment(column, text)));
    } else if (create.columns().isEmpty()
        && Sets.union(Set.of(EXTERNAL_LOCATION), RelationEntry.External.OPTIONS)
            .containsAll(create.options().keySet())) {
      RelationEntry.External external =
          new RelationEntry.External(location, List.of(), false, false)
              .withOptions(create.options());
      ScanSource source =
          new StatementCatalog(scope).files("iceberg", location, external.options());
      register(name, external.withColumns(source.columns()));
    } else {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "a table with an external_location takes no columns, and no other options than external_version and lossy");
    }
  }

  /** Adds the comments on them that are to be copied. */
  private Stream<ColumnDefinition> columnsOf(TableElement element, Map<String, String> comments) {
    return switch (element) {
      case ColumnDefinition column -> Stream.of(new Queries(scope).binder().settleDefault(column));
      case TableElement.Like like
          when scope.names().builtInTable(like.source()).orElse(null)
              instanceof ScanSource builtIn ->
          builtIn.columns().stream().map(ColumnDefinition::of);
      case TableElement.Like like -> {
        RelationEntry source = scope.names().require(like.source());
        if (like.withComments()) {
          comments.putAll(Maps.filterKeys(source.comments(), column -> !column.isEmpty()));
        }
        List<ColumnDefinition> columns =
            source.body() instanceof RelationEntry.Stored
                ? StatementCatalog.stored(scope.transaction().table(source)).columns()
                : source.isOutside()
                    ? Lists.transform(
                        new OutsideTables(scope).require(source).columns(), ColumnDefinition::of)
                    : StatementCatalog.columns(scope, source);
        yield columns.stream()
            .map(
                c ->
                    new ColumnDefinition(
                        c.name(),
                        c.type(),
                        c.notNull(),
                        like.withDefaults() ? c.defaultSql() : null));
      }
    };
  }

  public Table createStored(
      QualifiedName name, List<ColumnDefinition> columns, Map<String, String> options) {
    return createStored(name, new RelationEntry.Stored(null), columns, options);
  }

  public Table createStored(
      QualifiedName name,
      RelationEntry.Stored body,
      List<ColumnDefinition> columns,
      Map<String, String> options) {
    requireDistinct(columns.stream().map(ColumnDefinition::name).toList());
    RelationEntry entry = register(name, body.withOptions(options));
    if (!entry.temporary()) {
      remarkOnNumbersAsStrings(columns);
    }
    return scope
        .transaction()
        .changeTables()
        .create(
            entry.tableName(),
            columns.stream().map(TableAlterations::stored).toList(),
            Maps.filterKeys(options, option -> !option.equals(RelationEntry.Stored.AUTO_OPTIMIZE)));
  }

  private void remarkOnNumbersAsStrings(List<ColumnDefinition> columns) {
    String names =
        columns.stream()
            .filter(
                column ->
                    column.type().kind() == Kind.NUMERIC && !IcebergTypes.isDecimal(column.type()))
            .map(column -> '"' + column.name() + '"')
            .collect(Collectors.joining(", "));
    if (!names.isEmpty()) {
      scope.remark(
          "other engines that read this table's files will see %s as text: for a number, use double precision or a numeric with a scale, such as numeric(38, 6)"
              .formatted(names));
    }
  }

  RelationEntry register(QualifiedName name, RelationEntry.Body body) {
    // A job's snapshot has only the relations that it uses.
    Set<Integer> taken =
        Stream.of(scope.catalog(), scope.caller().definitions())
            .flatMap(catalog -> catalog.list(Keyspace.RELATIONS).stream())
            .map(RelationEntry::oid)
            .collect(Collectors.toSet());
    int oid =
        ThreadLocalRandom.current()
            .ints(RelationEntry.FIRST_OID, Integer.MAX_VALUE)
            .filter(candidate -> !taken.contains(candidate))
            .findFirst()
            .orElseThrow();
    var entry =
        new RelationEntry(
            oid,
            requireNonNull(name.schema()),
            name.name(),
            firstAccess(name.schema(), body),
            body,
            Map.of());
    // The edit is kept until the commit, and must not keep a whole version of the catalog.
    CatalogView definitions = scope.caller().definitions();
    Map<String, Long> granted =
        Maps.toMap(entry.access().grants().keySet(), role -> RoleEntry.idOf(definitions, role));
    scope.change(
        catalog ->
            add(catalog, entry.withAccess(withoutDropped(entry.access(), granted, catalog))));
    return entry;
  }

  /** No grant may outlive its role, or the next role of that name would have it. */
  private static Access withoutDropped(Access access, Map<String, Long> granted, CatalogView now) {
    Access left = access;
    for (String role : access.grants().keySet()) {
      if (!Objects.equals(granted.get(role), RoleEntry.idOf(now, role))) {
        left = left.revoke(role, access.of(role));
      }
    }
    return left;
  }

  /** As in PostgreSQL anyone may call a new function, which lends them no privilege. */
  private Access firstAccess(String schema, RelationEntry.Body body) {
    Access own = Access.ownedBy(scope.role());
    CatalogView definitions = scope.caller().definitions();
    if (schema.equals(scope.names().temporarySchema())) {
      return own;
    }
    if (body instanceof RelationEntry.Routine) {
      return new RequiredPrivilege.Sharing().isMet(definitions, scope.principal())
          ? own.grant(Access.PUBLIC, Access.ON_FUNCTIONS)
          : own;
    }
    return DefaultPrivileges.forNewRelation(definitions, scope.role(), schema);
  }

  static void add(CatalogView catalog, RelationEntry entry) {
    if (!entry.temporary()) {
      catalog.require(Keyspace.SCHEMAS, entry.schema());
    }
    if (catalog.contains(Keyspace.RELATIONS, entry.key())) {
      throw entry.routine().isPresent()
          ? new SqlException(
              SqlState.DUPLICATE_FUNCTION, "function " + entry.name() + " already exists")
          : Keyspace.RELATIONS.duplicate(entry.name());
    }
    catalog.put(Keyspace.RELATIONS, entry.key(), entry);
  }

  void drop(SchemaStatement.DropRelations drop) {
    List<RelationEntry> relations = new ArrayList<>();
    for (QualifiedName name : drop.names()) {
      find(name, drop.ifExists())
          .ifPresent(
              relation -> {
                relation.refuseIfOutside();
                requireKind(relation, drop.kind());
                relations.add(relation);
              });
    }
    drop(relations, drop.cascade());
  }

  public void drop(List<RelationEntry> relations, boolean cascade) {
    scope.noteChanged(relations);
    relations.forEach(this::announceLostAnswers);
    dropAndAnnounce(relations, cascade);
  }

  /** Drops views, and those that read them, since something that they use is dropped. */
  void cascadeTo(List<RelationEntry> views) {
    announceCascade(views);
    dropAndAnnounce(views, true);
  }

  private void dropAndAnnounce(List<RelationEntry> relations, boolean cascade) {
    Cascade others = drop(scope.transaction(), relations, cascade);
    announceCascade(others.views());
    checkAndAnnounce(others.policies());
  }

  /** Takes the policies that a drop has cascaded to. */
  void checkAndAnnounce(List<DependentPolicies.Found> policies) {
    DependentPolicies.requireMayDrop(scope, policies);
    scope.noteChanged(Lists.transform(policies, DependentPolicies.Found::table));
    policies.forEach(
        each -> scope.caller().notice(Notice.of("drop cascades to " + each.describe())));
  }

  private void announceCascade(List<RelationEntry> views) {
    scope.noteChanged(views);
    views.forEach(
        view ->
            scope
                .caller()
                .notice(Notice.of("drop cascades to " + view.kind() + " " + view.name())));
    views.forEach(this::announceLostAnswers);
  }

  private void announceLostAnswers(RelationEntry relation) {
    if (!(relation.materialized().orElse(null) instanceof RelationEntry.Materialized view)) {
      return;
    }
    Long paid = view.paid();
    if (paid == null ? !Provenance.of(scope.catalog(), relation).isEmpty() : paid > 0) {
      scope
          .caller()
          .notice(
              Notice.of(
                  "%s paid answers go with materialized view %s; CREATE OR REPLACE MATERIALIZED VIEW would keep them"
                      .formatted(paid == null ? "its" : "about " + paid, relation.name())));
    }
  }

  /** Drops all that a schema holds, and the views that read any of it. */
  public static void dropContents(SqlTransaction work, String schema) {
    drop(work, work.catalog().list(Keyspace.RELATIONS, schema), true);
  }

  /** What a drop has taken with it. */
  private record Cascade(List<RelationEntry> views, List<DependentPolicies.Found> policies) {}

  @CanIgnoreReturnValue
  private static Cascade drop(SqlTransaction work, List<RelationEntry> relations, boolean cascade) {
    Set<RelationEntry> all = new LinkedHashSet<>(relations);
    if (cascade) {
      all.addAll(
          Premises.choose(
              work,
              "the views that the drop cascades to",
              catalog -> catalog.dependents(relations)));
    }
    work.change(
        catalog -> {
          for (RelationEntry relation : all) {
            if (!keptTables(catalog.latest(relation)).equals(keptTables(relation))) {
              throw new ConflictException(
                  "could not serialize access due to a concurrent refresh of " + relation.name());
            }
          }
          DroppedRelation.drop(catalog, all.stream().map(catalog::latest).toList());
          Dependents.requireNoneOfDropped(catalog, all);
        });
    List<DependentPolicies.Found> policies =
        cascade ? DependentPolicies.of(all).drop(work) : List.of();
    work.change(catalog -> DependentPolicies.requireNoneOfDropped(catalog, all));
    work.changeTables()
        .drop(
            all.stream()
                .filter(relation -> relation.body() instanceof RelationEntry.Stored)
                .flatMap(
                    table ->
                        Stream.concat(Stream.of(table.tableName()), keptTables(table).stream()))
                .toList());
    return new Cascade(List.copyOf(Sets.difference(all, new HashSet<>(relations))), policies);
  }

  private static List<TableName> keptTables(RelationEntry relation) {
    return relation.materialized().map(RelationEntry.Materialized::keptTables).orElse(List.of());
  }

  void truncate(SchemaStatement.Truncate truncate) {
    for (QualifiedName name : truncate.names()) {
      RelationEntry table = scope.names().require(name);
      table.refuseIfMaterialized();
      scope.transaction().changeTables().truncate(table.tableName());
      scope.changeRelation(table, RelationEntry::truncated);
    }
  }

  void comment(SchemaStatement.Comment comment) {
    RelationEntry relation = scope.names().require(comment.relation());
    relation.refuseIfOutside();
    String column = requireNonNullElse(comment.column(), "");
    if (!column.isEmpty()
        && StatementCatalog.columns(scope, relation).stream()
            .noneMatch(c -> c.name().equals(column))) {
      throw TableAlterations.missingColumn(column, relation.name());
    }
    if (!column.isEmpty() && relation.body() instanceof RelationEntry.Stored) {
      scope.transaction().changeTables().relyOnColumns(relation.tableName());
    }
    scope.changeRelation(relation, entry -> entry.withComment(column, comment.text()));
  }

  /** A relation, or nothing if IF EXISTS applies. */
  Optional<RelationEntry> find(QualifiedName name, boolean ifExists) {
    if (scope.skips(
        ifExists && scope.names().find(name).isEmpty(), () -> RelationEntry.missing(name))) {
      return Optional.empty();
    }
    return Optional.of(scope.names().require(name));
  }

  public static void requireKind(RelationEntry relation, RelationKind kind) {
    if (!relation.kind().equalsIgnoreCase(kind.toString())) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a %s"
              .formatted(relation.name(), kind.toString().toLowerCase(Locale.ROOT)));
    }
  }

  public static void requireDistinct(List<String> columns) {
    if (columns.size() > MAX_COLUMNS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "tables can have at most " + MAX_COLUMNS + " columns");
    }
    Set<String> seen = new HashSet<>();
    for (String column : columns) {
      if (!seen.add(column)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + column + "\" specified more than once");
      }
    }
  }
}
