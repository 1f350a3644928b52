package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/** The night's second job, which asks a question of its own about the newest tickets. */
record DeadlineJob(OvernightJob mainJob, String table, long rows) {
  static final String TAG = "deadline";

  private static final String PROMPT = "[tag:%s] Draft a reply to ticket ".formatted(TAG);
  private static final int CHECKED_AT_ONCE = 250_000;

  private long firstId() {
    return mainJob.tickets().rows() - rows;
  }

  String statement() {
    return "CREATE TABLE %s AS SELECT id, ai_complete('%s' || id || ': ' || body) AS result FROM tickets WHERE id >= %d"
        .formatted(table, PROMPT, firstId());
  }

  /** Each ticket must be there once, with its own answer. */
  void check(Sql sql) throws SQLException {
    double found = sql.number("SELECT count(*) FROM " + table);
    checkState(found == rows, "%s has %s rows, not %s", table, found, rows);
    for (long done = 0; done < rows; done += CHECKED_AT_ONCE) {
      long first = firstId() + done;
      int count = (int) Math.min(CHECKED_AT_ONCE, rows - done);
      var part =
          sql.rows(
              "SELECT id, result FROM %s WHERE id >= %d AND id < %d ORDER BY id"
                  .formatted(table, first, first + count));
      checkState(part.size() == count, "%s has the wrong tickets from %s on", table, first);
      IntStream.range(0, count)
          .parallel()
          .forEach(
              i -> checkState(part.get(i).equals(expected(first + i)), "%s is wrong", part.get(i)));
    }
  }

  private List<String> expected(long id) {
    Answers answers = Answers.to(PROMPT + id + ": " + mainJob.tickets().get(id).body());
    return List.of(Long.toString(id), answers.text(mainJob.variant().answerTokens()));
  }
}
