package dev.lanternfish.engine.system;

import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.ColumnGrants;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.engine.system.RelationInfo.Attribute;
import dev.lanternfish.pgwire.WireTypes;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The SQL standard's catalog. It lists only the relations that the user has some right to. */
final class InformationSchema {
  private record Grant(
      RelationInfo relation, @Nullable String column, String grantee, Privilege privilege) {}

  private InformationSchema() {}

  static List<BuiltInTable<?>> all() {
    return List.of(
        schemata(),
        tables(),
        views(),
        columns(),
        grants("table_privileges", _ -> true),
        grants("role_table_grants", role -> !role.equals(Access.PUBLIC)),
        columnGrants("column_privileges", _ -> true),
        columnGrants("role_column_grants", role -> !role.equals(Access.PUBLIC)));
  }

  private static List<RelationInfo> accessible(StatementScope scope) {
    Principal user = scope.principal();
    return RelationInfo.where(
        scope,
        relation ->
            Access.ON_RELATIONS.stream()
                .anyMatch(each -> user.may(each, relation.access(), ColumnGrants.ANY)));
  }

  private static List<Attribute> accessibleColumns(StatementScope scope) {
    Principal user = scope.principal();
    return RelationInfo.attributes(accessible(scope)).stream()
        .filter(
            column ->
                Privilege.ON_COLUMNS.stream()
                    .anyMatch(
                        each ->
                            user.may(each, column.relation().access())
                                || user.may(each, column.access())))
        .toList();
  }

  /** A table whose first three columns name a relation. */
  private static <T> BuiltInTable<T> aboutRelations(
      String name, Function<StatementScope, List<T>> items, Function<T, RelationInfo> relation) {
    return new BuiltInTable<>(SystemCatalog.INFORMATION_SCHEMA, name, items)
        .constant(SqlType.NAME, QualifiedName.DATABASE, "table_catalog")
        .name("table_schema", item -> relation.apply(item).schema())
        .name("table_name", item -> relation.apply(item).simpleName());
  }

  private static BuiltInTable<SchemaEntry> schemata() {
    return new BuiltInTable<>(SystemCatalog.INFORMATION_SCHEMA, "schemata", PgRelations::schemas)
        .constant(SqlType.NAME, QualifiedName.DATABASE, "catalog_name")
        .name("schema_name", SchemaEntry::name)
        .name("schema_owner", schema -> schema.access().owner());
  }

  private static BuiltInTable<RelationInfo> tables() {
    return aboutRelations(
            "tables",
            scope -> accessible(scope).stream().filter(each -> !each.isMaterialized()).toList(),
            Function.identity())
        .text(
            "table_type",
            relation ->
                relation.isTemporary()
                    ? "LOCAL TEMPORARY"
                    : relation.isView() ? "VIEW" : "BASE TABLE")
        .constant(SqlType.NAME, null, "self_referencing_column_name")
        .constant(SqlType.TEXT, null, "reference_generation")
        .constant(
            SqlType.NAME,
            null,
            "user_defined_type_catalog user_defined_type_schema user_defined_type_name")
        .text("is_insertable_into", relation -> yesOrNo(relation.isStored()))
        .constant(SqlType.TEXT, "NO", "is_typed")
        .constant(SqlType.TEXT, null, "commit_action");
  }

  private static BuiltInTable<RelationInfo> views() {
    return aboutRelations(
            "views",
            scope -> accessible(scope).stream().filter(RelationInfo::isView).toList(),
            Function.identity())
        .text("view_definition", RelationInfo::viewSql)
        .constant(SqlType.TEXT, "NONE", "check_option")
        .constant(
            SqlType.TEXT,
            "NO",
            "is_updatable is_insertable_into is_trigger_updatable is_trigger_deletable is_trigger_insertable_into");
  }

  private static BuiltInTable<Attribute> columns() {
    return aboutRelations("columns", InformationSchema::accessibleColumns, Attribute::relation)
        .name("column_name", attribute -> attribute.column().name())
        .integer("ordinal_position", Attribute::number)
        .text("column_default", attribute -> attribute.column().defaultSql())
        .text("is_nullable", attribute -> yesOrNo(!attribute.column().notNull()))
        .text(
            "data_type",
            attribute ->
                attribute.type().kind() == Kind.ARRAY ? "ARRAY" : attribute.type().kind().sqlName())
        .integer(
            "character_maximum_length",
            attribute -> PgTypes.isString(attribute.type()) ? bound(attribute.type()) : null)
        .integer("character_octet_length", attribute -> octets(attribute.type()))
        .integer("numeric_precision", attribute -> precision(attribute.type()))
        .integer("numeric_precision_radix", attribute -> radix(attribute.type()))
        .integer("numeric_scale", attribute -> scale(attribute.type()))
        .integer("datetime_precision", attribute -> fractionalDigits(attribute.type()))
        .constant(SqlType.TEXT, null, "interval_type")
        .constant(SqlType.INTEGER, null, "interval_precision")
        .constant(
            SqlType.NAME,
            null,
            "character_set_catalog character_set_schema character_set_name collation_catalog"
                + " collation_schema collation_name domain_catalog domain_schema domain_name")
        .constant(SqlType.NAME, QualifiedName.DATABASE, "udt_catalog")
        .constant(SqlType.NAME, SystemCatalog.PG_CATALOG, "udt_schema")
        .name("udt_name", attribute -> PgTypes.catalogName(attribute.type()))
        .constant(SqlType.NAME, null, "scope_catalog scope_schema scope_name")
        .constant(SqlType.INTEGER, null, "maximum_cardinality")
        .name("dtd_identifier", attribute -> Integer.toString(attribute.number()))
        .constant(SqlType.TEXT, "NO", "is_self_referencing is_identity")
        .constant(
            SqlType.TEXT,
            null,
            "identity_generation identity_start identity_increment identity_maximum identity_minimum")
        .constant(SqlType.TEXT, "NO", "identity_cycle")
        .constant(SqlType.TEXT, "NEVER", "is_generated")
        .constant(SqlType.TEXT, null, "generation_expression")
        .text("is_updatable", attribute -> yesOrNo(attribute.relation().isStored()));
  }

