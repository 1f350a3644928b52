package dev.lanternfish.engine.system;

import com.google.common.base.Splitter;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Declaration;
import dev.lanternfish.sql.CatalogFunction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The catalog functions that are SQL expressions over their arguments and the built-in tables. */
final class CatalogMacros {
  private static final SqlType OID = SqlType.OID;
  private static final SqlType TEXT = SqlType.TEXT;
  private static final SqlType INTEGER = SqlType.INTEGER;
  private static final SqlType BOOLEAN = SqlType.BOOLEAN;
  private static final String RELATION_OID =
      "(SELECT oid FROM system.relation_spellings WHERE spelling = normalized_name($1))";
  private static final Map<String, CatalogFunction> BY_SIGNATURE = new HashMap<>();

  static {
    define("format_type", TEXT, PgTypes.formatSql("$1", "$2"), OID, INTEGER);
    define("regtypeout", TEXT, PgTypes.formatSql("$1", "(-1)"), OID);
    define(
        "pg_type_is_visible pg_collation_is_visible pg_function_is_visible",
        BOOLEAN,
        "$1 IS NOT NULL",
        OID);
    define(
        "pg_encoding_to_char", SqlType.NAME, "CASE WHEN $1 = 6 THEN 'UTF8' ELSE '' END", INTEGER);

    define("pg_table_is_visible", BOOLEAN, ofRelation("visible"), OID);
    define("regclassout", TEXT, "coalesce(" + ofRelation("name") + ", $1::text)", OID);
    define(
        "pg_relation_size pg_table_size pg_total_relation_size",
        SqlType.BIGINT,
        ofNamedRelation("bytes"),
        TEXT);
    define("pg_get_viewdef", TEXT, ofNamedRelation("view_sql"), TEXT);
    define("pg_get_viewdef", TEXT, ofNamedRelation("view_sql"), TEXT, BOOLEAN);
    define("to_regclass", OID, RELATION_OID, TEXT);
    define("regclassin", OID, orMissing(RELATION_OID, Keyspace.RELATIONS), TEXT);
    definePrivilegeTest("has_table_privilege", "'relation'", "regclass", "upper(%s)");
    definePrivilegeTest(
        "has_any_column_privilege", "'relation', 'column'", "regclass", "upper(%s)");
    definePrivilegeTest("has_schema_privilege", "'schema'", "regnamespace", "upper(%s)");
    // Every member inherits, so membership and usage are one.
    definePrivilegeTest(
        "pg_has_role", "'role'", "regrole", "replace(upper(%s), 'MEMBER', 'USAGE')");
    define(
        "regrolein",
        OID,
        orMissing("(SELECT oid FROM pg_catalog.pg_roles WHERE rolname = $1)", Keyspace.ROLES),
        TEXT);
    // Other sessions' temporary schemas are never listed.
    define("pg_is_other_temp_schema", BOOLEAN, "false", OID);
    define(
        "regnamespacein",
        OID,
        orMissing("(SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = $1)", Keyspace.SCHEMAS),
        TEXT);
    define(
        "regnamespaceout",
        TEXT,
        "(SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = $1)",
        OID);
    define(
        "pg_get_userbyid regroleout",
        SqlType.NAME,
        "(SELECT rolname FROM pg_catalog.pg_roles WHERE oid = $1)",
        OID);
    define("obj_description", TEXT, comment("0"), OID);
    define("obj_description", TEXT, comment("0"), OID, TEXT);
    define("col_description", TEXT, comment("$2"), OID, INTEGER);

    // The catalog's columns of type regproc hold the function's name.
    define("regprocin regprocout", TEXT, "regexp_replace($1, '^pg_catalog[.]', '')", TEXT);

    define(
        "regproc_oid",
        OID,
        "(array_position('{%s}'::text[], $1) + %d)::oid"
            .formatted(String.join(",", PgTypes.functions()), PgFunctions.FIRST_OID - 1),
        TEXT);
    define(
        "regtypesout",
        SqlType.arrayOf(TEXT),
        "CASE WHEN $1 IS NOT NULL THEN ARRAY(SELECT regtypeout(type) FROM unnest($1) WITH ORDINALITY types (type, place) ORDER BY place) END",
        SqlType.arrayOf(OID));
    define(
        "has_column_privilege",
        BOOLEAN,
        "has_column_privilege(current_user, $1, $2, $3)",
        TEXT,
        TEXT,
        TEXT);
    // A column is given by its name or its number. A number that no column has gives NULL.
    define(
        "has_column_privilege",
        BOOLEAN,
        """
        CASE WHEN $1 IS NOT NULL AND $2 IS NOT NULL AND $3 IS NOT NULL AND $4 IS NOT NULL THEN (
          SELECT CASE WHEN attname IS NOT NULL THEN EXISTS (
              SELECT FROM system.privileges WHERE role_oid = $1::regrole AND oid = $2::regclass
              AND (kind = 'relation' OR kind = 'column' AND column_name = attname)
              AND privileges && regexp_split_to_array(upper($4), ' *, *'))
            WHEN $3 !~ '^-?[0-9]+$' THEN raise_error('42703', 'column "' || $3 || '" does not exist')::bool END
          FROM (SELECT (array_agg(attname ORDER BY attname <> $3))[1] FROM pg_catalog.pg_attribute
            WHERE attrelid = $2::regclass AND $3 IN (attname, attnum::text)) named (attname)) END""",
        TEXT,
        TEXT,
        TEXT,
        TEXT);

    define(
        "_pg_char_max_length",
        INTEGER,
        "CASE WHEN $1 IN (1042, 1043) AND $2 >= 0 THEN $2 - 4 END",
        OID,
        INTEGER);
    define(
        "_pg_numeric_precision",
        INTEGER,
        "CASE $1::bigint WHEN 21 THEN 16 WHEN 23 THEN 32 WHEN 20 THEN 64 WHEN 700 THEN 24 WHEN 701 THEN 53 WHEN 1700 THEN nullif($2, -1) - 4 >> 16 END",
        OID,
        INTEGER);
    define(
        "_pg_datetime_precision",
        INTEGER,
        "CASE WHEN $1 = 1082 THEN 0 WHEN $1 IN (1083, 1114, 1184, 1186) THEN CASE WHEN $2 < 0 THEN 6 ELSE $2 END END",
        OID,
        INTEGER);
    define(
        "_pg_numeric_scale",
        INTEGER,
        "CASE WHEN $1 IN (20, 21, 23) THEN 0 WHEN $1 = 1700 THEN nullif($2, -1) - 4 & 2047 END",
        OID,
        INTEGER);
    define(
        "has_function_privilege",
        BOOLEAN,
        "has_function_privilege(current_user, $1, $2)",
        TEXT,
        TEXT);
    // Whoever may connect may call any built-in function, and those are not listed.
    define(
        "has_function_privilege",
        BOOLEAN,
"""
upper($3) = 'EXECUTE' AND coalesce((SELECT bool_or(role_oid = $1::regrole) FROM system.privileges
WHERE kind = 'function' AND replace($2, ' ', '') IN (oid::text, replace(name, ' ', ''), replace(substr(name, strpos(name, '.') + 1), ' ', ''))), true)""",
        TEXT,
        TEXT,
        TEXT);
    define(
        "pg_get_function_arguments pg_get_function_identity_arguments",
        TEXT,
        "(SELECT arguments FROM system.functions WHERE oid = $1)",
        OID);
    define(
        "pg_get_function_result",
        TEXT,
        "(SELECT result FROM system.functions WHERE oid = $1)",
        OID);
    define(
        "regproc_lookup",
        OID,
        orMissing(
            "(SELECT oid FROM system.functions WHERE $1 IN (name, schema_name || '.' || name))",
            SqlState.UNDEFINED_FUNCTION,
            "function"),
        TEXT);
    define(
        "pg_get_functiondef",
        TEXT,
        "(SELECT definition FROM system.functions WHERE oid = $1)",
        OID);
    // Defaults are stored as SQL text already.
    define("pg_get_expr", TEXT, "$1", TEXT, OID);
    define("pg_get_expr", TEXT, "$1", TEXT, OID, BOOLEAN);

    // Nothing that these describe exists, and PostgreSQL gives NULL for what does not.
    define(
        "pg_get_constraintdef pg_get_indexdef pg_get_triggerdef pg_get_ruledef pg_get_partkeydef"
            + " pg_get_statisticsobjdef_columns",
        TEXT,
        "NULL",
        OID);
    define("pg_get_constraintdef pg_get_triggerdef pg_get_ruledef", TEXT, "NULL", OID, BOOLEAN);
    define("pg_get_indexdef", TEXT, "NULL", OID, INTEGER, BOOLEAN);
    define("pg_get_serial_sequence", TEXT, "NULL", TEXT, TEXT);
    define("shobj_description", TEXT, "NULL", OID, TEXT);
    define("pg_relation_is_publishable", BOOLEAN, "false", OID);
    define("pg_is_in_recovery", BOOLEAN, "false");
    define("pg_advisory_unlock_all", TEXT, "''");
  }

