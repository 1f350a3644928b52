package dev.lanternfish.engine.system;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.ColumnPrivileges;
import dev.lanternfish.engine.query.OutsideTables;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.statement.AccessStatement;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table or view, built in or not, as the catalogs describe it. */
record RelationInfo(StatementScope scope, QualifiedName name, @Nullable RelationEntry entry) {
  /**
   * One of a relation's columns, numbered from 1.
   *
   * @param access the grants on this column alone
   */
  record Attribute(RelationInfo relation, int number, ColumnDefinition column, Access access) {
    SqlType type() {
      return column.type();
    }
  }

  /** Leaves out other sessions' temporary relations, and schemas that the user cannot use. */
  static List<RelationInfo> all(StatementScope scope) {
    return Stream.concat(
            BuiltInTables.all().stream()
                .map(table -> new RelationInfo(scope, table.qualifiedName(), null)),
            entries(scope)
                .filter(entry -> entry.routine().isEmpty())
                .map(entry -> new RelationInfo(scope, entry.qualifiedName(), entry)))
        .toList();
  }

  static List<RelationEntry> functions(StatementScope scope) {
    return entries(scope).filter(entry -> entry.routine().isPresent()).toList();
  }

  private static Stream<RelationEntry> entries(StatementScope scope) {
    Set<String> schemas =
        PgRelations.schemas(scope).stream().map(SchemaEntry::name).collect(Collectors.toSet());
    return Stream.concat(
        scope.catalog().list(Keyspace.RELATIONS).stream()
            .filter(entry -> !entry.isOutside() && schemas.contains(entry.schema())),
        new OutsideTables(scope).visible().stream());
  }

  static List<RelationInfo> where(StatementScope scope, Predicate<RelationInfo> condition) {
    return all(scope).stream().filter(condition).toList();
  }

  static List<RelationInfo> views(StatementScope scope) {
    return where(scope, RelationInfo::isView);
  }

  /** The relations that a bare name finds. */
  static List<RelationInfo> visible(StatementScope scope) {
    List<String> path = scope.names().visibleSchemas();
    Map<String, RelationInfo> byName = new HashMap<>();
    where(scope, relation -> path.contains(relation.schema())).stream()
        .sorted(Comparator.comparingInt(relation -> path.indexOf(relation.schema())))
        .forEach(relation -> byName.putIfAbsent(relation.simpleName(), relation));
    return List.copyOf(byName.values());
  }

  static List<Attribute> attributes(List<RelationInfo> relations) {
    List<Attribute> attributes = new ArrayList<>();
    for (RelationInfo relation : relations) {
      Access access = relation.access();
      List<String> keys = relation.keysOfGrants();
      int number = 0;
      for (ColumnDefinition column : relation.columns()) {
        var own =
            keys.isEmpty() ? Access.ownedBy(access.owner()) : access.onColumn(keys.get(number));
        attributes.add(new Attribute(relation, ++number, column, own));
      }
    }
    return attributes;
  }

  /** Empty if no column has a grant, or the table is damaged. */
  private List<String> keysOfGrants() {
    if (entry == null || entry.access().columns().isEmpty()) {
      return List.of();
    }
    var columns = new ColumnPrivileges(scope, entry);
    return isView() ? columns.keys() : stored(_ -> columns.keys()).orElse(List.of());
  }

  int oid() {
    return entry == null ? Oids.builtIn(name) : entry.oid();
  }

  String schema() {
    return requireNonNull(name.schema());
  }

  String simpleName() {
    return name.name();
  }

  Access access() {
    return entry == null
        ? Access.ownedBy(Bootstrap.ADMINISTRATOR)
            .grant(Access.PUBLIC, Set.of(AccessStatement.Privilege.SELECT))
        : entry.access();
  }

  /** What the statement's user may do with it. */
  List<String> privileges() {
    Principal user = scope.principal();
    return Access.ON_RELATIONS.stream()
        .filter(each -> user.may(each, access()))
        .map(Enum::name)
        .toList();
  }

  boolean isView() {
    return entry != null && entry.body() instanceof RelationEntry.View;
  }

  boolean isMaterialized() {
    return entry != null && entry.materialized().isPresent();
  }

  boolean isPopulated() {
    return entry == null || !entry.awaitsRefresh();
  }

  boolean isTemporary() {
    return entry != null && entry.temporary();
  }

  @Nullable String viewSql() {
    return entry != null && entry.query().orElse(null) instanceof RelationEntry.View view
        ? ShownQuery.of(scope, view)
        : null;
  }

  /** The tables and views, other than built-in ones, that this view names. */
  List<RelationInfo> reads() {
    return entry != null && entry.query().orElse(null) instanceof RelationEntry.View view
        ? view.reads(scope.catalog()).stream()
            .filter(read -> read.routine().isEmpty())
            .map(read -> new RelationInfo(scope, read.qualifiedName(), read))
            .toList()
        : List.of();
  }

  /** Such as {@code partitioning=month("at")}, or null if it has none. */
  @Nullable List<String> options() {
    Map<String, String> options = stored(Table::options).orElse(Map.of());
    return options.isEmpty()
        ? null
        : options.entrySet().stream()
            .map(option -> option.getKey() + "=" + option.getValue())
            .toList();
  }

  Map<String, String> comments() {
    return entry == null ? Map.of() : entry.comments();
  }

  /** Reads the table's metadata from the store, as {@link #columns} does. */
  <T> Optional<T> stored(Function<Table, T> property) {
    return Optional.ofNullable(entry)
        .filter(relation -> relation.body() instanceof RelationEntry.Stored)
        .flatMap(relation -> scope.transaction().describe(relation, property));
  }

  /** Only for a user who may read the table. To a view's reader it would count the hidden rows. */
  <T> Optional<T> size(Function<Table, T> measure) {
    return scope.principal().mayReadAll(access()) ? stored(measure) : Optional.empty();
  }

  boolean isStored() {
    return entry != null && entry.body() instanceof RelationEntry.Stored;
  }

  List<ColumnDefinition> columns() {
    return entry == null
        ? BuiltInTables.find(name).orElseThrow().source().columns().stream()
            .map(ColumnDefinition::of)
            .toList()
        : StatementCatalog.columns(scope, entry);
  }
}
