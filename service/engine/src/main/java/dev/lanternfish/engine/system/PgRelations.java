package dev.lanternfish.engine.system;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.OutsideTables;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.engine.system.RelationInfo.Attribute;
import dev.lanternfish.pgwire.WireTypes;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tables of pg_catalog that describe schemas, relations and columns. */
final class PgRelations {
  private static final SqlType TEXTS = SqlType.arrayOf(SqlType.TEXT);

  /** In the order in which PostgreSQL prints them. */
  private static final Map<Privilege, String> ACL_LETTERS =
      ImmutableMap.of(
          Privilege.INSERT,
          "a",
          Privilege.SELECT,
          "r",
          Privilege.UPDATE,
          "w",
          Privilege.DELETE,
          "d",
          Privilege.TRUNCATE,
          "D",
          Privilege.USAGE,
          "U",
          Privilege.CREATE,
          "C");

  private record Comment(int catalog, int relation, int column, String text) {}

  private PgRelations() {}

  static List<BuiltInTable<?>> all() {
    return List.of(
        namespaces(),
        classes(),
        attributes(),
        defaults(),
        descriptions(),
        tables(),
        views(),
        materializedViews(),
        PgPolicies.policy(),
        PgPolicies.policies());
  }

  static String letterOf(Privilege privilege) {
    return Objects.requireNonNull(ACL_LETTERS.get(privilege));
  }

  /** Those that the user may use or create in. The catalogs show nothing of the others. */
  static List<SchemaEntry> schemas(StatementScope scope) {
    Principal user = scope.principal();
    List<SchemaEntry> schemas = new ArrayList<>(scope.catalog().list(Keyspace.SCHEMAS));
    schemas.removeIf(
        schema ->
            !user.may(Privilege.CREATE, schema.access())
                && (schema.inOutsideCatalog() || !user.may(Privilege.USAGE, schema.access())));
    Set<String> listed = schemas.stream().map(SchemaEntry::name).collect(Collectors.toSet());
    SystemCatalog.SCHEMAS.forEach(
        name ->
            schemas.add(
                new SchemaEntry(
                    name,
                    Access.ownedBy(Bootstrap.ADMINISTRATOR)
                        .grant(Access.PUBLIC, Set.of(Privilege.USAGE)))));
    new OutsideTables(scope)
        .visible().stream()
            .map(RelationEntry::schema)
            .distinct()
            .filter(name -> !listed.contains(name))
            .map(SchemaEntry::outside)
            .forEach(schemas::add);
    String temporary = scope.names().temporarySchema();
    if (!scope.catalog().list(Keyspace.RELATIONS, temporary).isEmpty()) {
      schemas.add(new SchemaEntry(temporary, Access.ownedBy(scope.caller().viewer().user())));
    }
    return schemas;
  }

  private static BuiltInTable<SchemaEntry> namespaces() {
    return BuiltInTable.inPgCatalog("pg_namespace", PgRelations::schemas)
        .oid("oid", schema -> Oids.schema(schema.name()))
        .name("nspname", SchemaEntry::name)
        .oid("nspowner", schema -> Oids.role(schema.access().owner()))
        .column("nspacl", TEXTS, schema -> acl(schema.access(), Access.ON_SCHEMAS));
  }

  private static BuiltInTable<RelationInfo> classes() {
    return BuiltInTable.inPgCatalog("pg_class", RelationInfo::all)
        .oid("oid", RelationInfo::oid)
        .name("relname", RelationInfo::simpleName)
        .oid("relnamespace", relation -> Oids.schema(relation.schema()))
        .oid("relowner", relation -> Oids.role(relation.access().owner()))
        .oid("relam", relation -> relation.isView() ? 0 : Oids.ACCESS_METHOD)
        .text(
            "relkind", relation -> relation.isView() ? "v" : relation.isMaterialized() ? "m" : "r")
        .text("relpersistence", relation -> relation.isTemporary() ? "t" : "p")
        .column("relnatts", SqlType.SMALLINT, relation -> relation.columns().size())
        .column(
            "reltuples",
            SqlType.REAL,
            relation -> (double) (float) relation.size(Table::rows).orElse(-1L))
        .column("relacl", TEXTS, relation -> acl(relation.access(), Access.ON_RELATIONS))
        .constant(SqlType.OID, 0, "reltype reloftype relfilenode reltablespace reltoastrelid")
        .constant(SqlType.INTEGER, 0, "relpages relallvisible")
        .constant(SqlType.SMALLINT, 0, "relchecks")
        .constant(
            SqlType.BOOLEAN,
            false,
            "relhasindex relisshared relhastriggers relhassubclass relispartition")
        .bool("relrowsecurity", relation -> relation.access().rowSecurity().enabled())
        .bool("relforcerowsecurity", relation -> relation.access().rowSecurity().forced())
        .bool("relispopulated", RelationInfo::isPopulated)
        .constant(SqlType.TEXT, "d", "relreplident")
        .constant(SqlType.TEXT, null, "relpartbound")
        .bool("relhasrules", RelationInfo::isView)
        .column("reloptions", TEXTS, RelationInfo::options);
  }

  /** In the text form of PostgreSQL's aclitem, and NULL where nothing has been granted. */
  private static @Nullable List<String> acl(Access access, Set<Privilege> possible) {
    return acl(access, access.withOwnersGrant(possible));
  }

