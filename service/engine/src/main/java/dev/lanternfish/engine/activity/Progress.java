package dev.lanternfish.engine.activity;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Streams;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.pgwire.Notice;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a statement has got, and what that has cost.
 *
 * @param fraction from 0 to 1
 * @param failedRows the answers that became NULL, by reason
 * @param activeSeconds how long a job has been advancing, which leaves out its pauses
 * @param waitingFor why it is not advancing
 * @param timeSpent a job's seconds, by what held it back
 * @param group its resource group, or null if it has planned no query
 * @param placed whether it has been given a place in that group, in this run or an earlier one
 * @param hidesRows whether a view hides rows from its user. The fraction counts those too, so it is
 *     only for the engine, and users get {@link #shownFraction}.
 */
public record Progress(
    double fraction,
    long rowsDone,
    long estimatedCalls,
    CallStats calls,
    Map<Answer.Reason, Long> failedRows,
    double activeSeconds,
    @Nullable String waitingFor,
    Map<String, Double> timeSpent,
    @Nullable String group,
    boolean placed,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hidesRows) {
  /** How the reason begins while a job waits for its batches, which have no pace. */
  public static final String BATCHES = "batches";

  /** How it begins while the store fails or is silent. */
  public static final String STORE = "the store";

  private static final double LEAST_TELLING_FRACTION = 0.01;

  public static final Progress NONE = new Progress(0, 0, 0, CallStats.ZERO, Map.of(), 0, null);

  /** What format 1 stored has no times. */
  public Progress {
    timeSpent = requireNonNullElse(timeSpent, Map.of());
  }

  public Progress(
      double fraction,
      long rowsDone,
      long estimatedCalls,
      CallStats calls,
      Map<Answer.Reason, Long> failedRows,
      double activeSeconds,
      @Nullable String waitingFor) {
    this(
        fraction,
        rowsDone,
        estimatedCalls,
        calls,
        failedRows,
        activeSeconds,
        waitingFor,
        Map.of(),
        null,
        false,
        false);
  }

  public Progress withTimeSpent(Map<String, Double> seconds) {
    return new Progress(
        fraction,
        rowsDone,
        estimatedCalls,
        calls,
        failedRows,
        activeSeconds,
        waitingFor,
        seconds,
        group,
        placed,
        hidesRows);
  }

  public Progress withWaitingFor(String reason) {
    return new Progress(
        fraction,
        rowsDone,
        estimatedCalls,
        calls,
        failedRows,
        activeSeconds,
        reason,
        timeSpent,
        group,
        placed,
        hidesRows);
  }

  public Progress withFraction(double done) {
    return new Progress(
        done,
        rowsDone,
        estimatedCalls,
        calls,
        failedRows,
        activeSeconds,
        waitingFor,
        timeSpent,
        group,
        placed,
        hidesRows);
  }

  /** With other totals, and the same news of its packs. */
  public Progress withSpending(CallStats total) {
    CallStats merged = calls.plus(total.minus(calls));
    return new Progress(
        fraction,
        rowsDone,
        estimatedCalls,
        merged,
        failedRows,
        activeSeconds,
        waitingFor,
        timeSpent,
        group,
        placed,
        hidesRows);
  }

  /** With the same figures, for a job that has yet to ask for a place in a resource group. */
  public Progress withoutPlace() {
    return new Progress(
        fraction,
        rowsDone,
        estimatedCalls,
        calls,
        failedRows,
        activeSeconds,
        null,
        timeSpent,
        null,
        false,
        false);
  }

  /** Whether it waits for a place in its resource group. */
  public boolean awaitsPlace() {
    return waitingFor != null && waitingFor.startsWith(Admission.WAIT);
  }

  public double totalSeconds() {
    return timeSpent.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  public Progress completed(long rows) {
    return new Progress(
        1,
        rows,
        estimatedCalls,
        calls,
        failedRows,
        activeSeconds,
        null,
        timeSpent,
        group,
        placed,
        hidesRows);
  }

  /**
   * The figures to show after {@code earlier}. Work that is being done again is not taken back, and
   * the time between the two counts unless it was spent waiting.
   */
  public Progress after(Progress earlier, Duration elapsed) {
    return new Progress(
        Math.max(fraction, earlier.fraction),
        Math.max(rowsDone, earlier.rowsDone),
        estimatedCalls == 0 ? earlier.estimatedCalls : estimatedCalls,
        calls,
        fraction == 0 ? earlier.failedRows : failedRows,
        earlier.activeSeconds + (waitingFor == null ? elapsed.toNanos() / 1e9 : 0),
        waitingFor,
        Map.of(),
        group,
        placed || earlier.placed,
        hidesRows || earlier.hidesRows);
  }

  /** Null if it would tell of hidden rows. */
  public @Nullable Double shownFraction() {
    return hidesRows && fraction < 1 ? null : fraction;
  }

  /** Why it is not advancing. The store's own words may name a file of hidden rows. */
  public @Nullable String shownWaitingFor() {
    return hidesRows && waitingFor != null && waitingFor.startsWith(STORE) ? STORE : waitingFor;
  }

  /** At the pace so far, once there is one. */
  public @Nullable Double secondsLeft() {
    boolean awaitsBatches = waitingFor != null && waitingFor.startsWith(BATCHES);
    return fraction < LEAST_TELLING_FRACTION || awaitsBatches || hidesRows
        ? null
        : activeSeconds * (1 - fraction) / fraction;
  }

  public long failedRowCount() {
    return failedRows.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Such as "3 refused, 1 cut off". */
  public String failureReasons() {
    return new TreeMap<>(failedRows)
        .entrySet().stream()
            .map(
                failed ->
                    failed.getValue()
                        + " "
                        + failed.getKey().name().toLowerCase(Locale.ROOT).replace('_', ' '))
            .collect(joining(", "));
  }

  /** What the user should know once the statement has ended. */
  public List<Notice> remarks() {
    return Streams.concat(
            nullNotice().stream(),
            packingNotice().stream(),
            thinkingNotice().stream(),
            overflowNotice().stream(),
            gatewayNotices())
        .toList();
  }

  private Optional<Notice> thinkingNotice() {
    return calls.thinksUnasked()
        ? Optional.of(
            Notice.of(
                "a model thinks before it answers, so each request holds 4,096 more output tokens of the quota; to turn that off, set its parameters to '{\"thinking\": {\"type\": \"disabled\"}}'"))
        : Optional.empty();
  }

  private Stream<Notice> gatewayNotices() {
    return calls.gatewaysDown().stream()
        .map(
            name ->
                Notice.of(
                    "gateway \"%s\" was unavailable, so the model's other gateways took its calls"
                        .formatted(name)));
  }

  private Optional<Notice> packingNotice() {
    int rows = calls.packsCutTo();
    String remedy = rows == 1 ? "rows are now sent unpacked" : "packs now hold " + rows + " rows";
    return rows == 0
        ? Optional.empty()
        : Optional.of(
            Notice.of(
                "the model's packed answers differed from those to single rows, so " + remedy));
  }

  private Optional<Notice> overflowNotice() {
    long rows = calls.shortenedRows();
    return rows == 0
        ? Optional.empty()
        : Optional.of(
            Notice.of(
                "%d %s shortened, since the model found the text too long: on_overflow dropped its middle"
                    .formatted(rows, rows == 1 ? "row was" : "rows were")));
  }

  private Optional<Notice> nullNotice() {
    long count = failedRowCount();
    return count == 0
        ? Optional.empty()
        : Optional.of(
            Notice.of(
                "%d model %s failed and gave NULL: %s"
                    .formatted(count, count == 1 ? "call" : "calls", failureReasons())));
  }

  public Notice notice() {
    return Notice.of(
        String.format(
            Locale.ROOT,
            "progress: %s%,d rows, %,d model calls, cost %.4f",
            hidesRows ? "" : Math.round(fraction * 100) + "%, ",
            rowsDone,
            calls.calls(),
            calls.cost()));
  }
}
