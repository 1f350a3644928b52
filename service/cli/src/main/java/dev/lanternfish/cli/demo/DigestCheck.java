package dev.lanternfish.cli.demo;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.tickets.Ticket;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A job's table in which each row was checked against its own ticket, and no ticket is missing or
 * repeated. The tickets are made again from their ids, so the engine has no part in the check.
 *
 * @param distinctRequests the fewest calls that could have produced the table exactly
 * @param differing the labels that are not the model's, which only a job with a proxy may have
 */
public record DigestCheck(long rows, long distinctRequests, long labels, long differing) {
  private static final int FETCH_ROWS = 50_000;

  /**
   * @throws IllegalStateException naming the first ticket that is wrong
   */
  public static DigestCheck of(OvernightJob job, Sql sql, String table) throws SQLException {
    return ofPart(job, sql, table, 0, 1);
  }

  /** Checks one of so many equal ranges of ids. The outer ranges take in any ids beyond them. */
  public static DigestCheck ofPart(OvernightJob job, Sql sql, String table, int part, int parts)
      throws SQLException {
    long all = job.tickets().rows() - job.firstId();
    long first = job.firstId() + all * part / parts;
    long end = job.firstId() + all * (part + 1) / parts;
    int count = Math.toIntExact(end - first);
    String range =
        (part == 0 ? "true" : "id >= " + first) + (part == parts - 1 ? "" : " AND id < " + end);
    BitSet seen = new BitSet(count);
    long[] requests = new long[count];
    LongAdder labels = new LongAdder();
    LongAdder differing = new LongAdder();
    sql.connection().setAutoCommit(false);
    try (Statement statement = sql.connection().createStatement()) {
      statement.setFetchSize(FETCH_ROWS);
      ResultSet result =
          statement.executeQuery("SELECT id, result FROM " + table + " WHERE " + range);
      long[] ids = new long[FETCH_ROWS];
      String[] answers = new String[FETCH_ROWS];
      for (int fetched = FETCH_ROWS; fetched == FETCH_ROWS; ) {
        for (fetched = 0; fetched < FETCH_ROWS && result.next(); fetched++) {
          long id = result.getLong(1);
          checkState(id >= first && id - first < count, "ticket %s is not one of the job's", id);
          checkState(!seen.get((int) (id - first)), "ticket %s is there twice", id);
          seen.set((int) (id - first));
          ids[fetched] = id;
          answers[fetched] = result.getString(2);
        }
        IntStream.range(0, fetched)
            .parallel()
            .forEach(
                i -> {
                  OvernightJob.Expected expected = checkRow(job, ids[i], answers[i]);
                  requests[(int) (ids[i] - first)] = expected.requestFingerprint();
                  labels.add(expected.isLabel() ? 1 : 0);
                  differing.add(expected.result().equals(answers[i]) ? 0 : 1);
                });
      }
    } finally {
      sql.connection().setAutoCommit(true);
    }
    LongStream.range(0, count)
        .parallel()
        .filter(i -> !seen.get((int) i))
        .forEach(
            i ->
                checkState(
                    !job.includes(job.tickets().get(first + i)),
                    "ticket %s is missing",
                    first + i));
    return new DigestCheck(
        seen.cardinality(),
        countDistinct(seen.stream().mapToLong(i -> requests[i]).toArray()),
        labels.sum(),
        differing.sum());
  }

  private static OvernightJob.Expected checkRow(OvernightJob job, long id, String answer) {
    Ticket ticket = job.tickets().get(id);
    OvernightJob.Expected expected = job.expected(ticket);
    checkState(job.includes(ticket), "ticket %s does not qualify", id);
    boolean mayDiffer = expected.isLabel() && job.variant().agreement() < 1 && answer != null;
    checkState(
        expected.result().equals(answer) || (mayDiffer && OvernightJob.LABELS.contains(answer)),
        "ticket %s has %s, not %s",
        id,
        answer,
        expected.result());
    return expected;
  }

  private static long countDistinct(long[] values) {
    Arrays.parallelSort(values);
    return IntStream.range(0, values.length)
        .filter(i -> i == 0 || values[i] != values[i - 1])
        .count();
  }
}
