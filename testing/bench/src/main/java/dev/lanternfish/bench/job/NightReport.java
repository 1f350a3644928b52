package dev.lanternfish.bench.job;

import static dev.lanternfish.bench.job.AnalystQuestion.PROMISED;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import dev.lanternfish.bench.job.AnalystQuestion.Kind;
import dev.lanternfish.bench.storage.Feeder;
import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.fakemodel.Stats;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToDoubleFunction;

/** A night's figures, in about 2,000 characters. Calls and bills are as the gateways count them. */
final class NightReport {
  private static final int FAILURE_CHARACTERS = 300;

  private final StringBuilder lines = new StringBuilder();
  private final List<String> failures = new CopyOnWriteArrayList<>();

  /**
   * @param stored how many of its answers the night before has bought
   */
  void addJob(
      DigestCheck digest, long stored, Duration elapsed, PoolCounts atSubmit, PoolCounts atCommit) {
    double seconds = elapsed.toMillis() / 1e3;
    long needed = digest.distinctRequests() - stored;
    double calls = atCommit.ofMainJob(traffic -> traffic.arrivals);
    double answered = atCommit.ofMainJob(traffic -> traffic.answered);
    double others =
        atCommit.ofOthers(traffic -> traffic.answered)
            - atSubmit.ofOthers(traffic -> traffic.answered);
    double useful = Math.min((double) needed, answered) + others;
    double allowed = atCommit.allowedSince(atSubmit);
    add(
        "job",
        "%,d rows in %.1f s: %,.0f rows an hour",
        digest.rows(),
        seconds,
        digest.rows() / seconds * 3600);
    add(
        "calls",
        "%.3f a row; %,.0f answered for %,d new inputs",
        calls / digest.rows(),
        answered,
        needed);
    add(
        "quota",
        "%.1f%% useful, %.1f points of it beside the job; %.1f%% if dead gateways count",
        100 * useful / allowed,
        100 * others / allowed,
        100 * useful / atCommit.requestsPerSecond() / seconds);
  }

  void addDeadlineJob(long rows, Duration elapsed, long deadlineSeconds, PoolCounts counts) {
    double live = counts.sum(stats -> stats.tag(DeadlineJob.TAG).answered);
    double batched = counts.sum(stats -> stats.batches.billedLines);
    double bill = counts.sum(stats -> stats.tag(DeadlineJob.TAG).bill);
    // Batches are half price, so the discount equals their bill.
    double discount = counts.sum(stats -> stats.billByTier.getOrDefault("batch", 0.0));
    add(
        "deadline",
        "%,d rows in %d s of %d, at %.1f%% of the live price; %,.0f live; %.0f batches, %.0f stalled",
        rows,
        elapsed.toSeconds(),
        deadlineSeconds,
        100 * bill / ((bill + discount) / (live + batched) * rows),
        live,
        counts.sum(stats -> stats.batches.created),
        counts.sum(stats -> stats.batches.stalled));
  }

  void addGateways(PoolCounts counts) {
    add(
        "bill",
        "$%.2f: job $%.2f, deadline $%.2f, analysts $%.2f",
        counts.sum(stats -> stats.bill),
        counts.ofMainJob(traffic -> traffic.bill),
        counts.sum(stats -> stats.tag(DeadlineJob.TAG).bill),
        counts.sum(stats -> AnalystQuestion.total(stats, traffic -> traffic.bill)));
    List<String> peaks = new ArrayList<>();
    for (GatewayWatch.Reading gateway : counts.gateways()) {
      GatewayPool.Member limits = gateway.member();
      peaks.add(
          "%d/%d".formatted(gateway.max(stats -> stats.maxWindow), limits.requestsPerSecond()));
      if (limits.tokensPerMinute() > 0) {
        peaks.add(
            "tokens %d/%d"
                .formatted(gateway.max(stats -> stats.maxMinuteTokens), limits.tokensPerMinute()));
      }
    }
    add(
        "peaks",
        "%s; %.0f refused",
        String.join(", ", peaks),
        counts.sum(stats -> stats.refused429));
  }

  void addAnalysts(Analysts.Waits waits, PoolCounts atSubmit, PoolCounts atEnd) {
    add("analysts", "%s", waits);
    for (Kind kind : Kind.values()) {
      Analysts.Waits own = waits.of(query -> query.kind() == kind);
      String label = " " + Ascii.toLowerCase(kind.name());
      ToDoubleFunction<Stats> calls = stats -> stats.tag(kind.tag()).arrivals;
      String times =
          "%s; %.1f calls each"
              .formatted(
                  own.times(), (atEnd.sum(calls) - atSubmit.sum(calls)) / own.queries().size());
      switch (kind) {
        case SMALL, SEARCH -> add(label, "%s", times);
        case ESTIMATE -> add(label, "%s; %.1f%% of intervals hold", times, percentRight(kind, own));
        case NEAREST -> add(label, "%s; recall %.1f%%", times, percentRight(kind, own));
      }
    }
  }

