package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.Stats;
import dev.lanternfish.fakemodel.Traffic;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** A question that no one has asked yet, about the tickets from some id of the last month on. */
record AnalystQuestion(OvernightJob job, Kind kind, long from, String prompt) {
  /** The mean accuracy that estimates and searches of an index promise. */
  static final double PROMISED = 0.95;

  private static final int ESTIMATED_ROWS = 1_000_000;
  private static final double ERROR = 0.05;
  private static final int ROWS = 100;
  private static final int EXAMPLES = 10;
  private static final int TRUE_PERCENT = 20;

  enum Kind {
    /** Asks about each of 100 tickets. */
    SMALL(ROWS),
    /** Looks for ten tickets that pass a model predicate. */
    SEARCH(EXAMPLES * 100 / TRUE_PERCENT),
    /** Estimates the share of up to a million tickets that pass one, within five points. */
    ESTIMATE(405),
    /** Looks for the ten nearest of the {@link TicketVectors}. */
    NEAREST(1);

    /** On average. */
    final int neededCalls;

    Kind(int neededCalls) {
      this.neededCalls = neededCalls;
    }

    /** The gateway counts the requests of each kind apart. */
    String tag() {
      return name();
    }
  }

  /** What a gateway has counted for questions of all kinds. */
  static double total(Stats stats, ToDoubleFunction<Traffic> count) {
    return Stream.of(Kind.values()).map(kind -> stats.tag(kind.tag())).mapToDouble(count).sum();
  }

  static AnalystQuestion random(OvernightJob job, Kind kind) {
    Tickets tickets = job.tickets();
    var random = ThreadLocalRandom.current();
    return new AnalystQuestion(
        job,
        kind,
        random.nextLong(tickets.firstOfLastMonth(), tickets.rows() - 10 * ROWS),
        "[tag:%s] Question %x about ticket ".formatted(kind.tag(), random.nextLong()));
  }

  /**
   * Asks it, checks each row of the result, and returns its accuracy. That is a search's recall, 0
   * for an interval that misses the true share, and otherwise 1.
   */
  double ask(Sql sql) throws SQLException {
    return switch (kind) {
      case SMALL -> askAboutEach(sql);
      case SEARCH -> findExamples(sql);
      case ESTIMATE -> estimateShare(sql);
      case NEAREST -> TicketVectors.search(sql, prompt + from, PROMISED);
    };
  }

  private String input() {
    return "'%s' || id || ': ' || body".formatted(prompt);
  }

  private Answers answersTo(long id) {
    return Answers.to(prompt + id + ": " + job.tickets().get(id).body());
  }

  private double askAboutEach(Sql sql) throws SQLException {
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
    return 1;
  }

  private double findExamples(Sql sql) throws SQLException {
    var rows =
        sql.rows(
            "SELECT id FROM tickets WHERE id >= %d AND ai_filter(%s, 'Late?') LIMIT %d"
                .formatted(from, input(), EXAMPLES));
    checkState(rows.stream().distinct().count() == EXAMPLES, "LIMIT %s gave %s", EXAMPLES, rows);
    for (var row : rows) {
      long id = Long.parseLong(row.get(0));
      checkState(id >= from && answersTo(id).yes(TRUE_PERCENT), "ticket %s does not pass", id);
    }
    return 1;
  }

  private double estimateShare(Sql sql) throws SQLException {
    long first = Math.clamp(job.tickets().rows() - ESTIMATED_ROWS, 0, from);
    long count = Math.min(ESTIMATED_ROWS, job.tickets().rows());
    String share = "estimate_share(ai_filter(%s, 'Late?'), error => %s)".formatted(input(), ERROR);
    var row =
        sql.rows(
                "SELECT count(*), estimate_low(%1$s), %1$s, estimate_high(%1$s) FROM tickets WHERE id >= %2$d AND id < %3$d"
                    .formatted(share, first, first + count))
            .getFirst();
    double low = Double.parseDouble(row.get(1));
    double estimate = Double.parseDouble(row.get(2));
    double high = Double.parseDouble(row.get(3));
    double truth = TRUE_PERCENT / 100.0;
    checkState(
        Long.parseLong(row.getFirst()) == count
            && low <= estimate
            && estimate <= high
            && high - low <= 2 * ERROR
            && Math.abs(estimate - truth) < 3 * ERROR,
        "the count, low end, estimate and high end are %s",
        row);
    return low <= truth && truth <= high ? 1 : 0;
  }
}
