package dev.lanternfish.engine.ddl;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.lanternfish.catalog.ColumnRelease;
import dev.lanternfish.catalog.ColumnRule;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.ColumnPrivileges;
import dev.lanternfish.engine.query.ColumnRules;
import dev.lanternfish.engine.query.OutsideTables;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.parse.StatementParser;
import dev.lanternfish.sql.statement.Alteration;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.FunctionName;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.schema.TableColumn;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The actions of ALTER TABLE and ALTER VIEW. */
public final class TableAlterations {
  private final StatementScope scope;
  private final RelationEntry relation;

  TableAlterations(StatementScope scope, RelationEntry relation) {
    this.scope = scope;
    this.relation = relation;
  }

  public static TableColumn column(Table table, String name) {
    return find(table, name).orElseThrow(() -> missingColumn(name, table.name().name()));
  }

  public static SqlException missingColumn(String column, String relation) {
    return new SqlException(
        SqlState.UNDEFINED_COLUMN,
        "column \"%s\" of relation \"%s\" does not exist".formatted(column, relation));
  }

  static TableColumn stored(ColumnDefinition column) {
    return new TableColumn(column.name(), column.type(), column.notNull(), column.defaultSql());
  }

  void applyAll(List<Alteration> alterations) {
    alterations.stream()
        .sorted(Comparator.comparingInt(TableAlterations::pass))
        .forEach(this::apply);
  }

  /** PostgreSQL takes the actions of one statement in this order, however they are written. */
  private static int pass(Alteration alteration) {
    return switch (alteration) {
      case Alteration.DropColumn _ -> 0;
      case Alteration.SetDefault set when set.defaultSql() == null -> 0;
      case Alteration.SetNotNull set when !set.notNull() -> 0;
      case Alteration.SetColumnType _ -> 1;
      case Alteration.AddColumn _ -> 2;
      default -> 3;
    };
  }

  private void apply(Alteration alteration) {
    if (relation.isOutside() && alteration instanceof Alteration.SetOptions set) {
      new CatalogCommands(scope).setFolders(relation, set.options());
      return;
    }
    if (!(alteration instanceof Alteration.SetColumnModels
        || alteration instanceof Alteration.ResetLocations)) {
      relation.refuseIfOutside();
    }
    switch (alteration) {
      case Alteration.Rename rename -> rename(storedName(rename.newName()));
      case Alteration.SetOwner set -> setOwner(set.owner());
      case Alteration.EnableRowSecurity set ->
          new PolicyCommands(scope, relation).enable(set.enabled());
      case Alteration.ForceRowSecurity set ->
          new PolicyCommands(scope, relation).force(set.forced());
      case Alteration.AddColumn add -> addColumn(add);
      case Alteration.DropColumn drop -> dropColumn(drop);
      case Alteration.RenameColumn rename -> {
        alterColumn(
            rename.name(),
            c -> new ColumnDefinition(rename.newName(), c.type(), c.notNull(), c.defaultSql()));
        scope.changeRelation(
            relation,
            entry ->
                entry
                    .withComment(rename.name(), null)
                    .withComment(rename.newName(), entry.comments().get(rename.name())));
      }
      case Alteration.SetDefault set ->
          alterColumn(
              set.name(),
              c -> new ColumnDefinition(c.name(), c.type(), c.notNull(), set.defaultSql()));
      case Alteration.SetNotNull set -> {
        if (set.notNull()) {
          new TableRewrites(scope).requireNoNulls(relation, column(table(), set.name()).name());
        }
        alterColumn(
            set.name(),
            c -> new ColumnDefinition(c.name(), c.type(), set.notNull(), c.defaultSql()));
      }
      case Alteration.SetColumnType set -> setType(set);
      case Alteration.SetColumnModels set -> setModels(set);
      case Alteration.SetColumnRelease set -> setRelease(set.name(), set.function());
      case Alteration.SetOptions set -> set.options().forEach(this::setOption);
      case Alteration.ResetLocations _ -> {
        if (!relation.isOutside()) {
          throw SqlException.unsupported("changing a table's options");
        }
        new CatalogCommands(scope).setFolders(relation, Map.of());
      }
    }
  }

  private void setOption(String option, String value) {
    if (relation.body() instanceof RelationEntry.Stored
        && option.equals(RelationEntry.Stored.AUTO_OPTIMIZE)) {
      scope.changeRelation(
          relation,
          entry ->
              entry.withBody(
                  ((RelationEntry.Stored) entry.body()).withOptions(Map.of(option, value))));
      return;
    }
    if (!(relation.body() instanceof RelationEntry.External old)
        || !RelationEntry.External.OPTIONS.contains(option)) {
      throw SqlException.unsupported("changing a table's options");
    }
    RelationEntry.External changed = old.withOptions(Map.of(option, value));
    scope.changeRelation(relation, entry -> entry.withBody(changed));
  }

