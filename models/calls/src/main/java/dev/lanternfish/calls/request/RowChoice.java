package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import dev.lanternfish.calls.send.Sender;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.calls.wire.Chain;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Decides which rows a route asks about next: a hedge, its retries, or the site's queue. */
final class RowChoice<R extends RowChoice.Route> {
  /** How long a request that is not full waits for more inputs. */
  private static final long GROUP_LINGER = MILLISECONDS.toNanos(20);

  private static final long CACHE_PATIENCE = SECONDS.toNanos(5);
  private static final int MOST_SECOND_LOOKS_AT_ONCE = 64;

  private static final Result.Failure OVER_THE_TOKEN_LIMIT =
      new Result.Failure(
          Answer.Reason.INPUT_TOO_LONG, "the input is longer than the gateway's tokens_per_minute");

  interface Route {
    int backlog();

    Chain<Call> nextQueue(long now);

    Prompt promptOf(Call call);
  }

  private final R route;
  private final Siblings<R> siblings;
  private final Chain<CallGroup> open;
  private final SharedSite site;
  private final Calls calls;
  private final Packer packer;
  private final CheckedPacks packs;
  private final TokenUse tokens;
  private final Monitor monitor;
  private final Sender sender;
  private long firstSentAt;

  RowChoice(
      R route,
      Siblings<R> siblings,
      Chain<CallGroup> open,
      SharedSite site,
      Calls calls,
      Packer packer,
      CheckedPacks packs,
      TokenUse tokens,
      Monitor monitor,
      Sender sender) {
    this.route = route;
    this.siblings = siblings;
    this.open = open;
    this.site = site;
    this.calls = calls;
    this.packer = packer;
    this.packs = packs;
    this.tokens = tokens;
    this.monitor = monitor;
    this.sender = sender;
  }

  void sent(CallGroup group, long now) {
    firstSentAt = group.number == 1 ? now : firstSentAt;
  }

  /**
   * Null if none should go now. A call that another may have bought meanwhile is first looked up
   * again.
   */
  @Nullable CallGroup next(long now, long heaviest) {
    for (int tries = 0; tries < MOST_SECOND_LOOKS_AT_ONCE; tries++) {
      CallGroup group = nextRows(now, heaviest);
      if (group == null || !Iterables.any(group.calls, RowChoice::needsSecondLook)) {
        return group;
      }
      for (Call call : group.calls) {
        if (needsSecondLook(call)) {
          site.calls().move(call, Call.State.NEW);
          call.lookingAgain = true;
          call.lookUpAgain();
        }
      }
    }
    return null;
  }

  private static boolean needsSecondLook(Call call) {
    return call.isOvertaken() && call.state == Call.State.QUEUED;
  }

  private @Nullable CallGroup nextRows(long now, long heaviest) {
    SequencedSet<Call> due = site.stragglers().due;
    if (!due.isEmpty()
        && site.stragglers().hasHedgeLeft()
        && siblings.mayHedge(route, due.getFirst(), now)
        && site.attachments().firstReady(due) == due.getFirst()) {
      CallGroup hedge =
          packer.pack(
              due, due.size(), route.promptOf(due.getFirst()), SiteTally.Purpose.HEDGE, heaviest);
      if (sender.weight(hedge.load()) <= heaviest) {
        return hedge;
      }
    }
    Chain<Call> queue = route.nextQueue(now);
    if (queue.isEmpty()) {
      monitor.fits();
      return null;
    }
    boolean alone = site.callSite().attachments();
    Call first = alone ? site.attachments().firstReady(queue) : queue.getFirst();
    if (first == null) {
      return null;
    }
    if (route.backlog() < packer.groupLimit()
        && first.askedIn == null
        && now - first.queuedAt < GROUP_LINGER) {
      return null;
    }
    if (packs.holdsBack(first, calls.sent.size() + site.calls().sent.size(), route.backlog())
        || awaitsPromptCache(first, now)) {
      return null;
    }
    CallGroup group =
        packer.pack(
            alone ? List.of(first) : Iterables.concat(calls.queued, site.calls().queued),
            route.backlog(),
            route.promptOf(first),
            purposeOf(first),
            heaviest);
    long weight = sender.weight(group.load());
    if (weight <= heaviest) {
      monitor.fits();
      return group;
    }
    if (!siblings.passOn(first, route)) {
      holdOrFail(first, group.load().nominalInput(), weight, now);
    }
    return null;
  }

  /** Requests that leave before the first reply would each pay to write the provider's cache. */
  private boolean awaitsPromptCache(Call next, long now) {
    return !tokens.hasSamples()
        && !open.isEmpty()
        && now - firstSentAt < CACHE_PATIENCE
        && route.promptOf(next).gainsFromCache();
  }

  /** A row fails if its text alone passes a minute's tokens, and the site's others have answers. */
  private void holdOrFail(Call call, long textTokens, long weight, long now) {
    if (siblings.isOverEveryLimit(textTokens) && site.failedRows().othersHaveValues()) {
      site.noteAsked(call, now);
      site.failedRows().fail(call, OVER_THE_TOKEN_LIMIT);
    } else {
      monitor.tooHeavy(weight);
      site.calls().move(call, Call.State.QUEUED);
    }
  }

  private SiteTally.Purpose purposeOf(Call first) {
    if (first.askedIn == null) {
      return SiteTally.Purpose.FIRST;
    }
    return first.replacing && site.tally().hedgesLeft() > 0
        ? SiteTally.Purpose.HEDGE
        : SiteTally.Purpose.RETRY;
  }
}