  private static BuiltInTable<Grant> grants(String name, Predicate<String> counts) {
    return withPrivilege(aboutGrants(name, scope -> grants(scope, counts)))
        .text("with_hierarchy", grant -> yesOrNo(grant.privilege() == Privilege.SELECT));
  }

  private static BuiltInTable<Grant> columnGrants(String name, Predicate<String> counts) {
    return withPrivilege(
        aboutGrants(name, scope -> columnGrants(scope, counts)).name("column_name", Grant::column));
  }

  private static BuiltInTable<Grant> aboutGrants(
      String name, Function<StatementScope, List<Grant>> items) {
    return new BuiltInTable<>(SystemCatalog.INFORMATION_SCHEMA, name, items)
        .name("grantor", grant -> grant.relation().access().owner())
        .name(
            "grantee", grant -> grant.grantee().equals(Access.PUBLIC) ? "PUBLIC" : grant.grantee())
        .constant(SqlType.NAME, QualifiedName.DATABASE, "table_catalog")
        .name("table_schema", grant -> grant.relation().schema())
        .name("table_name", grant -> grant.relation().simpleName());
  }

  private static BuiltInTable<Grant> withPrivilege(BuiltInTable<Grant> table) {
    return table
        .text("privilege_type", grant -> grant.privilege().name())
        .text(
            "is_grantable",
            grant -> yesOrNo(grant.grantee().equals(grant.relation().access().owner())));
  }

  /**
   * The grants that one of the user's roles gave or got.
   *
   * @param counts whether a grantee counts as a role of the user's
   */
  private static List<Grant> grants(StatementScope scope, Predicate<String> counts) {
    Principal user = scope.principal();
    List<Grant> grants = new ArrayList<>();
    for (RelationInfo relation : RelationInfo.all(scope)) {
      listed(relation, null, relation.access().withOwnersGrant(Access.ON_RELATIONS), user, counts)
          .forEach(grants::add);
    }
    return grants;
  }

  /** The same for each column, which has its relation's grants too. */
  private static List<Grant> columnGrants(StatementScope scope, Predicate<String> counts) {
    Principal user = scope.principal();
    return accessibleColumns(scope).stream()
        .flatMap(
            each ->
                Stream.of(
                        each.relation().access().withOwnersGrant(Privilege.ON_COLUMNS),
                        each.access().grants())
                    .flatMap(
                        all -> listed(each.relation(), each.column().name(), all, user, counts))
                    .filter(grant -> Privilege.ON_COLUMNS.contains(grant.privilege()))
                    .distinct())
        .toList();
  }

  private static Stream<Grant> listed(
      RelationInfo relation,
      @Nullable String column,
      Map<String, Set<Privilege>> grants,
      Principal user,
      Predicate<String> counts) {
    return grants.entrySet().stream()
        .filter(
            grant ->
                user.owns(relation.access())
                    || (user.roles().contains(grant.getKey()) && counts.test(grant.getKey())))
        .flatMap(
            grant ->
                grant.getValue().stream()
                    .map(privilege -> new Grant(relation, column, grant.getKey(), privilege)));
  }

  private static @Nullable Integer bound(SqlType type) {
    return type.precision() == SqlType.UNBOUNDED ? null : type.precision();
  }

  /** Four bytes a character, or the gigabyte that PostgreSQL reports for any length. */
  private static @Nullable Integer octets(SqlType type) {
    if (!PgTypes.isString(type)) {
      return null;
    }
    return type.precision() == SqlType.UNBOUNDED ? 1 << 30 : 4 * type.precision();
  }

  private static @Nullable Integer precision(SqlType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> Byte.SIZE * WireTypes.length(type);
      case REAL -> Float.PRECISION;
      case DOUBLE -> Double.PRECISION;
      case NUMERIC -> bound(type);
      default -> null;
    };
  }

  private static @Nullable Integer radix(SqlType type) {
    if (type.kind() == Kind.NUMERIC) {
      return 10;
    }
    return precision(type) == null ? null : 2;
  }

  private static @Nullable Integer scale(SqlType type) {
    return precision(type) == null || type.layout() == Layout.DOUBLE ? null : type.scale();
  }

  private static @Nullable Integer fractionalDigits(SqlType type) {
    return switch (type.kind()) {
      case DATE -> 0;
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> requireNonNullElse(bound(type), 6);
      default -> null;
    };
  }

  private static String yesOrNo(boolean condition) {
    return condition ? "YES" : "NO";
  }
}