  /** That of a function is its signature. */
  private String storedName(String name) {
    if (!(relation.body() instanceof RelationEntry.Routine function)) {
      return name;
    }
    new Queries(scope).binder().requireFreeName(name, function.definition());
    return FunctionName.of(new QualifiedName(null, name), function.definition().parameterTypes())
        .name();
  }

  private void rename(String newName) {
    RelationEntry renamed = relation.withName(newName);
    scope.change(
        catalog -> {
          RelationCommands.add(catalog, catalog.latest(relation).withName(newName));
          catalog.remove(Keyspace.RELATIONS, relation.key());
          Dependents.update(catalog, relation, on -> on.withTarget(renamed.qualifiedName()));
        });
    if (relation.body() instanceof RelationEntry.Stored) {
      scope.transaction().changeTables().rename(relation.tableName(), renamed.tableName());
    }
  }

  private void setOwner(String owner) {
    scope.change(
        catalog -> {
          catalog.require(Keyspace.ROLES, owner);
          if (!catalog.latest(relation).access().owner().equals(owner)) {
            ColumnRelease.endFor(catalog, Set.of(relation.oid()));
          }
        });
    scope.changeRelation(relation, entry -> entry.withAccess(entry.access().withOwner(owner)));
  }

  private void addColumn(Alteration.AddColumn add) {
    Table before = table();
    ColumnDefinition column = add.column();
    if (find(before, column.name()).isPresent()) {
      if (scope.skips(add.ifNotExists(), () -> duplicateColumn(column.name()))) {
        return;
      }
      throw duplicateColumn(column.name());
    }
    scope
        .transaction()
        .changeTables()
        .columnsOf(before.name())
        .add(stored(new Queries(scope).binder().settleDefault(column)));
    if (column.defaultSql() != null || column.notNull()) {
      new TableRewrites(scope).rewriteAll(before, table());
    }
  }

  private void dropColumn(Alteration.DropColumn drop) {
    if (scope.skips(
        drop.ifExists() && find(table(), drop.name()).isEmpty(),
        () -> missingColumn(drop.name(), relation.name()))) {
      return;
    }
    String name = drop.name();
    int position = position(name);
    new ColumnPrivileges(scope, relation).forget(List.of(columnId(name)));
    // Staged first, so that a concurrent change which has moved the column fails as a conflict.
    scope.transaction().changeTables().columnsOf(relation.tableName()).drop(name);
    if (drop.cascade()) {
      new RelationCommands(scope)
          .cascadeTo(
              Premises.choose(
                  scope.transaction(),
                  "the views that use column " + name,
                  catalog -> Dependents.ofColumn(catalog, relation, position)));
      new RelationCommands(scope)
          .checkAndAnnounce(
              DependentPolicies.ofColumn(relation, position).drop(scope.transaction()));
    }
    requireUnused(position, SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "drop column " + name);
    scope.change(catalog -> Dependents.update(catalog, relation, on -> on.withDropped(position)));
    scope.changeRelation(relation, entry -> entry.withComment(name, null));
  }

  private void setType(Alteration.SetColumnType set) {
    Table before = table();
    scope.transaction().changeTables().relyOnColumns(before.name());
    requireUnused(
        position(set.name()),
        SqlState.FEATURE_NOT_SUPPORTED,
        "alter the type of column " + set.name());
    if (!column(before, set.name()).type().equals(set.type())) {
      if (before.indexes().stream()
          .anyMatch(index -> index.position(before) == position(set.name()))) {
        throw SqlException.unsupported("changing the type of a column that has an index");
      }
      String firstId = columnId(set.name());
      alterColumn(
          set.name(),
          c ->
              new ColumnDefinition(
                  c.name(), set.type(), c.notNull(), defaultOnceRetyped(c, set.type())));
      String newId = columnId(set.name());
      scope.change(catalog -> ColumnRule.noteNewId(catalog, relation.oid(), firstId, newId));
      new TableRewrites(scope).rewriteAll(before, table());
    }
  }

  /**
   * A quoted default was read in the column's type, and another type could read it otherwise. A
   * cast to {@code character} would cut it.
   */
  private static @Nullable String defaultOnceRetyped(TableColumn column, SqlType type) {
    String sql = column.defaultSql();
    SqlType old = column.type().unbounded();
    return sql != null
            && StatementParser.parseExpression(sql) instanceof Expression.UntypedLiteral
            && requireNonNullElse(old.element(), old).kind() != Kind.CHAR
            && !old.equals(type.unbounded())
            && Casts.allowed(old, type, CastContext.ASSIGNMENT)
        ? sql + "::" + old
        : sql;
  }

