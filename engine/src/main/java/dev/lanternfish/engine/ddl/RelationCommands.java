package dev.lanternfish.engine.ddl;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.engine.catalog.Access;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.RelationEntry;
import dev.lanternfish.engine.catalog.Work;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.QualifiedName;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.SchemaStatement.RelationKind;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** Creates and drops tables and views. */
public final class RelationCommands {
  private static final String EXTERNAL_LOCATION = "external_location";
  private static final int MAX_COLUMNS = 1600;
  // Lower numbers belong to built-in objects.
  private static final int FIRST_OID = 1 << 20;

  private final Scope scope;

  public RelationCommands(Scope scope) {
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
      createStored(
          name,
          create.columns().stream().map(new Queries(scope).binder()::settleDefault).toList(),
          create.options());
    } else if (create.columns().isEmpty() && create.options().size() == 1) {
      ScanSource source = new StatementCatalog(scope).files("iceberg", location, Map.of());
      register(name, new RelationEntry.External(location, source.columns()));
    } else {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "a table with an external_location takes no columns and no other options");
    }
  }

  public Table createStored(
      QualifiedName name, List<ColumnDefinition> columns, Map<String, String> options) {
    requireDistinct(columns.stream().map(ColumnDefinition::name).toList());
    return scope
        .transaction()
        .changeTables()
        .create(
            register(name, new RelationEntry.Stored()).tableName(),
            columns.stream().map(TableAlterations::stored).toList(),
            options);
  }

  void createView(SchemaStatement.CreateView create) {
    var catalog = new StatementCatalog(scope);
    var bound =
        (BoundStatement.Rows) new Queries(scope).binder(catalog).bind(create.query(), List.of());
    var view =
        new RelationEntry.View(
            new Queries(scope).binder().settleView(create.query().sql()),
            create.columnNames(),
            renamed(bound.columns(), create.columnNames()),
            catalog.dependencies());
    List<RelationEntry> used = view.reads(scope.catalog());
    boolean temporary = create.temporary() || used.stream().anyMatch(RelationEntry::temporary);
    QualifiedName name = scope.names().forCreation(create.name(), temporary);
    scope.change(latest -> used.forEach(latest::latest));
    Optional<RelationEntry> old = scope.catalog().get(Keyspace.RELATIONS, RelationEntry.key(name));
    if (create.orReplace() && old.isPresent()) {
      replaceView(old.get(), view);
    } else {
      register(name, view);
    }
  }

  private void replaceView(RelationEntry old, RelationEntry.View view) {
    requireKind(old, RelationKind.VIEW);
    scope.principal().requireOwner(old);
    List<Column> kept = ((RelationEntry.View) old.body()).columns();
    if (Collections.indexOfSubList(view.columns(), kept) != 0) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION, "cannot drop, rename or change the columns of a view");
    }
    scope.changeRelation(old, entry -> entry.withBody(view));
    scope.change(
        catalog -> {
          List<RelationEntry> dependents = dependents(catalog, old);
          if (dependents.stream().anyMatch(dependent -> dependent.oid() == old.oid())) {
            throw new SqlException(
                SqlState.INVALID_OBJECT_DEFINITION,
                "view \"" + old.name() + "\" would read itself");
          }
          if (!dependents.isEmpty() && view.columns().size() > kept.size()) {
            throw SqlException.unsupported("adding columns to a view that other views read");
          }
        });
  }

  private static List<Column> renamed(List<Column> columns, List<String> names) {
    if (names.size() > columns.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
    }
    List<Column> renamed = new ArrayList<>(columns);
    for (int i = 0; i < names.size(); i++) {
      renamed.set(i, new Column(names.get(i), columns.get(i).type()));
    }
    requireDistinct(renamed.stream().map(Column::name).toList());
    return renamed;
  }

  private RelationEntry register(QualifiedName name, RelationEntry.Body body) {
    Set<Integer> taken =
        scope.catalog().list(Keyspace.RELATIONS).stream()
            .map(RelationEntry::oid)
            .collect(Collectors.toSet());
    int oid =
        ThreadLocalRandom.current()
            .ints(FIRST_OID, Integer.MAX_VALUE)
            .filter(candidate -> !taken.contains(candidate))
            .findFirst()
            .orElseThrow();
    var entry =
        new RelationEntry(
            oid,
            requireNonNull(name.schema()),
            name.name(),
            Access.ownedBy(scope.user()),
            body,
            Map.of());
    scope.change(catalog -> add(catalog, entry));
    return entry;
  }

  static void add(Draft catalog, RelationEntry entry) {
    if (!entry.temporary()) {
      catalog.require(Keyspace.SCHEMAS, entry.schema());
    }
    if (catalog.contains(Keyspace.RELATIONS, entry.key())) {
      throw Keyspace.RELATIONS.duplicate(entry.name());
    }
    catalog.put(Keyspace.RELATIONS, entry.key(), entry);
  }

  void drop(SchemaStatement.DropRelations drop) {
    List<RelationEntry> relations = new ArrayList<>();
    for (QualifiedName name : drop.names()) {
      owned(name, drop.ifExists())
          .ifPresent(
              relation -> {
                requireKind(relation, drop.kind());
                relations.add(relation);
              });
    }
    drop(scope.transaction(), relations, drop.cascade())
        .forEach(view -> scope.caller().notice(Notice.of("drop cascades to view " + view.name())));
  }

  /** Drops all that a schema holds, and the views that read any of it. */
  public static void dropContents(Work work, String schema) {
    drop(work, work.catalog().list(Keyspace.RELATIONS, schema), true);
  }

  /** Returns the views that a cascade dropped as well. */
  private static List<RelationEntry> drop(
      Work work, List<RelationEntry> relations, boolean cascade) {
    Set<RelationEntry> all = new LinkedHashSet<>(relations);
    if (cascade) {
      relations.forEach(relation -> all.addAll(dependents(work.catalog(), relation)));
    }
    work.change(
        catalog -> {
          all.forEach(
              relation -> catalog.remove(Keyspace.RELATIONS, catalog.latest(relation).key()));
          all.forEach(
              relation -> requireNoDependents(catalog, relation, "drop " + relation.kind()));
        });
    for (RelationEntry relation : all) {
      if (relation.body() instanceof RelationEntry.Stored) {
        work.changeTables().drop(relation.tableName());
      }
    }
    return all.stream().filter(relation -> !relations.contains(relation)).toList();
  }

  static void requireNoDependents(Draft catalog, RelationEntry relation, String action) {
    for (RelationEntry view : dependents(catalog, relation)) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot %s %s because view %s depends on it"
              .formatted(action, relation.name(), view.name()));
    }
  }

  /** The views that read a relation, directly or through other views. */
  private static List<RelationEntry> dependents(Draft catalog, RelationEntry relation) {
    List<RelationEntry> others = new ArrayList<>(catalog.list(Keyspace.RELATIONS));
    List<RelationEntry> found = new ArrayList<>(List.of(relation));
    for (int i = 0; i < found.size(); i++) {
      QualifiedName read = found.get(i).qualifiedName();
      List<RelationEntry> readers = others.stream().filter(view -> view.dependsOn(read)).toList();
      others.removeAll(readers);
      found.addAll(readers);
    }
    return found.subList(1, found.size());
  }

  void truncate(SchemaStatement.Truncate truncate) {
    for (QualifiedName name : truncate.names()) {
      TableName table = scope.names().require(name, Privilege.TRUNCATE).tableName();
      scope.transaction().changeTables().truncate(table);
    }
  }

  void comment(SchemaStatement.Comment comment) {
    RelationEntry relation = owned(comment.relation(), false).orElseThrow();
    String column = requireNonNullElse(comment.column(), "");
    if (!column.isEmpty()
        && StatementCatalog.columns(scope, relation).stream()
            .noneMatch(c -> c.name().equals(column))) {
      throw TableAlterations.missingColumn(column, relation.name());
    }
    scope.changeRelation(relation, entry -> entry.withComment(column, comment.text()));
  }

  /** A relation that the user owns, or nothing if IF EXISTS applies. */
  Optional<RelationEntry> owned(QualifiedName name, boolean ifExists) {
    if (scope.skips(
        ifExists && scope.names().find(name).isEmpty(),
        () -> Keyspace.RELATIONS.missing(name.toString()))) {
      return Optional.empty();
    }
    RelationEntry relation = scope.names().require(name);
    scope.principal().requireOwner(relation);
    return Optional.of(relation);
  }

  static void requireKind(RelationEntry relation, RelationKind kind) {
    if (!relation.kind().equalsIgnoreCase(kind.name())) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a %s".formatted(relation.name(), kind.name().toLowerCase(Locale.ROOT)));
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
