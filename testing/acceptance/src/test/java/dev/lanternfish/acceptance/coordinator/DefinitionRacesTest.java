package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A definition commits only if what it was made from still holds. */
@Timeout(120)
class DefinitionRacesTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(100);

  @AutoClose private final Sql slow = cluster.connect();
  @AutoClose private final Sql quick = cluster.connect();

  DefinitionRacesTest() throws Exception {
    quick.run(
        """
        DROP SCHEMA IF EXISTS s, theirs CASCADE; DROP USER IF EXISTS leaver; DROP USER IF EXISTS heir; DROP MODEL IF EXISTS spare;
        CREATE SCHEMA s; SET search_path = s; CREATE USER leaver; CREATE USER heir;
        CREATE TABLE t AS SELECT 1 AS id, 'x' AS note; CREATE TABLE other AS SELECT 2 AS id;
        CREATE VIEW v AS SELECT id FROM t; CREATE FUNCTION f(x int) RETURNS int RETURN x;
        CREATE MODEL spare WITH (gateway = 'main', kind = 'chat', name = 'quill-small')""");
    slow.run("SET search_path = s");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ALTER TABLE other OWNER TO leaver | DROP OWNED BY leaver | ALTER TABLE other OWNER TO heir | TABLE other
          GRANT CREATE ON SCHEMA s TO leaver; ALTER TABLE other OWNER TO leaver | DROP OWNED BY leaver CASCADE | REASSIGN OWNED BY leaver TO heir | TABLE other
          SELECT 1 | DROP TABLE t CASCADE           | CREATE OR REPLACE VIEW v AS SELECT id FROM other | TABLE v
          SELECT 1 | ALTER TABLE t DROP id CASCADE  | CREATE OR REPLACE VIEW v AS SELECT id FROM other | TABLE v
          CREATE VIEW w AS TABLE v | DROP TABLE t CASCADE | CREATE OR REPLACE VIEW w AS SELECT id FROM other | TABLE w
          CREATE SCHEMA theirs; CREATE TABLE theirs.t (id int); CREATE VIEW w AS TABLE theirs.t | DROP SCHEMA theirs CASCADE | CREATE OR REPLACE VIEW w AS SELECT id FROM other | TABLE w
          """)
  void aDropSparesWhatWasMovedOutOfItsReach(String before, String drop, String move, String spared)
      throws Exception {
    quick.run(before);
    assertConflict(drop, move);
    assertThat(quick.number(spared)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE MATERIALIZED VIEW m AS TABLE v | CREATE OR REPLACE VIEW v AS TABLE t
          CREATE VIEW w AS TABLE v | CREATE OR REPLACE VIEW v AS TABLE t
          CREATE OR REPLACE VIEW v AS SELECT id + 1 AS id FROM t | CREATE OR REPLACE VIEW v AS TABLE t; CREATE VIEW w AS SELECT note FROM v
          CREATE VIEW w AS SELECT ai_complete('x', model => 'spare') | DROP MODEL spare
          COMMENT ON COLUMN t.note IS 'free text' | ALTER TABLE t RENAME note TO remark
          """)
  void definitionsThatExcludeEachOtherDoNotBothCommit(String open, String meanwhile)
      throws Exception {
    assertConflict(open, meanwhile);
  }

  @Test
  void aReplacementDoesNotRemoveADefaultThatWasAddedMeanwhile() throws Exception {
    slow.run("BEGIN; CREATE OR REPLACE FUNCTION f(x int) RETURNS int RETURN 1");
    quick.run("CREATE OR REPLACE FUNCTION f(x int DEFAULT 3) RETURNS int RETURN x");
    assertFails(slow, "COMMIT", "42P13");
    assertThat(quick.number("SELECT f()")).isEqualTo(3);
  }

  @Test
  void aReplacementThatKeepsItsShapeLetsBothCommit() throws Exception {
    slow.run("BEGIN; CREATE VIEW w AS SELECT f(id) FROM v");
    quick.run("CREATE OR REPLACE VIEW v AS TABLE other");
    quick.run("CREATE OR REPLACE FUNCTION f(x int) RETURNS int RETURN x * 10");
    slow.run("COMMIT");
    assertThat(quick.number("TABLE w")).isEqualTo(20);
  }

  private void assertConflict(String open, String meanwhile) throws Exception {
    slow.run("BEGIN; " + open);
    quick.run(meanwhile);
    assertFails(slow, "COMMIT", "40001");
  }
}
