package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which calls give NULL, and how the user hears of them. */
class NullAnswersTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(1000);

  @AutoClose private Sql sql;

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    sql.run("SET model_error_policy = 'null'; SET model_hedging = off");
    cluster.gateway().reset();
  }

  @Test
  void aBlankTextGivesNullWithoutACall() throws Exception {
    sql.run("RESET model_error_policy");

    assertThat(
            sql.rows(
                """
                SELECT count(ai_classify(t, ARRAY['a', 'b'])), count(ai_summarize(t)), count(ai_filter(t, 'q'))
                FROM unnest(ARRAY['', '   ', E'\\t\\r\\n', chr(12288), ' x ']) t"""))
        .containsExactly(List.of("1", "1", "1"));
    assertThat(cluster.gateway().stats().arrivals).isEqualTo(3);
  }

  @Test
  void aSmallJobWithNoAnswerAtAllFailsUnlessItsQuestionHasWorked() throws Exception {
    sql.run("CREATE MODEL fresh WITH (gateway = 'main')");

    assertThatThrownBy(() -> runJob("cut", "CUTOFFROW", 5))
        .hasMessageContainingAll("all 5 inputs failed", "raise the model's max_output_tokens");
    sql.run("RESUME JOB cut");
    assertThatThrownBy(() -> sql.run("WAIT FOR JOB cut"))
        .hasMessageContaining("all 5 inputs failed");
    assertThatThrownBy(() -> runJob("refused", "REFUSEDROW", 50))
        .hasMessageContaining("all 50 inputs failed");
    assertThat(runJob("few", "REFUSEDROW", 5)).isZero();
    assertThat(runJob("good", "fine", 50)).isEqualTo(50);
    assertThat(runJob("retry", "CUTOFFROW", 50)).isZero();
  }

  private long runJob(String name, String text, int rows) throws Exception {
    sql.run(
        """
        SUBMIT JOB %1$s AS CREATE TABLE %1$s AS
        SELECT ai_summarize('%2$s ' || id, model => 'fresh') AS s FROM generate_series(1, %3$d) id"""
            .formatted(name, text, rows));
    sql.run("WAIT FOR JOB " + name);
    return (long) sql.number("SELECT count(s) FROM " + name);
  }

  @Test
  void aFreeModelIsCalledUnderACostLimitAndAnUnpricedOneIsNot() throws Exception {
    sql.run(
        """
        CREATE MODEL free WITH (gateway = 'main', input_price = 0);
        CREATE MODEL unpriced WITH (gateway = 'main');
        SET max_model_cost = 1""");

    assertThat(sql.number("SELECT count(ai_summarize('a', model => 'free'))")).isOne();
    assertThatThrownBy(() -> sql.run("SELECT ai_summarize('a', model => 'unpriced')"))
        .hasFieldOrPropertyWithValue("SQLState", "53400");
  }
}
