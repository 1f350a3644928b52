package dev.lanternfish.engine.system;

import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The tables of pg_catalog that describe the database, its roles and the session's settings. */
final class PgServerTables {
  private static final SqlType TEXTS = SqlType.arrayOf(SqlType.TEXT);
  private static final int UTF8 = 6;

  private record Membership(String role, String member) {}

  private PgServerTables() {}

  static List<BuiltInTable<?>> all() {
    return List.of(
        roles(),
        users(),
        members(),
        database(),
        settings(),
        accessMethods(),
        collations(),
        characterSets());
  }

  private static BuiltInTable<String> characterSets() {
    return new BuiltInTable<>(
            SystemCatalog.INFORMATION_SCHEMA, "character_sets", _ -> List.of("UTF8"))
        .constant(SqlType.NAME, null, "character_set_catalog character_set_schema")
        .name("character_set_name", only -> only)
        .constant(SqlType.NAME, "UCS", "character_repertoire")
        .name("form_of_use", only -> only);
  }

  private static List<RoleEntry> roles(StatementScope scope) {
    return scope.catalog().list(Keyspace.ROLES);
  }

  private static BuiltInTable<RoleEntry> roles() {
    return BuiltInTable.inPgCatalog("pg_roles", PgServerTables::roles)
        .name("rolname", RoleEntry::name)
        .bool("rolsuper", RoleEntry::superuser)
        .constant(SqlType.BOOLEAN, true, "rolinherit")
        .bool("rolcreaterole", RoleEntry::superuser)
        .bool("rolcanlogin", RoleEntry::login)
        .constant(SqlType.BOOLEAN, false, "rolcreatedb rolreplication rolbypassrls")
        .constant(SqlType.INTEGER, -1, "rolconnlimit")
        .constant(SqlType.TEXT, "********", "rolpassword")
        .constant(SqlType.TIMESTAMPTZ, null, "rolvaliduntil")
        .oid("oid", role -> Oids.role(role.name()));
  }

  private static BuiltInTable<RoleEntry> users() {
    return BuiltInTable.inPgCatalog(
            "pg_user", scope -> roles(scope).stream().filter(RoleEntry::login).toList())
        .name("usename", RoleEntry::name)
        .oid("usesysid", role -> Oids.role(role.name()))
        .bool("usesuper", RoleEntry::superuser)
        .constant(SqlType.BOOLEAN, false, "usecreatedb userepl usebypassrls");
  }

  private static BuiltInTable<Membership> members() {
    return BuiltInTable.inPgCatalog(
            "pg_auth_members",
            scope ->
                roles(scope).stream()
                    .flatMap(
                        member ->
                            member.memberOf().stream()
                                .map(role -> new Membership(role, member.name())))
                    .toList())
        .oid("roleid", membership -> Oids.role(membership.role()))
        .oid("member", membership -> Oids.role(membership.member()))
        .constant(SqlType.OID, Oids.role(Bootstrap.ADMINISTRATOR), "grantor")
        .constant(SqlType.BOOLEAN, false, "admin_option");
  }

  private static BuiltInTable<String> database() {
    return single("pg_database", Oids.DATABASE, "datname", QualifiedName.DATABASE)
        .constant(SqlType.OID, Oids.role(Bootstrap.ADMINISTRATOR), "datdba")
        .constant(SqlType.INTEGER, UTF8, "encoding")
        .constant(SqlType.TEXT, "c", "datlocprovider")
        .constant(SqlType.BOOLEAN, false, "datistemplate")
        .constant(SqlType.BOOLEAN, true, "datallowconn")
        .constant(SqlType.INTEGER, -1, "datconnlimit")
        .constant(SqlType.OID, 0, "dattablespace")
        .constant(SqlType.TEXT, "C", "datcollate datctype")
        .constant(SqlType.TEXT, null, "daticulocale")
        .constant(TEXTS, null, "datacl");
  }

  private static BuiltInTable<Map.Entry<String, String>> settings() {
    return BuiltInTable.inPgCatalog(
            "pg_settings",
            scope ->
                Arrays.stream(Setting.values())
                    .map(
                        setting ->
                            Map.entry(setting.sqlName(), scope.caller().settings().get(setting)))
                    .toList())
        .text("name", Map.Entry::getKey)
        .text("setting", Map.Entry::getValue);
  }

  private static BuiltInTable<String> accessMethods() {
    return single(
            "pg_am",
            Oids.ACCESS_METHOD,
            "amname",
            Settings.DEFAULT.get(Setting.DEFAULT_TABLE_ACCESS_METHOD))
        .constant(SqlType.TEXT, "t", "amtype");
  }

  private static BuiltInTable<String> collations() {
    return single("pg_collation", Oids.DEFAULT_COLLATION, "collname", "default")
        .constant(SqlType.OID, Oids.schema(SystemCatalog.PG_CATALOG), "collnamespace");
  }

  static BuiltInTable<String> single(String table, int oid, String nameColumn, String name) {
    return BuiltInTable.inPgCatalog(table, _ -> List.of(name))
        .constant(SqlType.OID, oid, "oid")
        .name(nameColumn, only -> only);
  }
}
