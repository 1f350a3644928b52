package dev.lanternfish.calls.flight;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.Pursuit;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.outcomes.OutcomeTable;
import dev.lanternfish.calls.request.Call;
import dev.lanternfish.calls.request.SiteQueue;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Chain;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import io.airlift.slice.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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
  final Replaced replaced = new Replaced();

  private final CallKey key;
  private final Room.Share host;
  private final List<Interest> interests = new ArrayList<>(1);
  private final List<Call.Carrier> carriers = new ArrayList<>(0);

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
    for (Interest other : ((Interest) call).flight().interests) {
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
    interests.forEach(interest -> interest.overtaken = true);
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

  void willReplace(CacheNamespace namespace, Stored stored) {
    replaced.note(namespace, stored);
    if (!over) {
      host.hold(BYTES + replaced.bytes() - heldBytes);
      heldBytes = BYTES + replaced.bytes();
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
    interests.add(new Interest(site, prompt, check));
    return interests.getLast();
  }

  /** Rows of one site can name different caps, which the key leaves out. */
  @Nullable Interest interestOf(OwnedSite site, Prompt prompt) {
    for (Interest interest : interests) {
      if (interest.site == site && interest.prompt().question().equals(prompt.question())) {
        return interest;
      }
    }
    return null;
  }

  @Override
  public boolean isUnderWay() {
    for (Interest interest : interests) {
      if (interest.state() == Call.State.FAILED) {
        return true;
      }
    }
    return !carriers.isEmpty();
  }

  /** With no request open, it lets the next site try, or ends if none wants to. */
  void moveOn() {
    if (over || isUnderWay()) {
      return;
    }
    for (int i = interests.size() - 1; i >= 0; i--) {
      Interest interest = interests.get(i);
      if (interest.isWanted()) {
        interest.site.queue().retry(interest);
      } else {
        interest.drop();
      }
    }
    if (interests.isEmpty()) {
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

  /** One site's part in the flight. */
  final class Interest extends Call {
    private final OwnedSite site;
    private final Check check;
    private final Chain<Waiter> waiters = new Chain<>();
    private boolean overtaken;

    private Interest(OwnedSite site, Prompt prompt, Check check) {
      super(prompt);
      this.check = check;
      this.site = site;
    }

    /** The identity's hash would cost each call a call into the JVM. */
    @Override
    public int hashCode() {
      return key.hashCode();
    }

    @Override
    public boolean equals(Object other) {
      return this == other;
    }

    private Flight flight() {
      return Flight.this;
    }

    void add(Waiter waiter) {
      waiters.add(waiter);
      if (state() != State.NEW && state() != State.QUEUED) {
        waiter.departed();
      }
    }

    void tellDeparted() {
      waiters.forEach(Waiter::departed);
    }

    /** Its asks must come again, with their text. */
    void giveBack() {
      drop();
      waiters.forEach(Waiter::giveBack);
      moveOn();
    }

    boolean isSearching() {
      return state() == State.NEW && check.isSearching();
    }

    /** That of the latest ask. */
    @Nullable OutcomeTable table() {
      return waiters.isEmpty() ? null : waiters.getLast().table();
    }

    /** A request that is sent is paid for, so its outcome is awaited while its statement lives. */
    void leave(Waiter waiter) {
      waiters.unlink(waiter);
      if (waiters.isEmpty() && state() != State.SENT && state() != State.FAILED) {
        abandoned();
      }
    }

    /** Whether moving the ask to another owner would pay for it twice. */
    boolean isCommitted() {
      return isUnderWay() && interests.stream().noneMatch(Interest::awaitsSecondGateway);
    }

    /**
     * Its shard has another owner now. If it is due for a hedge, all its asks go back, so that they
     * get one outcome, and the new owner's request takes the place of this one.
     */
    void handOverIfSlow() {
      if (site.queue().tryHedgeElsewhere(this)) {
        drop();
        List.copyOf(waiters).forEach(Waiter::giveBack);
        while (interests.isEmpty() && !carriers.isEmpty()) {
          carriers.removeLast().release();
        }
        moveOn();
      }
    }

    void hurry() {
      site.queue().hurry(this);
    }

    @Override
    protected CallKey key() {
      return key;
    }

    @Override
    protected int keptBytes() {
      return requireNonNull(text).length();
    }

    @Override
    protected byte[] text() {
      return requireNonNull(text).read();
    }

    @Override
    protected boolean isWanted() {
      return !waiters.isEmpty();
    }

    @Override
    protected boolean isUnderWay() {
      return Flight.this.isUnderWay();
    }

    @Override
    protected boolean hasReply() {
      return repliesInCheck > 0;
    }

    @Override
    protected boolean isOvertaken() {
      return overtaken;
    }

    @Override
    protected void lookUpAgain() {
      overtaken = false;
      lookedUpAt = loop.nanos();
      submitted = interests.stream().anyMatch(interest -> interest.state() != State.NEW);
      check.repeat();
    }

    @Override
    protected long lastSentAt() {
      return lastSentAt;
    }

    @Override
    protected void departed(Carrier request, long now) {
      checkState(!over, "an input that has its answer was sent");
      carriers.add(request);
      lastSentAt = now;
      for (Interest interest : interests) {
        interest.site.queue().follow(interest);
        for (Waiter waiter : interest.waiters) {
          waiter.departed();
        }
      }
    }

    @Override
    protected void cameBack(Carrier request) {
      carriers.remove(request);
      moveOn();
    }

    @Override
    protected void answered(Result.Value answer, String servedBy, int packCheck) {
      if (prompt().model().kind() == Model.Kind.EMBEDDING) {
        acceptIfComparable(answer, VectorSpace.of(servedBy, answer));
      } else {
        accept(answer, packCheck);
      }
    }

    /** While the store is asked, the flight stays under way as if its request were open. */
    private void acceptIfComparable(Result.Value vector, VectorSpace offered) {
      Carrier waiting = () -> {};
      carriers.add(waiting);
      repliesInCheck++;
      interests.forEach(each -> each.site.queue().replied(each));
      site.answers()
          .vectorSpace(offered)
          .whenComplete(
              (space, error) -> {
                if (error != null) {
                  site.fail().accept(SqlException.from(error));
                } else if (space.admits(offered)) {
                  accept(vector, 0);
                } else {
                  site.fail().accept(space.mismatch(prompt().model(), offered));
                }
                repliesInCheck--;
                cameBack(waiting);
              });
    }

    /** A site that is still searching gets the value once its search has missed. */
    private void accept(Result.Value answer, int packCheck) {
      if (over) {
        return;
      }
      if (table.stores) {
        site.answers()
            .store(
                key,
                prompt().question(),
                site.precedent(),
                answer,
                packCheck,
                lastSentAt,
                replaced);
      }
      value = answer;
      finish();
      for (int i = interests.size() - 1; i >= 0; i--) {
        Interest interest = interests.get(i);
        if (interest == this) {
          deliver(answer, Frame.Source.PAID);
        } else if (interest.state() != State.NEW) {
          interest.deliver(answer, Frame.Source.SHARED);
        }
      }
      while (!carriers.isEmpty()) {
        carriers.removeLast().release();
      }
    }

    @Override
    protected void packsFailed(int check) {
      site.answers().packsFailed(check);
    }

    @Override
    protected void findFailureMark(Consumer<FailureMark> found) {
      site.answers().findFailureMark(key, prompt().question(), this::text, found);
    }

    @Override
    protected void failedOnce(String gateway, Result.Failure failure) {
      site.answers().note(key, prompt().question(), new RunNote.Unjudged(gateway, failure, false));
    }

    @Override
    protected void failed(Result.Failure failure) {
      site.answers().note(key, prompt().question(), new RunNote.Settled(failure));
      for (Interest interest : List.copyOf(interests)) {
        if (interest.site.share() == site.share()
            && interest.prompt().question().equals(prompt().question())) {
          interest.deliver(failure, interest == this ? Frame.Source.PAID : Frame.Source.SHARED);
        }
      }
      moveOn();
    }

    @Override
    protected void abandoned() {
      checkState(waiters.isEmpty(), "a call was dropped while rows wait for it");
      drop();
      moveOn();
    }

    /** One row caused the request, and the others share it. */
    void deliver(Result result, Frame.Source source) {
      drop();
      if (source == Frame.Source.PAID && result instanceof Result.Value) {
        site.tally().boughtAnswer();
      }
      while (!waiters.isEmpty()) {
        Waiter waiter = waiters.removeFirst();
        site.tally().answered(source);
        waiter.answer(result, source);
        source = source == Frame.Source.PAID ? Frame.Source.SHARED : source;
      }
    }

    private void drop() {
      if (interests.remove(this)) {
        site.queue().remove(this);
      }
    }
  }
}
