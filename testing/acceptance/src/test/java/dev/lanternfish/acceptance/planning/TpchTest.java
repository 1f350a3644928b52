package dev.lanternfish.acceptance.planning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.bench.tpch.Tpch;
import dev.lanternfish.cli.demo.Sql;
import io.trino.tpch.TpchTable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The 22 TPC-H queries on three workers, against PostgreSQL's answers digit for digit. */
class TpchTest {
  /** Large enough that all but the four smallest tables are scanned by the workers. */
  private static final double SCALE = Double.parseDouble(System.getProperty("tpch.scale", "0.02"));

  private static final int FILES = 3;

  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(3, 1);
  @AutoClose private static final Postgres POSTGRES = Postgres.start();

  @BeforeAll
  static void load() throws Exception {
    try (Sql ours = CLUSTER.connect();
        Sql theirs = new Sql(POSTGRES.connect())) {
      for (TpchTable<?> table : TpchTable.getTables()) {
        ours.run(Tpch.createTable(table));
        theirs.run(Tpch.createTable(table));
        Tpch.load(theirs.connection(), table, SCALE, 1, 1);
        int parts = table == TpchTable.NATION || table == TpchTable.REGION ? 1 : FILES;
        for (int part = 1; part <= parts; part++) {
          Tpch.load(ours.connection(), table, SCALE, part, parts);
        }
      }
      theirs.run(
          "CREATE INDEX ON lineitem (l_partkey); CREATE INDEX ON lineitem (l_orderkey); CREATE INDEX ON partsupp (ps_partkey); ANALYZE");
    }
  }

  @TestFactory
  Stream<DynamicTest> answersAsPostgresDoes() {
    return IntStream.rangeClosed(1, Tpch.QUERIES)
        .mapToObj(
            number ->
                DynamicTest.dynamicTest(
                    "Q" + number,
                    () -> {
                      String query = Tpch.query(number);
                      try (Sql ours = CLUSTER.connect();
                          Sql theirs = new Sql(POSTGRES.connect())) {
                        assertThat(ours.rows(query)).isNotEmpty().isEqualTo(theirs.rows(query));
                      }
                    }));
  }
}