  private static @Nullable List<String> acl(Access access, Map<String, Set<Privilege>> listed) {
    if (access.grants().isEmpty()) {
      return null;
    }
    return listed.entrySet().stream()
        .map(
            grant ->
                "%s=%s/%s"
                    .formatted(
                        grant.getKey().equals(Access.PUBLIC) ? "" : grant.getKey(),
                        String.join(
                            "", Maps.filterKeys(ACL_LETTERS, grant.getValue()::contains).values()),
                        access.owner()))
        .toList();
  }

  private static List<Attribute> attributes(StatementScope scope) {
    return RelationInfo.attributes(RelationInfo.all(scope));
  }

  private static BuiltInTable<Attribute> attributes() {
    return BuiltInTable.inPgCatalog("pg_attribute", PgRelations::attributes)
        .oid("attrelid", attribute -> attribute.relation().oid())
        .name("attname", attribute -> attribute.column().name())
        .oid("atttypid", attribute -> attribute.type().oid())
        .column("attlen", SqlType.SMALLINT, attribute -> WireTypes.length(attribute.type()))
        .column("attnum", SqlType.SMALLINT, Attribute::number)
        .integer("attndims", attribute -> attribute.type().kind() == Kind.ARRAY ? 1 : 0)
        .integer("atttypmod", attribute -> WireTypes.modifier(attribute.type()))
        .bool("attnotnull", attribute -> attribute.column().notNull())
        .bool("atthasdef", attribute -> attribute.column().defaultSql() != null)
        .text("attstorage", attribute -> WireTypes.length(attribute.type()) < 0 ? "x" : "p")
        .oid("attcollation", attribute -> PgTypes.collation(attribute.type()))
        .constant(SqlType.INTEGER, -1, "attstattarget")
        .constant(SqlType.INTEGER, 0, "attinhcount")
        .constant(SqlType.TEXT, "", "attidentity attgenerated attcompression")
        .constant(SqlType.BOOLEAN, false, "attisdropped atthasmissing")
        .constant(SqlType.BOOLEAN, true, "attislocal")
        .column("attacl", TEXTS, attribute -> acl(attribute.access(), attribute.access().grants()))
        .constant(TEXTS, null, "attoptions attfdwoptions");
  }

  private static BuiltInTable<Attribute> defaults() {
    return BuiltInTable.inPgCatalog(
            "pg_attrdef",
            scope ->
                attributes(scope).stream()
                    .filter(each -> each.column().defaultSql() != null)
                    .toList())
        .oid("adrelid", attribute -> attribute.relation().oid())
        .column("adnum", SqlType.SMALLINT, Attribute::number)
        .text("adbin", attribute -> attribute.column().defaultSql());
  }

  private static BuiltInTable<Comment> descriptions() {
    return BuiltInTable.inPgCatalog("pg_description", PgRelations::comments)
        .oid("objoid", Comment::relation)
        .oid("classoid", Comment::catalog)
        .integer("objsubid", Comment::column)
        .text("description", Comment::text);
  }

  private static List<Comment> comments(StatementScope scope) {
    List<Comment> comments = new ArrayList<>();
    for (RelationInfo relation : RelationInfo.where(scope, each -> !each.comments().isEmpty())) {
      List<String> columns = Lists.transform(relation.columns(), ColumnDefinition::name);
      relation
          .comments()
          .forEach(
              (column, text) ->
                  comments.add(
                      new Comment(
                          Oids.PG_CLASS, relation.oid(), columns.indexOf(column) + 1, text)));
    }
    int procedures = Oids.builtIn(new QualifiedName(SystemCatalog.PG_CATALOG, "pg_proc"));
    for (RelationEntry function : RelationInfo.functions(scope)) {
      function
          .comments()
          .values()
          .forEach(text -> comments.add(new Comment(procedures, function.oid(), 0, text)));
    }
    return comments;
  }

  private static BuiltInTable<RelationInfo> tables() {
    return BuiltInTable.inPgCatalog(
            "pg_tables",
            scope -> RelationInfo.where(scope, each -> !each.isView() && !each.isMaterialized()))
        .name("schemaname", RelationInfo::schema)
        .name("tablename", RelationInfo::simpleName)
        .name("tableowner", relation -> relation.access().owner())
        .constant(SqlType.NAME, null, "tablespace")
        .constant(SqlType.BOOLEAN, false, "hasindexes hasrules hastriggers")
        .bool("rowsecurity", relation -> relation.access().rowSecurity().enabled());
  }

  private static BuiltInTable<RelationInfo> views() {
    return BuiltInTable.inPgCatalog("pg_views", RelationInfo::views)
        .name("schemaname", RelationInfo::schema)
        .name("viewname", RelationInfo::simpleName)
        .name("viewowner", relation -> relation.access().owner())
        .text("definition", RelationInfo::viewSql);
  }

  private static BuiltInTable<RelationInfo> materializedViews() {
    return BuiltInTable.inPgCatalog(
            "pg_matviews", scope -> RelationInfo.where(scope, RelationInfo::isMaterialized))
        .name("schemaname", RelationInfo::schema)
        .name("matviewname", RelationInfo::simpleName)
        .name("matviewowner", relation -> relation.access().owner())
        .constant(SqlType.NAME, null, "tablespace")
        .constant(SqlType.BOOLEAN, false, "hasindexes")
        .bool("ispopulated", RelationInfo::isPopulated)
        .text("definition", RelationInfo::viewSql);
  }
}
