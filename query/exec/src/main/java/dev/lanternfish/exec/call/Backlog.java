package dev.lanternfish.exec.call;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallPages;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.model.RowKey;
import io.airlift.slice.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One operator's asks at one gateway that have no request yet. It keeps as many at their owners as
 * left in about the last second, and parks the rest. So idle permits pull rows at once, however
 * long an answer takes, and a client that stops reading leaves about a second of calls behind.
 *
 * <p>Asks that pile up at one owner do not count, so that it does not keep rows from the others.
 */
final class Backlog {
  private static final double MEMORY_NANOS = 1e9;

  /** A new operator starts as if it had had this much of its even share of the quota. */
  private static final double FIRST_SHARE = 0.5;

  /**
   * But with no more than so many asks, or requests of many. Where the quota is more than the cores
   * can use, each piece of a job would ask for all its rows at once, and no queue would ever hold
   * the next one back. See journal/short-queues.md.
   */
  private static final int MOST_FIRST_ASKS = 4096;

  private static final int MOST_FIRST_REQUESTS = 256;

  /** Stored and shared answers need no permit, so they get only what covers a look-up. */
  private static final double LOOK_UP_SECONDS = 0.1;

  private static final double FEW_LOOK_UPS = 2048;
  private static final double MOST_LOOK_UPS = 8192;

  /** An operator of a job that is far below its even share keeps so many seconds of its asks. */
  private static final double LONGEST_QUEUE_SECONDS = 3;

  /** One that goes faster than this allows lacks cores, and more waiting calls would cost more. */
  private static final double MOST_TO_EVEN_OUT = 2048;

  /** With more than this of a second's requests unsent, it is the quota that holds them back. */
  private static final double LONG_QUEUE_SECONDS = 0.4;

  /**
   * Enough to go on until the leader has moved a slow owner's shards. Each ask holds its row. It is
   * at least so many even shares, or an operator that has slowed down could never speed up again.
   */
  private static final int MOST_TARGETS_IN_OVERFLOW = 4;

  /**
   * @param bytes what its arguments hold while it is parked
   * @param sent is given the ask once it has been made
   */
  record Call(
      CallPages<WaitingRow> pages,
      WaitingRow row,
      List<Object> arguments,
      RowKey key,
      long bytes,
      Consumer<CallPages.OpenCall> sent) {
    /** With a text of its own, so that it keeps no page alive. */
    Call detached() {
      List<Object> own = new ArrayList<>(arguments);
      own.replaceAll(each -> each instanceof Slice text ? text.copy() : each);
      return new Call(pages, row, own, key, bytes, sent);
    }
  }

  private final ModelCaller caller;
  private final List<CallSite> sites;
  private final int fewest;
  private final boolean fuses;
  private final boolean ofJob;

  /** The asks of a second, if it had its even share of the quota. */
  private final double evenShare;

  /**
   * Longer under a limit of less than a request a second, or each would be forgotten by the next.
   */
  private final double paidMemoryNanos;

  private final ArrayDeque<Call> parked = new ArrayDeque<>();
  private final List<CallPages<WaitingRow>> opened = new ArrayList<>();
  private final LongAdder answered = new LongAdder();

  /** The row of the latest ask, if its questions may share a request. */
  private @Nullable WaitingRow lastAsked;

  private long parkedBytes;
  private long asked;
  private long unsent;
  private long overflow;

  // Asks that left with a request and without one: in all, and lately.
  private long paid;
  private long free;
  private double recentlyPaid;
  private double recentlyFree;
  private long updatedAt;

  /**
   * @param rowsPerSecond this operator's even share of the quota
   */
  Backlog(
      ModelCaller caller, List<CallSite> sites, double rowsPerSecond, int fewest, boolean ofJob) {
    this.ofJob = ofJob;
    this.caller = caller;
    this.sites = sites;
    int company = sites.stream().mapToInt(CallSite::company).max().orElse(0);
    fuses = company > 0;
    int rowsPerRequest =
        sites.stream().mapToInt(site -> QuotaRate.rowsPerRequest(site.model())).max().orElse(1);
    // Under a low limit, fewer would leave in small requests, and so never show that more are
    // wanted.
    this.fewest = Math.max(fewest * (1 + company), rowsPerRequest);
    paidMemoryNanos = MEMORY_NANOS * QuotaRate.secondsPerTurn(sites.getFirst().model());
    evenShare = rowsPerSecond * (1 + company);
    recentlyPaid =
        Math.min(
            FIRST_SHARE * evenShare,
            Math.max(MOST_FIRST_ASKS, MOST_FIRST_REQUESTS * rowsPerRequest));
  }

