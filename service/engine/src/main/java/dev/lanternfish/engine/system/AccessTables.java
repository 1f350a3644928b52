package dev.lanternfish.engine.system;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ClusterSetting;
import dev.lanternfish.catalog.ColumnRule;
import dev.lanternfish.catalog.DefaultPrivileges;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.LocationEntry;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.ColumnRules;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.session.SessionInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tables of the system schema about who is connected, and the rules that they are under. */
final class AccessTables {
  private AccessTables() {}

  static List<BuiltInTable<?>> all() {
    return List.of(
        sessions(),
        defaultPrivileges(),
        clusterSettings(),
        columnModels(),
        catalogs(),
        tableLocations(),
        locations());
  }

  private record GivenFolder(String catalog, String table, String folder) {}

  private static BuiltInTable<GivenFolder> tableLocations() {
    return BuiltInTable.inSystem("table_locations", AccessTables::givenFolders)
        .text("catalog_name", GivenFolder::catalog)
        .text("table_name", GivenFolder::table)
        .text("location", GivenFolder::folder);
  }

  private static List<GivenFolder> givenFolders(StatementScope scope) {
    List<GivenFolder> all = new ArrayList<>();
    for (CatalogEntry lake : visibleCatalogs(scope)) {
      lake.folders()
          .forEach(
              (table, folders) ->
                  folders.forEach(folder -> all.add(new GivenFolder(lake.name(), table, folder))));
    }
    return all;
  }

  private static List<CatalogEntry> visibleCatalogs(StatementScope scope) {
    return scope.principal().administrator()
        ? scope.catalog().list(CatalogEntry.KEYSPACE)
        : List.of();
  }

  private static BuiltInTable<CatalogEntry> catalogs() {
    BuiltInTable<CatalogEntry> table =
        BuiltInTable.inSystem("catalogs", AccessTables::visibleCatalogs)
            .text("name", CatalogEntry::name);
    for (String option :
        List.of(
            "type",
            "uri",
            "warehouse",
            "token_env",
            "credential_env",
            "token_url",
            "scope",
            "vended_credentials",
            "lossy",
            "password_env",
            "connections",
            CatalogEntry.LOCATIONS)) {
      table = table.text(option, catalog -> catalog.options().get(option));
    }
    return table;
  }

  /** Those that the user may use. */
  private static BuiltInTable<LocationEntry> locations() {
    return BuiltInTable.inSystem(
            "locations",
            scope ->
                scope.catalog().list(LocationEntry.KEYSPACE).stream()
                    .filter(
                        each ->
                            new RequiredPrivilege.OnLocation(each.name(), each.url())
                                .isMet(scope.catalog(), scope.principal()))
                    .toList())
        .text("name", LocationEntry::name)
        .text("url", LocationEntry::url)
        .text("owner", location -> location.access().owner())
        .text("granted_to", location -> String.join(", ", location.access().grants().keySet()));
  }

  private static BuiltInTable<SessionInfo> sessions() {
    return BuiltInTable.inSystem(
            "sessions",
            scope -> SessionInfo.list(scope.services().coordinators(), scope.sessionUser()))
        .integer("pid", SessionInfo::processId)
        .text("user_name", SessionInfo::user)
        .text("client", SessionInfo::client)
        .text("state", SessionInfo::state)
        .instant("state_since", SessionInfo::since)
        .text("application_name", SessionInfo::application)
        .text("coordinator", SessionInfo::coordinator)
        .instant("connected_at", SessionInfo::connected);
  }

  private record DefaultGrant(DefaultPrivileges defaults, String grantee) {}

  private static BuiltInTable<DefaultGrant> defaultPrivileges() {
    return BuiltInTable.inSystem(
            "default_privileges",
            scope -> {
              Principal viewer = scope.principal();
              return DefaultPrivileges.all(scope.catalog()).stream()
                  .filter(each -> viewer.owns(each.access()))
                  .flatMap(
                      each ->
                          each.access().grants().keySet().stream()
                              .map(grantee -> new DefaultGrant(each, grantee)))
                  .toList();
            })
        .text("creator", row -> row.defaults().access().owner())
        .text("schema_name", row -> Strings.emptyToNull(row.defaults().schema()))
        .text("grantee", DefaultGrant::grantee)
        .column(
            "privileges",
            SqlType.arrayOf(SqlType.TEXT),
            row ->
                row.defaults().access().of(row.grantee()).stream()
                    .map(Enum::name)
                    .sorted()
                    .toList());
  }

  private static BuiltInTable<Map.Entry<String, String>> clusterSettings() {
    return BuiltInTable.inSystem(
            "cluster_settings",
            scope ->
                Arrays.stream(ClusterSetting.values())
                    .filter(_ -> scope.principal().administrator())
                    .map(setting -> Map.entry(setting.sqlName(), setting.get(scope.catalog())))
                    .toList())
        .text("name", Map.Entry::getKey)
        .text("value", Map.Entry::getValue);
  }

  private record RuledColumn(
      RelationInfo table, String name, ColumnRule rule, @Nullable String releasedBy) {
    RuledColumn(RelationInfo table, String name, ColumnRule rule, CatalogView catalog) {
      this(
          table,
          name,
          rule,
          rule.releaser(catalog)
              .flatMap(
                  oid ->
                      catalog.list(Keyspace.RELATIONS).stream()
                          .filter(each -> each.oid() == oid)
                          .findAny())
              .map(function -> function.qualifiedName().toString())
              .orElse(null));
    }
  }

  private static BuiltInTable<RuledColumn> columnModels() {
    return BuiltInTable.inSystem("column_models", AccessTables::ruledColumns)
        .text("schema_name", column -> column.table().schema())
        .text("table_name", column -> column.table().simpleName())
        .text("column_name", RuledColumn::name)
        .column(
            "models",
            SqlType.arrayOf(SqlType.TEXT),
            column -> column.rule().models().stream().sorted().toList())
        .text("origin", column -> column.rule().origin())
        .text("released_by", RuledColumn::releasedBy);
  }

  private static List<RuledColumn> ruledColumns(StatementScope scope) {
    CatalogView catalog = scope.catalog();
    Set<Integer> ruled =
        catalog.list(ColumnRule.KEYSPACE).stream()
            .map(ColumnRule::relation)
            .collect(Collectors.toSet());
    List<RuledColumn> all = new ArrayList<>();
    for (RelationInfo table : RelationInfo.where(scope, each -> ruled.contains(each.oid()))) {
      if (requireNonNull(table.entry()).isOutside()) {
        // By the names that they were set on, so that the catalog need not be asked.
        catalog.list(ColumnRule.KEYSPACE).stream()
            .filter(rule -> rule.relation() == table.oid() && rule.isByName())
            .forEach(rule -> all.add(new RuledColumn(table, rule.columnName(), rule, catalog)));
        continue;
      }
      Streams.forEachPair(
          table.columns().stream(),
          ColumnRules.columnIds(scope, requireNonNull(table.entry())).stream(),
          (column, id) ->
              catalog
                  .get(ColumnRule.KEYSPACE, id)
                  .ifPresent(
                      rule -> all.add(new RuledColumn(table, column.name(), rule, catalog))));
    }
    return all;
  }
}
