package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.fakemodel.Answers;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;

/** A question that no one has asked yet, about the tickets from some id of the last month on. */
record AnalystQuestion(OvernightJob job, long from, String prompt) {
  static final String TAG = "analyst";

  private static final int ROWS = 100;
  private static final int EXAMPLES = 10;
  private static final int TRUE_PERCENT = 20;

  enum Kind {
    /** Asks about each of 100 tickets. */
    SMALL(ROWS),
    /** Looks for ten tickets that pass a model predicate. */
    SEARCH(EXAMPLES * 100 / TRUE_PERCENT);

    /** On average. */
    final int neededCalls;

    Kind(int neededCalls) {
      this.neededCalls = neededCalls;
    }
  }

  static AnalystQuestion random(OvernightJob job) {
    Tickets tickets = job.tickets();
    var random = ThreadLocalRandom.current();
    return new AnalystQuestion(
        job,
        random.nextLong(tickets.firstOfLastMonth(), tickets.rows() - 10 * ROWS),
        "[tag:%s] Question %x about ticket ".formatted(TAG, random.nextLong()));
  }

  /** Asks it, and checks each row of the result. */
  void ask(Sql sql, Kind kind) throws SQLException {
    switch (kind) {
      case SMALL -> askAboutEach(sql);
      case SEARCH -> findExamples(sql);
    }
  }

  private String input() {
    return "'%s' || id || ': ' || body".formatted(prompt);
  }

  private Answers answersTo(long id) {
    return Answers.to(prompt + id + ": " + job.tickets().get(id).body());
  }

  private void askAboutEach(Sql sql) throws SQLException {
    var rows =
        sql.rows(
            "SELECT id, ai_complete(%s) FROM tickets WHERE id >= %d LIMIT %d"
                .formatted(input(), from, ROWS));
    checkState(rows.size() == ROWS, "LIMIT %s gave %s rows", ROWS, rows.size());
    checkState(rows.stream().distinct().count() == ROWS, "a ticket is there twice");
    for (var row : rows) {
      long id = Long.parseLong(row.get(0));
      checkState(
          id >= from && answersTo(id).text(job.variant().answerTokens()).equals(row.get(1)),
          "ticket %s has a wrong answer",
          id);
    }
  }

  private void findExamples(Sql sql) throws SQLException {
    var rows =
        sql.rows(
            "SELECT id FROM tickets WHERE id >= %d AND ai_filter(%s, 'Late?') LIMIT %d"
                .formatted(from, input(), EXAMPLES));
    checkState(rows.stream().distinct().count() == EXAMPLES, "LIMIT %s gave %s", EXAMPLES, rows);
    for (var row : rows) {
      long id = Long.parseLong(row.get(0));
      checkState(id >= from && answersTo(id).yes(TRUE_PERCENT), "ticket %s does not pass", id);
    }
  }
}