  /** Opens the pages for some of its calls at one site. */
  CallPages<WaitingRow> open(CallSite site, CallPages.Listener<WaitingRow> listener) {
    opened.add(
        caller.open(
            site,
            new CallPages.Listener<>() {
              @Override
              public void answered(List<WaitingRow> rows, List<Answer> answers) {
                answered.add(rows.size());
                listener.answered(rows, answers);
              }

              @Override
              public void failed(SqlException error) {
                listener.failed(error);
              }
            }));
    return opened.getLast();
  }

  /** Takes in what the owners have reported, and makes the parked asks that now have room. */
  void update(long now) {
    unsent = 0;
    overflow = 0;
    long nowFree = answered.sum();
    for (CallSite site : sites) {
      unsent += caller.unsent(site);
      overflow += caller.overflow(site);
      nowFree -= caller.paidAnswers(site);
    }
    long nowPaid = asked - unsent - nowFree;
    double passed = asked == 0 ? 0 : now - updatedAt;
    recentlyPaid =
        Math.max(0, Math.exp(-passed / paidMemoryNanos) * recentlyPaid + (nowPaid - paid));
    recentlyFree = Math.max(0, Math.exp(-passed / MEMORY_NANOS) * recentlyFree + (nowFree - free));
    paid = nowPaid;
    free = nowFree;
    updatedAt = now;
    while (!parked.isEmpty() && mayAsk(parked.element())) {
      parkedBytes -= parked.element().bytes;
      ask(parked.remove());
    }
    send();
  }

  void add(Call call) {
    if (parked.isEmpty() && mayAsk(call)) {
      ask(call);
    } else {
      parked.add(call.detached());
      parkedBytes += call.bytes;
    }
  }

  /** Questions that may share a request are not parted. */
  private boolean mayAsk(Call call) {
    return unsent < target() || call.row == lastAsked;
  }

  private void ask(Call call) {
    lastAsked = fuses ? call.row : null;
    asked++;
    unsent++;
    call.sent.accept(call.pages.add(call.row, call.arguments, call.key));
  }

  /** Sends the asks that have been made. */
  void send() {
    opened.forEach(CallPages::send);
  }

  /** How many more asks would be made at once. */
  long room() {
    return parked.isEmpty() ? Math.max(0, target() - unsent) : 0;
  }

  boolean hasParked() {
    return !parked.isEmpty();
  }

  long parkedBytes() {
    return parkedBytes;
  }

  boolean waitsForQuota() {
    return unsent > LONG_QUEUE_SECONDS * recentlyPaid + lookUps();
  }

  private long target() {
    long usual = Math.max(fewest, (long) (recentlyPaid + toEvenOut() + lookUps()));
    return usual + Math.min(overflow, MOST_TARGETS_IN_OVERFLOW * Math.max(usual, (long) evenShare));
  }

  /**
   * Operators get the quota by the lengths of their queues. If each kept just its own last second,
   * nothing would even out their rates: some would come to a stop, and be left with all their rows
   * when the others end. See journal/a-jobs-end.md.
   */
  private double toEvenOut() {
    double seconds =
        Math.clamp(Math.sqrt(evenShare / Math.max(1, recentlyPaid)), 1, LONGEST_QUEUE_SECONDS);
    return ofJob ? Math.min((seconds - 1) * recentlyPaid, MOST_TO_EVEN_OUT) : 0;
  }

  private double lookUps() {
    return Math.clamp(
        LOOK_UP_SECONDS * recentlyFree, Math.min(recentlyFree, FEW_LOOK_UPS), MOST_LOOK_UPS);
  }
}
