package dev.lanternfish.acceptance.planning;

import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.util.Map;

/** Sessions on a cluster and on PostgreSQL that have the same tables, and get the same answers. */
final class ComparedSessions {
  private ComparedSessions() {}

  static Sql ours(TestCluster cluster, String tables) throws Exception {
    cluster.gateway().configure(Map.of("true_percent", 50));
    Sql sql = cluster.connect();
    sql.run(Scripts.read(tables));
    sql.run(
        "SET model_cache = 'off'; SET model_hedging = 'off'; SET model_sub_batch = 2; SET statement_timeout = '60s'");
    return sql;
  }

  static Sql reference(Postgres postgres, String tables) throws Exception {
    Sql sql = new Sql(postgres.connect());
    sql.run(Scripts.read(tables) + Scripts.read("reference-model.sql"));
    return sql;
  }
}
