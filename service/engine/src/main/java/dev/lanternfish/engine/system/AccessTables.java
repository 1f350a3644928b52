package dev.lanternfish.engine.system;

import com.google.common.base.Strings;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.catalog.ClusterSetting;
import dev.lanternfish.engine.catalog.DefaultPrivileges;
import dev.lanternfish.engine.catalog.Principal;
import dev.lanternfish.engine.session.SessionInfo;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The tables of the system schema about who is connected, and the rules that they are under. */
final class AccessTables {
  private AccessTables() {}

  static List<BuiltInTable<?>> all() {
    return List.of(sessions(), defaultPrivileges(), clusterSettings());
  }

  private static BuiltInTable<SessionInfo> sessions() {
    return BuiltInTable.inSystem(
            "sessions",
            scope -> SessionInfo.list(scope.services().coordinators(), scope.principal()))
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
}
