package dev.lanternfish.core.type;

/** A PostgreSQL type without its modifiers. {@link Values} gives each kind's Java form. */
public enum Kind {
  BOOLEAN("boolean", "bool", 16, 1000, Layout.BOOLEAN),
  SMALLINT("smallint", "int2", 21, 1005, Layout.LONG),
  INTEGER("integer", "int4", 23, 1007, Layout.LONG),
  BIGINT("bigint", "int8", 20, 1016, Layout.LONG),
  OID("oid", "oid", 26, 1028, Layout.LONG),
  /** Held as the double that equals the float. */
  REAL("real", "float4", 700, 1021, Layout.DOUBLE),
  DOUBLE("double precision", "float8", 701, 1022, Layout.DOUBLE),
  NUMERIC("numeric", "numeric", 1700, 1231, Layout.BYTES),
  TEXT("text", "text", 25, 1009, Layout.BYTES),
  VARCHAR("character varying", "varchar", 1043, 1015, Layout.BYTES),
  /** Held with its padding, which comparisons ignore. */
  CHAR("character", "bpchar", 1042, 1014, Layout.BYTES),
  NAME("name", "name", 19, 1003, Layout.BYTES),
  BYTEA("bytea", "bytea", 17, 1001, Layout.BYTES),
  /** Held as lower-case text with hyphens. */
  UUID("uuid", "uuid", 2950, 2951, Layout.BYTES),
  JSON("json", "json", 114, 199, Layout.BYTES),
  /** Held as PostgreSQL prints it. */
  JSONB("jsonb", "jsonb", 3802, 3807, Layout.BYTES),
  /** Days since 1970-01-01. */
  DATE("date", "date", 1082, 1182, Layout.LONG),
  /** Microseconds since midnight. */
  TIME("time without time zone", "time", 1083, 1183, Layout.LONG),
  /** Microseconds since 1970-01-01 00:00. */
  TIMESTAMP("timestamp without time zone", "timestamp", 1114, 1115, Layout.LONG),
  /** Microseconds since 1970-01-01 00:00 UTC. */
  TIMESTAMPTZ("timestamp with time zone", "timestamptz", 1184, 1185, Layout.LONG),
  INTERVAL("interval", "interval", 1186, 1187, Layout.BYTES),
  /** One dimension, counted from 1. */
  ARRAY("anyarray", "anyarray", 2277, 0, Layout.ARRAY),
  /** A string literal, NULL or parameter whose type the context has not yet decided. */
  UNKNOWN("unknown", "unknown", 705, 0, Layout.BYTES);

  private final String sqlName;
  private final String catalogName;
  private final int oid;
  private final int arrayOid;
  private final Layout layout;

  Kind(String sqlName, String catalogName, int oid, int arrayOid, Layout layout) {
    this.sqlName = sqlName;
    this.catalogName = catalogName;
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.layout = layout;
  }

  public String sqlName() {
    return sqlName;
  }

  /** The name in pg_type. */
  public String catalogName() {
    return catalogName;
  }

  public int oid() {
    return oid;
  }

  public int arrayOid() {
    return arrayOid;
  }

  public Layout layout() {
    return layout;
  }
}
