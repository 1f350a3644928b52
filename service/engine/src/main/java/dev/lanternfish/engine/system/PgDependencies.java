package dev.lanternfish.engine.system;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.StatementScope;
import java.util.ArrayList;
import java.util.List;

/**
 * What each view reads, in PostgreSQL's terms: a view owns a rule, and the rule depends on
 * relations. A rule has the oid of its view.
 */
final class PgDependencies {
  private record Dependency(int rule, int relation, String kind) {}

  private PgDependencies() {}

  static List<BuiltInTable<?>> all() {
    return List.of(
        BuiltInTable.inPgCatalog("pg_rewrite", PgDependencies::views)
            .oid("oid", RelationInfo::oid)
            .constant(SqlType.NAME, "_RETURN", "rulename")
            .oid("ev_class", RelationInfo::oid)
            .constant(SqlType.TEXT, "1", "ev_type")
            .constant(SqlType.TEXT, "O", "ev_enabled")
            .constant(SqlType.BOOLEAN, true, "is_instead"),
        BuiltInTable.inPgCatalog("pg_depend", PgDependencies::dependencies)
            .constant(SqlType.OID, Oids.PG_REWRITE, "classid")
            .oid("objid", Dependency::rule)
            .constant(SqlType.INTEGER, 0, "objsubid")
            .constant(SqlType.OID, Oids.PG_CLASS, "refclassid")
            .oid("refobjid", Dependency::relation)
            .constant(SqlType.INTEGER, 0, "refobjsubid")
            .text("deptype", Dependency::kind));
  }

  private static List<RelationInfo> views(StatementScope scope) {
    return RelationInfo.where(scope, relation -> relation.isView() || relation.isMaterialized());
  }

  private static List<Dependency> dependencies(StatementScope scope) {
    List<Dependency> all = new ArrayList<>();
    for (RelationInfo view : views(scope)) {
      all.add(new Dependency(view.oid(), view.oid(), "i"));
      view.reads().forEach(read -> all.add(new Dependency(view.oid(), read.oid(), "n")));
    }
    return all;
  }
}