  private void setModels(Alteration.SetColumnModels set) {
    if (relation.isOutside()) {
      outsideRuleKeys(set).forEach(key -> setRule(key, set));
    } else {
      setRule(columnId(set.name()), set);
    }
  }

  private void setRelease(String column, @Nullable String function) {
    if (relation.body() instanceof RelationEntry.Stored) {
      scope.transaction().changeTables().relyOnColumns(relation.tableName());
    }
    String id = columnId(column);
    if (function == null) {
      scope.change(catalog -> ColumnReleases.reset(catalog, id));
    } else {
      ColumnReleases.set(scope, relation, id, function);
    }
  }

  /**
   * Registers a catalog's table, and gives the keys of a column's rule, by its id and by its name.
   */
  private List<String> outsideRuleKeys(Alteration.SetColumnModels set) {
    var tables = new OutsideTables(scope);
    tables.register(relation);
    ScanSource source = tables.require(relation);
    List<String> ids = scope.services().storage().columnIds(source);
    scope.change(
        catalog ->
            ColumnRule.removeIf(
                catalog,
                rule ->
                    rule.relation() == relation.oid()
                        && !rule.isByName()
                        && !ids.contains(rule.columnId())));
    String byName = ColumnRule.keyByName(source.name(), set.name());
    int position = Lists.transform(source.columns(), Column::name).indexOf(set.name());
    if (position >= 0) {
      return List.of(byName, ids.get(position));
    }
    if (scope.catalog().contains(ColumnRule.KEYSPACE, byName)) {
      return List.of(byName);
    }
    throw missingColumn(set.name(), relation.name());
  }

  private void setRule(String id, Alteration.SetColumnModels set) {
    if (relation.body() instanceof RelationEntry.Stored) {
      scope.transaction().changeTables().relyOnColumns(relation.tableName());
    }
    String written = set.models();
    scope.change(
        catalog -> {
          catalog.latest(relation);
          if (written != null) {
            Set<String> models =
                new TreeSet<>(
                    Splitter.on(',').trimResults().omitEmptyStrings().splitToList(written));
            models.forEach(model -> catalog.require(Keyspace.MODELS, model));
            String origin = relation.name() + "." + set.name();
            Set<String> releases =
                catalog.get(ColumnRule.KEYSPACE, id).map(ColumnRule::releases).orElse(Set.of());
            catalog.put(
                ColumnRule.KEYSPACE,
                id,
                new ColumnRule(id, relation.oid(), origin, models, releases));
          } else if (catalog.contains(ColumnRule.KEYSPACE, id)) {
            ColumnReleases.reset(catalog, id);
            catalog.remove(ColumnRule.KEYSPACE, id);
          }
        });
  }

  private String columnId(String name) {
    List<String> ids = ColumnRules.columnIds(scope, relation);
    int position =
        Lists.transform(StatementCatalog.columns(scope, relation), ColumnDefinition::name)
            .indexOf(name);
    if (position < 0) {
      throw missingColumn(name, relation.name());
    }
    return ids.get(position);
  }

  private void alterColumn(String name, Function<TableColumn, ColumnDefinition> change) {
    ColumnDefinition changed = change.apply(column(table(), name));
    if (!changed.name().equals(name) && find(table(), changed.name()).isPresent()) {
      throw duplicateColumn(changed.name());
    }
    scope
        .transaction()
        .changeTables()
        .columnsOf(relation.tableName())
        .alter(name, stored(new Queries(scope).binder().settleDefault(changed)));
  }

  private void requireUnused(int position, SqlState state, String action) {
    scope.change(
        catalog ->
            Dependents.requireNone(
                Dependents.ofColumn(catalog, relation, position),
                state,
                action + " of table " + relation.name()));
    scope.change(
        catalog ->
            DependentPolicies.ofColumn(relation, position)
                .requireNone(catalog, state, action + " of table " + relation.name()));
  }

  private int position(String name) {
    Table table = table();
    return table.columns().indexOf(column(table, name));
  }

  private Table table() {
    relation.refuseIfMaterialized();
    return scope.transaction().table(relation);
  }

  private static Optional<TableColumn> find(Table table, String name) {
    return table.columns().stream().filter(column -> column.name().equals(name)).findFirst();
  }

  private SqlException duplicateColumn(String name) {
    return new SqlException(
        SqlState.DUPLICATE_COLUMN,
        "column \"%s\" of relation \"%s\" already exists".formatted(name, relation.name()));
  }
}