  private CatalogMacros() {}

  static Optional<CatalogFunction> find(String signature) {
    return Optional.ofNullable(BY_SIGNATURE.get(signature));
  }

  static Stream<Declaration> declarations() {
    return BY_SIGNATURE.entrySet().stream()
        .map(
            macro ->
                PgFunctions.scalar(
                    macro.getKey().replaceFirst("/.*", ""),
                    macro.getValue().parameterTypes(),
                    macro.getValue().resultType()));
  }

  private static void define(String names, SqlType result, String sql, SqlType... parameters) {
    for (String name : Splitter.on(' ').split(names)) {
      BY_SIGNATURE.put(
          name + "/" + parameters.length,
          new CatalogFunction.Inlined(List.of(parameters), result, sql));
    }
  }

  /** With a role as its first argument, or without one for the current user. */
  private static void definePrivilegeTest(
      String name, String kinds, String oidType, String folding) {
    String sql =
        """
      CASE WHEN %1$s::regrole IS NOT NULL AND %2$s::%4$s IS NOT NULL AND %3$s IS NOT NULL THEN EXISTS (
        SELECT FROM system.privileges WHERE kind IN (%5$s) AND role_oid = %1$s::regrole AND oid = %2$s::%4$s
        AND privileges && regexp_split_to_array(%3$s, ' *, *')) END""";
    define(
        name,
        BOOLEAN,
        sql.formatted("current_user", "$1", folding.formatted("$2"), oidType, kinds),
        TEXT,
        TEXT);
    define(
        name,
        BOOLEAN,
        sql.formatted("$1", "$2", folding.formatted("$3"), oidType, kinds),
        TEXT,
        TEXT,
        TEXT);
  }

  private static String ofRelation(String column) {
    return "(SELECT " + column + " FROM system.relations WHERE oid = $1)";
  }

  /** For a relation given by its name or its oid. */
  private static String ofNamedRelation(String column) {
    return """
        CASE WHEN $1::regclass IS NOT NULL THEN (SELECT %s FROM system.relations
        JOIN system.relation_spellings USING (oid) WHERE spelling = normalized_name($1)) END"""
        .formatted(column);
  }

  private static String comment(String column) {
    return "(SELECT description FROM pg_catalog.pg_description WHERE objoid = $1 AND objsubid = "
        + column
        + ")";
  }

  /**
   * The oid that a name stands for. A number stands for itself, and an unknown name is an error.
   */
  private static String orMissing(String lookup, Keyspace<?> kind) {
    return orMissing(lookup, kind.missing(), kind.noun());
  }

  private static String orMissing(String lookup, SqlState state, String noun) {
    return """
        CASE WHEN $1 ~ '^[0-9]+$' THEN $1::oid WHEN $1 IS NOT NULL
        THEN coalesce(%s, raise_error('%s', '%s "' || $1 || '" does not exist')::oid) END"""
        .formatted(lookup, state.code(), noun);
  }
}