  /** Where the analysts' time went, as means in seconds. It is too long for the report itself. */
  static String stepsOf(Analysts.Waits waits, List<NightFaults.Inflicted> faults) {
    StringBuilder text = new StringBuilder();
    Analysts.Waits calm =
        waits.of(
            query -> faults.stream().noneMatch(each -> query.overlaps(each.from(), each.to())));
    for (Kind kind : Kind.values()) {
      Analysts.Waits own = calm.of(query -> query.kind() == kind);
      text.append("%s between faults, %s%n".formatted(kind, own.times()))
          .append("  the middle fifth: %s%n".formatted(own.steps(40, 60)))
          .append("  p90 to p99: %s%n".formatted(own.steps(90, 99)))
          .append("  the slowest 1%%: %s%n".formatted(own.steps(99, 100)));
    }
    for (NightFaults.Inflicted fault : faults) {
      Analysts.Waits met = waits.of(query -> query.overlaps(fault.from(), fault.to()));
      text.append("%s, the slowest 5%%: %s%n".formatted(fault.event(), met.steps(95, 100)));
    }
    return text.toString();
  }

  /** The rates are rows a second. */
  void addScans(int open, int ended, double rate, double rateAlone) {
    add(
        "scans",
        "%.2f million rows/s, %.0f%% of their %.2f alone; %d open, %,d ended",
        rate / 1e6,
        100 * rate / rateAlone,
        rateAlone / 1e6,
        open,
        ended);
  }

  /** Takes rows of one text, each with a cause and its seconds. */
  void addJobTime(List<List<String>> causes) {
    add(" job_time", "%s", causes.stream().map(List::getFirst).collect(joining(", ")));
  }

  void addTimeline(QuotaTimeline timeline) {
    add(
        " by 10 s",
        "%s",
        timeline.useInEach(Duration.ofSeconds(10)).stream()
            .map(use -> "%.0f".formatted(100 * use))
            .collect(joining(" ")));
  }

  /** Adds a failure if it is four standard errors short of the promise. */
  private double percentRight(Kind kind, Analysts.Waits waits) {
    double mean =
        waits.queries().stream().mapToDouble(Analysts.Query::accuracy).average().orElse(1);
    if (mean < PROMISED - 4 * Math.sqrt(PROMISED * (1 - PROMISED) / waits.queries().size())) {
      addFailure(kind + " queries are less accurate than promised");
    }
    return 100 * mean;
  }

  void addFeed(Feeder feeder, Duration elapsed) {
    add(
        "feed",
        "%.1f commits/s; visible after p50 %.2f s, p99 %.2f s, worst %.2f s",
        feeder.visible.count() * 1e3 / elapsed.toMillis(),
        feeder.visible.percentile(50),
        feeder.visible.percentile(99),
        feeder.visible.percentile(100));
  }

  void addStore(NodeCounts counts, Duration elapsed) {
    double seconds = elapsed.toMillis() / 1e3;
    if (counts.requests() == 0) {
      add("store", "a directory, whose requests are not counted; give --minio");
    } else {
      add(
          "store",
          "%,.0f requests/s, %,.0f MB/s",
          counts.requests() / seconds,
          counts.megabytes() / seconds);
    }
    add("answers", "reads of %s", counts.answerReads());
    add("hits", "%s", counts.hitRates());
  }

  /** A fault answers for every query that was open at some moment of its time. */
  void addFaults(List<NightFaults.Inflicted> faults, QuotaTimeline quota, Analysts.Waits waits) {
    for (NightFaults.Inflicted fault : faults) {
      Analysts.Waits met = waits.of(query -> query.overlaps(fault.from(), fault.to()));
      add(
          "fault",
          "%s: %.1f s of quota lost, p99 %.1f s, failed %s",
          fault.event(),
          quota.secondsLost(fault.from(), fault.to()),
          met.percentile(99),
          met.failed());
    }
  }

  void addFailure(String failure) {
    failures.add(failure);
  }

  boolean passed() {
    return failures.isEmpty();
  }

  @FormatMethod
  private void add(String label, @FormatString String format, Object... values) {
    lines.append("%-10s%s%n".formatted(label, String.format(format, values)));
  }

  @Override
  public String toString() {
    String verdict =
        passed()
            ? "PASSED: every row is right, and no gateway's limit was passed"
            : "FAILED: " + Ascii.truncate(String.join("; ", failures), FAILURE_CHARACTERS, "...");
    return "%n%s%s%n".formatted(lines, verdict);
  }
}
