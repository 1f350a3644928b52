package dev.lanternfish.engine.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.sql.syntax.QualifiedName;

/** Numbers for the objects that have none of their own, stable for as long as their names are. */
final class Oids {
  static final int DATABASE = 16_384;
  static final int PG_CLASS = 1259;
  static final int PG_REWRITE = 2618;
  static final int ACCESS_METHOD = 2;
  static final int DEFAULT_COLLATION = 100;

  private static final int FIRST = 20_000;
  private static final int RANGE = 1_000_000;

  private Oids() {}

  static int schema(String name) {
    return switch (name) {
      case SystemCatalog.PG_CATALOG -> 11;
      case SchemaEntry.PUBLIC -> 2200;
      default -> hash(name) & Integer.MAX_VALUE | 1 << 30;
    };
  }

  static int role(String name) {
    return name.equals(Bootstrap.ADMINISTRATOR) ? 10 : schema("role " + name);
  }

  static int policy(int table, String name) {
    return schema("policy " + table + " " + name);
  }

  /** Below the numbers of the relations that users make. */
  static int builtIn(QualifiedName table) {
    return switch (table.name()) {
      case "pg_class" -> PG_CLASS;
      case "pg_rewrite" -> PG_REWRITE;
      default -> FIRST + Math.floorMod(hash(table.toString()), RANGE);
    };
  }

  private static int hash(String name) {
    return Hashing.murmur3_32_fixed().hashString(name, UTF_8).asInt();
  }
}
