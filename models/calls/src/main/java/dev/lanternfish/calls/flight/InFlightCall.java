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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Deduplicates an owner's concurrent asks for one key (single-flight). It stands in the queue of
 * each site that wants it, and the first to reach it pays. A value goes to them all. A failure goes
 * only to the statement that met it, and the others then ask for themselves.
 */
final class InFlightCall implements Pursuit, Interest.Whole {
  static final int BYTES = 256;

  /** A call that is not sent by then may be waiting out an outage. */
  private static final long SOON_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * An owner's flights. A view's keys differ from the model's common ones, so its flight cannot be
   * joined by a query's. The later of the two waits for the other, and then finds its answer
   * stored.
   */
  static final class Table {
    /** False for the calls of late owners, whose answers are neither looked up nor stored. */
    final boolean stores;

    final Map<CallKey, InFlightCall> byKey = new HashMap<>();

    /** The views' flights that are buying, by their keys on the common namespace. */
    final Map<CallKey, InFlightCall> ofViews = new HashMap<>();

    Table(boolean stores) {
      this.stores = stores;
    }

    /** Another flight that is about to store an answer under this common key. */
    @Nullable InFlightCall buyerOf(CallKey common, InFlightCall asking) {
      return twinOf(common, asking) instanceof InFlightCall other
              && other.isSubmitted()
              && other.isWorthAwaiting()
          ? other
          : null;
    }

    /** Another flight for the same input, on another namespace. */
    @Nullable InFlightCall twinOf(CallKey common, InFlightCall asking) {
      InFlightCall view = ofViews.isEmpty() ? null : ofViews.get(common);
      if (view != null && view != asking) {
        return view;
      }
      return !asking.over && common.equals(asking.key()) ? null : byKey.get(common);
    }
  }

  final Table table;
  final Loop loop;

  private final CallKey key;
  private final CallBudget.Share host;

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
  InFlightCall(Table table, Loop loop, CallKey key, CallBudget.Share host) {
    this.table = table;
    this.loop = loop;
    this.key = key;
    this.host = host;
    lookedUpAt = loop.nanos();
    host.hold(BYTES);
    InFlightCall other = table.byKey.put(key, this);
    checkState(other == null, "a key has two flights");
  }

  /** The site that should look after an open request whose own site has ended. */
  static @Nullable SiteQueue heirOf(Call call) {
    for (Interest other : ((InFlightCall) ((Interest) call).flight).interests()) {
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

  @Override
  public CallKey key() {
    return key;
  }

  @Override
  public Texts.@Nullable Text text() {
    return text;
  }

  /** Null until it has been bought. */
  Result.@Nullable Value value() {
    return value;
  }

  long lookedUpAt() {
    return lookedUpAt;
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

  Interest add(OwnedSite site, Prompt prompt, Interest.Check check) {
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

  @Override
  public void moveOn() {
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

  @Override
  public boolean isCommitted() {
    return isUnderWay() && interests().stream().noneMatch(Interest::isHeldForSecondGateway);
  }

  @Override
  public void handedOver() {
    while (first == null && carrier != null) {
      releaseLatestCarrier();
    }
    moveOn();
  }

  @Override
  public boolean hasReply() {
    return repliesInCheck > 0;
  }

  @Override
  public long lastSentAt() {
    return lastSentAt;
  }

  @Override
  public void lookingAgain() {
    lookedUpAt = loop.nanos();
    submitted = interests().stream().anyMatch(interest -> interest.state() != Call.State.NEW);
  }

  @Override
  public void departed(Call.Carrier request, long now) {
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

  @Override
  public void cameBack(Call.Carrier request) {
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

  @Override
  public void acceptIfComparable(Interest payer, Result.Value vector, VectorSpace offered) {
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

  @Override
  public void accept(Interest payer, Result.Value answer, int packCheck) {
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

  @Override
  public void fail(Interest payer, Result.Failure failure) {
    for (Interest interest : interests()) {
      if (interest.site.share() == payer.site.share()
          && interest.prompt().question().equals(payer.prompt().question())) {
        interest.deliver(failure, interest == payer ? Frame.Source.PAID : Frame.Source.SHARED);
      }
    }
    moveOn();
  }

  @Override
  public boolean remove(Interest interest) {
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
