package dev.lanternfish.acceptance.gateways;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists that a query collects for a question: labels, descriptions and what stands beside them. */
class CollectedListsTest {
  @AutoClose
  private static final TestCluster cluster = TestCluster.startCheckingPasses(2).withModels(5000);

  @AutoClose private final Sql sql = cluster.connect();

  CollectedListsTest() throws Exception {
    sql.run("SET model_cache = 'off'; SET model_hedging = 'off'");
    cluster.gateway().reset();
  }

  @BeforeAll
  static void load() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(
          "CREATE TABLE tickets AS SELECT id, 'ticket ' || id % 500 AS body"
              + " FROM generate_series(1, 1000) id");
      sql.run("CREATE TABLE scattered (id int, n text)");
      for (int file = 0; file < 8; file++) {
        sql.run(
            "INSERT INTO scattered SELECT id, md5(id::text) FROM generate_series(1, 32) id WHERE id % 8 = "
                + file);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT ai_classify(t, ARRAY(SELECT DISTINCT topic FROM topics)) FROM texts                    | a,b,c,d,e
          SELECT ai_classify(t, (SELECT array_agg(topic) FROM topics)) FROM texts                       | a,b,c,d,e
          WITH l AS (SELECT array_agg(topic) a FROM topics) SELECT ai_classify(t, l.a) FROM texts, l, l m WHERE m.a = l.a | a,b,c,d,e
          SELECT ai_classify(t, ARRAY(SELECT topic FROM topics ORDER BY topic < 'd')) FROM texts        | d,e,a,b,c
          SELECT ai_classify(t, ARRAY(SELECT unnest('{c,a,b}'::text[]))) FROM texts                     | c,a,b
          SELECT ai_classify(t, ARRAY(SELECT topic FROM topics WHERE topic < t)) FROM texts             | a,b,c,d,e
          SELECT (SELECT ai_classify(t, a) FROM topics LIMIT 1) FROM texts, (SELECT array_agg(topic) a FROM topics) l | a,b,c,d,e
          SELECT ai_classify(t, a) FROM texts, (SELECT array_agg(topic) a FROM topics GROUP BY ROLLUP (topic) HAVING count(*) > 1) l | a,b,c,d,e
          SELECT ai_classify(t, a) FROM texts, (SELECT topic, array_agg(topic::varchar) OVER (ORDER BY topic < 'd') a FROM topics) l WHERE topic = 'a' | d,e,a,b,c
          """)
  void labelsFromAQueryComeInOneOrder(String query, String labels) throws Exception {
    sql.run("CREATE TEMP TABLE topics AS SELECT unnest('{e,c,a,d,b}'::text[]) AS topic");
    sql.run("CREATE TEMP VIEW texts AS SELECT body AS t FROM tickets WHERE id <= 20");

    assertThat(sql.rows(query))
        .containsExactlyInAnyOrderElementsOf(
            sql.rows("SELECT ai_classify(t, '{%s}') FROM texts".formatted(labels)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ORDER BY code > 0"})
  void listsThatAreCollectedWithLabelsStayInStep(String order) throws Exception {
    sql.run(
        "CREATE TEMP TABLE topics AS SELECT topic, ascii(topic) AS code"
            + " FROM unnest('{e,c,a,d,b}'::text[]) topic");

    assertThat(
            sql.rows(
                """
                SELECT id, label, codes[array_position(labels, label)]
                FROM (SELECT *, ai_classify(body, labels) AS label FROM tickets,
                  (SELECT array_agg(topic %1$s) AS labels, array_agg(code %1$s) AS codes FROM topics) l) t
                WHERE id <= 20
                """
                    .formatted(order)))
        .containsExactlyInAnyOrderElementsOf(
            sql.rows(
                "SELECT id, label, ascii(label) FROM (SELECT id, ai_classify(body, '{a,b,c,d,e}')"
                    + " AS label FROM tickets) t WHERE id <= 20"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ORDER BY code > 0", "WHERE code > 0"})
  void listsOfTwoSubqueriesOnOneTableStayInStep(String rest) throws Exception {
    sql.run(
        "CREATE TEMP TABLE topics AS SELECT topic, ascii(topic) AS code FROM unnest('{e,c,a,d,b}'::text[]) topic");

    assertThat(
            sql.rows(
                """
                SELECT id, codes[array_position(labels, ai_classify(body, labels))]
                FROM tickets, (SELECT ARRAY(SELECT topic FROM topics %1$s) AS labels, ARRAY(SELECT code FROM topics %1$s) AS codes) l
                WHERE id <= 20
                """
                    .formatted(rest)))
        .containsExactlyInAnyOrderElementsOf(
            sql.rows(
                "SELECT id, ascii(ai_classify(body, '{a,b,c,d,e}')) FROM tickets WHERE id <= 20"));
  }

  @Test
  void labelsFromManyFilesKeepTheirDescriptions() throws Exception {
    sql.run("CREATE TEMP TABLE topics (topic text, meaning text)");
    for (int code = 'z'; code > 'n'; code--) {
      sql.run("INSERT INTO topics VALUES (chr(%1$d), upper(chr(%1$d)))".formatted(code));
    }
    String query =
        """
        SELECT ai_classify(body, labels, descriptions => meanings), labels::text, lower(meanings::text)
        FROM tickets, (SELECT ARRAY(SELECT topic FROM topics) AS labels, ARRAY(SELECT meaning FROM topics) AS meanings) l
        WHERE id = 1""";

    List<String> first = sql.rows(query).getFirst();

    assertThat(first.get(1)).isEqualTo(first.get(2));
    for (int run = 0; run < 5; run++) {
      assertThat(sql.rows(query)).containsExactly(first);
    }
  }

  @Test
  void labelsKeepTheirDescriptionsThoughAnotherCallTakesThemAlone() throws Exception {
    sql.run("CREATE TEMP TABLE topics AS SELECT unnest('{e,c,a}'::text[]) AS topic");

    List<String> row =
        sql.rows(
                """
        SELECT labels::text, lower(meanings::text), ai_classify('a', labels, descriptions => meanings), ai_classify('a', labels)
        FROM (SELECT ARRAY(SELECT topic FROM topics) AS labels, ARRAY(SELECT upper(topic) FROM topics) AS meanings) l""")
            .getFirst();

    assertThat(row.get(0)).isEqualTo(row.get(1));
  }

  private void assertKeepsTheOrderOfIds(String lists) throws Exception {
    sql.run("CREATE TEMP TABLE l AS SELECT * FROM (VALUES ('z', 1), ('m', 2), ('a', 3)) v (n, id)");

    assertThat(
            sql.rows(
                    "SELECT ls::text, ids::text, ai_classify('a', ls) FROM (%s) lists"
                        .formatted(lists))
                .getFirst())
        .startsWith("{z,m,a}", "{1,2,3}");
  }

  @Test
  void orderedLabelsLeaveAnotherSubquerysListAsItIs() throws Exception {
    assertKeepsTheOrderOfIds(
        "SELECT ARRAY(SELECT n FROM l ORDER BY id) ls, ARRAY(SELECT id FROM l) ids");
  }

  @Test
  void orderedLabelsLeaveAListOfTheirOwnAggregateAsItIs() throws Exception {
    assertKeepsTheOrderOfIds("SELECT array_agg(n ORDER BY id) ls, array_agg(id) ids FROM l");
  }

  @Test
  void aListStaysInStepWithComputedLabels() throws Exception {
    sql.run("CREATE TEMP TABLE topics AS SELECT unnest('{E,C,A}'::text[]) AS topic");

    List<String> row =
        sql.rows(
                """
        SELECT labels::text, lower(codes::text), ai_classify('a', labels)
        FROM (SELECT ARRAY(SELECT lower(topic) FROM topics) AS labels, ARRAY(SELECT topic FROM topics) AS codes) l""")
            .getFirst();

    assertThat(row.get(0)).isEqualTo(row.get(1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT array_agg(topic) OVER () FROM topics",
        "SELECT ARRAY(SELECT unnest(ls)) FROM (SELECT array_agg(topic) AS ls FROM topics) v"
      })
  void labelsFromAWindowOrAnotherListComeInOneOrderToo(String labels) throws Exception {
    labelsFromAQueryComeInOneOrder(
        "SELECT ai_classify(t, (%s)) FROM texts".formatted(labels), "a,b,c,d,e");
  }

  @Test
  void listsForSeparateQuestionsAreEachSorted() throws Exception {
    sql.run(
        "CREATE TEMP TABLE topics AS"
            + " SELECT * FROM (VALUES ('b', 'x'), ('c', 'y'), ('a', 'z')) v (topic, tone)");
    String query = "SELECT ai_classify(body, %s), ai_classify(body, %s) FROM %s WHERE id <= 20";
    String lists = "(SELECT array_agg(topic) AS topics, array_agg(tone) AS tones FROM topics) l";

    assertThat(sql.rows(query.formatted("topics", "tones", "tickets, " + lists)))
        .containsExactlyInAnyOrderElementsOf(
            sql.rows(query.formatted("'{a,b,c}'", "'{x,y,z}'", "tickets")));
  }

  /** The model could answer with a position, so it must see the list that the query sees. */
  @Test
  void anAnswerCanIndexAListThatIsCollectedWithItsQuestion() throws Exception {
    sql.run("CREATE TEMP TABLE topics AS SELECT unnest('{e,c,a,d,b}'::text[]) AS topic");
    sql.run("SET model_cache = 'on'");
    String query =
        "SELECT id, (%s)[ai_classify(body, '{1,2,3,4,5}', instructions => %s)::int] FROM tickets%s WHERE id <= 20";

    assertThat(
            sql.rows(
                query.formatted(
                    "codes",
                    "array_to_string(names, ',')",
                    ", (SELECT array_agg(topic) AS names, array_agg(upper(topic)) AS codes FROM topics) l")))
        .containsExactlyInAnyOrderElementsOf(
            sql.rows(query.formatted("'{E,C,A,D,B}'::text[]", "'e,c,a,d,b'", "")));
    // The fake model ignores instructions, so only equal keys show that the list kept its order.
    assertThat(cluster.gateway().stats().arrivals).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          ai_classify(t, ls || 'another'::text), ls               ; ai_classify(t, '{a,b,c,d,e,another}')
          ai_classify(t, ls || ARRAY(SELECT topic || 2 FROM topics)) ; ai_classify(t, '{a,b,c,d,e,a2,b2,c2,d2,e2}')
          ai_extract(t, ls), ls                                   ; ai_extract(t, '{a,b,c,d,e}')
          ai_classify(t, ls[1:2])                                 ; ai_classify(t, '{a,b}')
          ai_classify(t, ls[1:2]), ls[1:2]                        ; ai_classify(t, '{e,c}')
          ai_filter(t, 'One of ' || words)                        ; ai_filter(t, 'One of a b c d e')
          ai_agg(t, (SELECT string_agg(topic, ' ') FROM topics))  ; ai_agg(t, 'a b c d e')
          ai_classify(t, ls, instructions => words)               ; ai_classify(t, '{e,c,a,d,b}', instructions => 'e c a d b')
          ai_classify(t, ls, descriptions => '{E,C,A,D,B}')       ; ai_classify(t, '{e,c,a,d,b}', descriptions => '{E,C,A,D,B}')
          """)
  void aCollectedQuestionHasTheKeyOfOneThatIsWrittenOut(String collected, String written)
      throws Exception {
    sql.run("CREATE TEMP TABLE topics AS SELECT unnest('{e,c,a,d,b}'::text[]) AS topic");
    sql.run("SET model_cache = 'on'");
    String query =
        "SELECT %s FROM (SELECT body || $$%s$$ AS t FROM tickets WHERE id = 1) t,"
            + " (SELECT array_agg(topic) AS ls, string_agg(topic, ' ') AS words FROM topics) l";

    sql.run(query.formatted(written, collected));
    sql.run(query.formatted(collected, collected));

    assertThat(cluster.gateway().stats().arrivals).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "scattered",
        "scattered JOIN tickets USING (id)",
        "scattered FULL JOIN (SELECT id FROM scattered) o USING (id)",
        "scattered WHERE id IN (SELECT id FROM tickets) ORDER BY id % 2 LIMIT 9",
        "scattered GROUP BY id, n",
        "(SELECT * FROM scattered WHERE id > 9 UNION ALL SELECT * FROM scattered WHERE id <= 9) u",
        "(SELECT * FROM scattered UNION SELECT * FROM scattered) u",
        "(SELECT id + k AS id, md5((id + k)::text) AS n FROM scattered, unnest('{0,100}'::int[]) k) u",
        "scattered s WHERE s.id > t.id",
        "(SELECT DISTINCT ON (id % 3) * FROM scattered) u",
        "(SELECT *, row_number() OVER (ORDER BY id % 3) AS r FROM scattered) u WHERE r <= 15",
        "(SELECT *, row_number() OVER () AS r FROM scattered) u ORDER BY r",
        "few",
        "ranked WHERE r <= 20"
      })
  void listsOverTheSameRowsAgreeWithEachOtherAndWithTheNextRun(String rows) throws Exception {
    String query =
        """
        WITH few AS (SELECT * FROM scattered ORDER BY id % 3 LIMIT 20),
          ranked AS (SELECT *, rank() OVER (ORDER BY id) AS r FROM scattered)
        SELECT label, md5(ids[array_position(labels, label)]::text), labels::text,
          ARRAY(SELECT md5(i::text) FROM unnest(ids) i)::text
        FROM (SELECT *, ai_classify(body, labels) AS label
          FROM (SELECT body, ARRAY(SELECT n FROM @) AS labels, ARRAY(SELECT id FROM @) AS ids
            FROM tickets t WHERE id = 1) l) c"""
            .replace("@", rows);

    List<String> first = sql.rows(query).getFirst();

    assertThat(first.get(1)).isNotNull().isEqualTo(first.get(0));
    assertThat(first.get(3)).isEqualTo(first.get(2));
    for (int run = 0; run < 2; run++) {
      assertThat(sql.rows(query)).containsExactly(first);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT * FROM scattered ORDER BY id % 2 LIMIT 5) u",
        "(SELECT * FROM scattered ORDER BY id % 2 LIMIT 1) u",
        "(SELECT * FROM scattered ORDER BY id % 2 OFFSET 27) u"
      })
  void labelsAndIdsUnderALimitWithTiesAreOfTheSameRows(String rows) throws Exception {
    sql.run("SET small_table_rows = 0");
    String query =
        """
        SELECT count(*) FROM tickets
        WHERE id <= 20 AND ai_classify(body, ARRAY(SELECT n FROM @))
          <> ALL (ARRAY(SELECT md5(id::text) FROM @) || 'none'::text)"""
            .replace("@", rows);

    for (int run = 0; run < 5; run++) {
      assertThat(sql.rows(query)).containsExactly(List.of("0"));
    }
  }

  @Test
  @KnownBug(value = "Z947", failure = "expected: 1L but was: 2L")
  void aQuestionWithTwoListsKeepsItsKeyWhenTheirTableIsRewritten() throws Exception {
    sql.run("SET model_cache = 'on'; CREATE TEMP TABLE topics (topic text)");
    for (String order : List.of("{p,q}", "{q,p}")) {
      sql.run("TRUNCATE topics; INSERT INTO topics SELECT unnest('%s'::text[])".formatted(order));
      sql.run("SELECT ai_classify('a', ARRAY(TABLE topics), examples => ARRAY(TABLE topics))");
    }

    assertThat(cluster.gateway().stats().arrivals).isOne();
  }

  @Test
  void sortedLabelsOfRowsThatAWindowPicksAreBoughtOnce() throws Exception {
    sql.run("SET model_cache = 'on'");
    for (int run = 0; run < 4; run++) {
      sql.run("SELECT ai_classify('a', ARRAY(SELECT DISTINCT ON (id % 3) n FROM scattered))");
    }

    assertThat(cluster.gateway().stats().arrivals).isOne();
  }

  @Test
  void aWindowsListAgreesWithASubquerys() throws Exception {
    List<String> row =
        sql.rows(
                """
                SELECT labels::text, lower(meanings::text), ai_classify('a', labels, descriptions => meanings)
                FROM (SELECT DISTINCT array_agg(n) OVER () AS labels FROM scattered) w,
                  (SELECT array_agg(upper(n)) AS meanings FROM scattered) a""")
            .getFirst();

    assertThat(row.get(0)).isEqualTo(row.get(1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM scattered LIMIT 9",
        "WITH RECURSIVE r AS (SELECT * FROM scattered WHERE id <= 16 UNION ALL SELECT s.* FROM scattered s JOIN r ON s.id = r.id + 16) TABLE r"
      })
  void descriptionsThatCannotBePairedAreRefused(String source) throws Exception {
    String rows = "FROM (" + source + ") s";

    assertThatThrownBy(
            () ->
                sql.run(
                    "SELECT ai_classify('a', ARRAY(SELECT n %1$s), descriptions => ARRAY(SELECT upper(n) %1$s))"
                        .formatted(rows)))
        .hasFieldOrPropertyWithValue("SQLState", "0A000")
        .hasMessageContaining("the same ORDER BY");
    assertThat(
            sql.rows(
                "SELECT ai_classify('a', array_agg(n), descriptions => array_agg(upper(n))) "
                    + rows))
        .hasSize(1);
  }
}
