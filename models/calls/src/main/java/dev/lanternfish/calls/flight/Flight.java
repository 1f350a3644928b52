package dev.lanternfish.calls.flight;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.Pursuit;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.request.Call;
import dev.lanternfish.calls.request.SiteQueue;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import io.airlift.slice.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Deduplicates an owner's concurrent asks for one key (single-flight). It stands in the queue of
 * each site that wants it, and the first to reach it pays. A value goes to them all. A failure goes
 * only to the statement that met it, and the others then ask for themselves.
 */
final class Flight implements Pursuit {
  static final int BYTES = 256;

  /** A call that is not sent by then may be waiting out an outage. */
  private static final long SOON_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** What found that a site's call must be bought. */
  interface Check {
    void repeat();

    /** Whether it waits for a look-up. */
    boolean isSearching();
  }

  final FlightTable table;
  final Loop loop;

  private final CallKey key;
  private final Room.Share host;

  // Nearly every flight has one interest and one request, and replaces nothing. Each garbage
  // collection copies all that a waiting call has, so the usual flight has no list of any of them.
  private @Nullable Interest first;
  private Call.@Nullable Carrier carrier;
  private List<Call.Carrier> earlierCarriers = List.of();
  private @Nullable Replaced replaced;

  private long heldBytes = BYTES;
  private Texts.@Nullable Text text;
  private Result.@Nullable Value value;
  private long lookedUpAt;
  private long lastSentAt;
  private int repliesInCheck;
  private boolean submitted;

  /** Null unless it buys for a view. */
  private @Nullable CallKey commonKey;

  private boolean over;

  /** {@code host} is charged for its memory. */
  Flight(FlightTable table, Loop loop, CallKey key, Room.Share host) {
    this.table = table;
    this.loop = loop;
    this.key = key;
    this.host = host;
    lookedUpAt = loop.nanos();
    host.hold(BYTES);
    Flight other = table.byKey.put(key, this);
    checkState(other == null, "a key has two flights");
  }

  /** The site that should look after an open request whose own site has ended. */
  static @Nullable SiteQueue heirOf(Call call) {
    for (Interest other : ((Interest) call).flight.interests()) {
      if (other.isWanted()) {
        return other.site.queue();
      }
    }
    return null;
  }

  @Override
  public boolean isWorthAwaiting() {
    if (isLeaving()) {
      return true;
    }
    interests().forEach(Interest::overtake);
    return false;
  }

  private boolean isLeaving() {
    return isUnderWay() || loop.nanos() - lookedUpAt < SOON_NANOS;
  }

  boolean isBuying() {
    return submitted && !over && isLeaving();
  }

  CallKey key() {
    return key;
  }

  Texts.@Nullable Text text() {
    return text;
  }

  /** Null until it has been bought. */
  Result.@Nullable Value value() {
    return value;
  }

  long lookedUpAt() {
    return lookedUpAt;
  }

  boolean isOver() {
    return over;
  }

  boolean isSubmitted() {
    return submitted;
  }

  /** A site is about to queue it. A view's flight can then be found by its common key. */
  void submit(CallKey common) {
    submitted = true;
    if (!common.equals(key)) {
      commonKey = common;
      table.ofViews.put(common, this);
    }
  }

  Replaced replaced() {
    if (replaced == null) {
      replaced = new Replaced();
    }
    return replaced;
  }

  void willReplace(CacheNamespace namespace, Stored stored) {
    replaced().note(namespace, stored);
    if (!over) {
      host.hold(BYTES + replaced().bytes() - heldBytes);
      heldBytes = BYTES + replaced().bytes();
    }
  }

  /**
   * @throws SqlException if the disk fails
   */
  void supply(Slice given) {
    try {
      text = host.keep(given);
    } finally {
      if (text == null) {
        moveOn();
      }
    }
  }

  Interest add(OwnedSite site, Prompt prompt, Check check) {
    checkState(!over, "an ask joined a flight that is over");
    var added = new Interest(this, site, prompt, check);
    if (first == null) {
      first = added;
    } else {
      interests().getLast().sibling = added;
    }
    return added;
  }

  /** Rows of one site can name different caps, which the key leaves out. */
  @Nullable Interest interestOf(OwnedSite site, Prompt prompt) {
    for (Interest interest = first; interest != null; interest = interest.sibling) {
      if (interest.site == site && interest.prompt().question().equals(prompt.question())) {
        return interest;
      }
    }
    return null;
  }

  @Override
  public boolean isUnderWay() {
    for (Interest interest = first; interest != null; interest = interest.sibling) {
      if (interest.state() == Call.State.FAILED) {
        return true;
      }
    }
    return carrier != null;
  }

  /** With no request open, it lets the next site try, or ends if none wants to. */
  void moveOn() {
    if (over || isUnderWay()) {
      return;
    }
    for (Interest interest : interests().reversed()) {
      if (interest.isWanted()) {
        interest.site.queue().retry(interest);
      } else {
        interest.drop();
      }
    }
    if (first == null) {
      finish();
    }
  }

