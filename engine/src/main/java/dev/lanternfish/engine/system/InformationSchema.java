package dev.lanternfish.engine.system;

import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.catalog.Access;
import dev.lanternfish.engine.catalog.Bootstrap;
import dev.lanternfish.engine.catalog.SchemaEntry;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.engine.system.RelationInfo.Attribute;
import dev.lanternfish.pgwire.WireTypes;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The SQL standard's catalog. It lists only the relations that the user has some right to. */
final class InformationSchema {
  private record Grant(RelationInfo relation, String grantee, Privilege privilege) {}

  private InformationSchema() {}

  static List<BuiltInTable<?>> all() {
    return List.of(
        schemata(),
        tables(),
        views(),
        columns(),
        grants("table_privileges"),
        grants("role_table_grants"));
  }

  private static List<RelationInfo> accessible(Scope scope) {
    return RelationInfo.where(scope, relation -> !relation.privileges().isEmpty());
  }

  /** A table whose first three columns name a relation. */
  private static <T> BuiltInTable<T> aboutRelations(
      String name, Function<Scope, List<T>> items, Function<T, RelationInfo> relation) {
    return new BuiltInTable<>(BuiltInTables.INFORMATION_SCHEMA, name, items)
        .constant(SqlType.NAME, Bootstrap.DATABASE, "table_catalog")
        .name("table_schema", item -> relation.apply(item).schema())
        .name("table_name", item -> relation.apply(item).simpleName());
  }

  private static BuiltInTable<SchemaEntry> schemata() {
    return new BuiltInTable<>(BuiltInTables.INFORMATION_SCHEMA, "schemata", PgRelations::schemas)
        .constant(SqlType.NAME, Bootstrap.DATABASE, "catalog_name")
        .name("schema_name", SchemaEntry::name)
        .name("schema_owner", schema -> schema.access().owner());
  }

  private static BuiltInTable<RelationInfo> tables() {
    return aboutRelations("tables", InformationSchema::accessible, Function.identity())
        .text(
            "table_type",
            relation ->
                relation.isTemporary()
                    ? "LOCAL TEMPORARY"
                    : relation.isView() ? "VIEW" : "BASE TABLE")
        .text("is_insertable_into", relation -> yesOrNo(relation.stored().isPresent()));
  }

  private static BuiltInTable<RelationInfo> views() {
    return aboutRelations(
            "views",
            scope -> accessible(scope).stream().filter(RelationInfo::isView).toList(),
            Function.identity())
        .text("view_definition", RelationInfo::viewSql)
        .constant(SqlType.TEXT, "NO", "is_updatable is_insertable_into");
  }

  private static BuiltInTable<Attribute> columns() {
    return aboutRelations(
            "columns", scope -> RelationInfo.attributes(accessible(scope)), Attribute::relation)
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
        .integer("numeric_precision", attribute -> precision(attribute.type()))
        .integer("numeric_precision_radix", attribute -> radix(attribute.type()))
        .integer("numeric_scale", attribute -> scale(attribute.type()))
        .integer("datetime_precision", attribute -> fractionalDigits(attribute.type()))
        .constant(SqlType.NAME, null, "collation_name domain_name")
        .constant(SqlType.NAME, Bootstrap.DATABASE, "udt_catalog")
        .constant(SqlType.NAME, BuiltInTables.PG_CATALOG, "udt_schema")
        .name("udt_name", attribute -> PgTypes.catalogName(attribute.type()))
        .constant(SqlType.TEXT, "NO", "is_identity")
        .constant(SqlType.TEXT, "NEVER", "is_generated");
  }

  private static BuiltInTable<Grant> grants(String name) {
    return aboutRelations(name, InformationSchema::grants, Grant::relation)
        .name("grantor", grant -> grant.relation().access().owner())
        .name(
            "grantee", grant -> grant.grantee().equals(Access.PUBLIC) ? "PUBLIC" : grant.grantee())
        .text("privilege_type", grant -> grant.privilege().name())
        .constant(SqlType.TEXT, "NO", "is_grantable");
  }

  private static List<Grant> grants(Scope scope) {
    List<Grant> grants = new ArrayList<>();
    for (RelationInfo relation : accessible(scope)) {
      relation
          .access()
          .grants()
          .forEach(
              (role, privileges) ->
                  privileges.forEach(each -> grants.add(new Grant(relation, role, each))));
    }
    return grants;
  }

  private static @Nullable Integer bound(SqlType type) {
    return type.precision() == SqlType.UNBOUNDED ? null : type.precision();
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