  private void finish() {
    over = true;
    table.byKey.remove(key);
    if (commonKey != null) {
      table.ofViews.remove(commonKey, this);
    }
    host.hold(-heldBytes);
    if (text != null) {
      host.release(text);
    }
  }

  /** Whether moving an ask to another owner would pay for it twice. */
  boolean isCommitted() {
    return isUnderWay() && interests().stream().noneMatch(Interest::isHeldForSecondGateway);
  }

  /** An interest has gone to another owner, whose request takes the place of this one's. */
  void handedOver() {
    while (first == null && carrier != null) {
      releaseLatestCarrier();
    }
    moveOn();
  }

  boolean hasReply() {
    return repliesInCheck > 0;
  }

  long lastSentAt() {
    return lastSentAt;
  }

  void lookingAgain() {
    lookedUpAt = loop.nanos();
    submitted = interests().stream().anyMatch(interest -> interest.state() != Call.State.NEW);
  }

  void departed(Call.Carrier request, long now) {
    checkState(!over, "an input that has its answer was sent");
    add(request);
    lastSentAt = now;
    for (Interest interest = first; interest != null; interest = interest.sibling) {
      interest.site.queue().follow(interest);
      interest.tellDeparted();
    }
  }

  private void add(Call.Carrier request) {
    if (carrier != null) {
      earlierCarriers = earlierCarriers.isEmpty() ? new ArrayList<>() : earlierCarriers;
      earlierCarriers.add(carrier);
    }
    carrier = request;
  }

  void cameBack(Call.Carrier request) {
    if (request.equals(carrier)) {
      forgetLatestCarrier();
    } else if (!earlierCarriers.isEmpty()) {
      earlierCarriers.remove(request);
    }
    moveOn();
  }

  private void forgetLatestCarrier() {
    carrier = earlierCarriers.isEmpty() ? null : earlierCarriers.removeLast();
  }

  private void releaseLatestCarrier() {
    Call.Carrier latest = requireNonNull(carrier);
    forgetLatestCarrier();
    latest.release();
  }

  /** While the store is asked, the flight stays under way as if its request were open. */
  void acceptIfComparable(Interest payer, Result.Value vector, VectorSpace offered) {
    Call.Carrier waiting = () -> {};
    add(waiting);
    repliesInCheck++;
    interests().forEach(each -> each.site.queue().replied(each));
    OwnedSite site = payer.site;
    site.answers()
        .vectorSpace(offered)
        .whenComplete(
            (space, error) -> {
              if (error != null) {
                site.fail().accept(SqlException.from(error));
              } else if (space.admits(offered)) {
                accept(payer, vector, 0);
              } else {
                site.fail().accept(space.mismatch(payer.prompt().model(), offered));
              }
              repliesInCheck--;
              cameBack(waiting);
            });
  }

  /** A site that is still searching gets the value once its search has missed. */
  void accept(Interest payer, Result.Value answer, int packCheck) {
    if (over) {
      return;
    }
    if (table.stores) {
      OwnedSite site = payer.site;
      site.answers()
          .store(
              key,
              payer.prompt().question(),
              site.precedent(),
              answer,
              packCheck,
              lastSentAt,
              replaced());
    }
    value = answer;
    finish();
    List<Interest> all = interests();
    for (int i = all.size() - 1; i >= 0; i--) {
      Interest interest = all.get(i);
      if (interest == payer) {
        interest.deliver(answer, Frame.Source.PAID);
      } else if (interest.state() != Call.State.NEW) {
        interest.deliver(answer, Frame.Source.SHARED);
      }
    }
    while (carrier != null) {
      releaseLatestCarrier();
    }
  }

  /** Only the payer's statement gets the failure, where it asks the same question. */
  void fail(Interest payer, Result.Failure failure) {
    for (Interest interest : interests()) {
      if (interest.site.share() == payer.site.share()
          && interest.prompt().question().equals(payer.prompt().question())) {
        interest.deliver(failure, interest == payer ? Frame.Source.PAID : Frame.Source.SHARED);
      }
    }
    moveOn();
  }

  /** Says whether it was still part of the flight. */
  boolean remove(Interest interest) {
    Interest before = null;
    for (Interest each = first; each != interest; each = each.sibling) {
      if (each == null) {
        return false;
      }
      before = each;
    }
    if (before == null) {
      first = interest.sibling;
    } else {
      before.sibling = interest.sibling;
    }
    return true;
  }

  /** A copy, the earliest first. */
  private List<Interest> interests() {
    if (first == null || first.sibling == null) {
      return first == null ? List.of() : List.of(first);
    }
    List<Interest> all = new ArrayList<>();
    for (Interest interest = first; interest != null; interest = interest.sibling) {
      all.add(interest);
    }
    return all;
  }
}
