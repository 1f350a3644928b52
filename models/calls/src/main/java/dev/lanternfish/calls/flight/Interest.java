package dev.lanternfish.calls.flight;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.outcomes.OutcomeTable;
import dev.lanternfish.calls.request.Call;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Chain;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One call site's part in a flight. */
final class Interest extends Call {
  /** What found that a site's call must be bought. */
  interface Check {
    void repeat();

    /** Whether it waits for a look-up. */
    boolean isSearching();
  }

  /** Its flight, which all sites with that input share. */
  interface Whole {
    CallKey key();

    Texts.@Nullable Text text();

    /** Whether a request for its input is open, or has just failed for good. */
    boolean isUnderWay();

    /** With no request open, it lets the next site try, or ends if none wants to. */
    void moveOn();

    /** Whether moving an ask to another owner would pay for it twice. */
    boolean isCommitted();

    /** An interest has gone to another owner, whose request takes the place of this one's. */
    void handedOver();

    boolean hasReply();

    long lastSentAt();

    void lookingAgain();

    void departed(Call.Carrier request, long now);

    void cameBack(Call.Carrier request);

    /** While the store is asked, the flight stays under way as if its request were open. */
    void acceptIfComparable(Interest payer, Result.Value vector, VectorSpace offered);

    /** A site that is still searching gets the value once its search has missed. */
    void accept(Interest payer, Result.Value answer, int packCheck);

    /** Only the payer's statement gets the failure, where it asks the same question. */
    void fail(Interest payer, Result.Failure failure);

    /** Says whether it was still part of the flight. */
    boolean remove(Interest interest);
  }

  final Whole flight;
  final OwnedSite site;

  /** The next in its flight. */
  @Nullable Interest sibling;

  private final Check check;
  private final Chain<Waiter> waiters = new Chain<>();
  private boolean overtaken;

  Interest(Whole flight, OwnedSite site, Prompt prompt, Check check) {
    super(prompt);
    this.flight = flight;
    this.check = check;
    this.site = site;
  }

  /** The identity's hash would cost each call a call into the JVM. */
  @Override
  public int hashCode() {
    return flight.key().hashCode();
  }

  @Override
  public boolean equals(Object other) {
    return this == other;
  }

  void overtake() {
    overtaken = true;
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
    flight.moveOn();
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
    return flight.isCommitted();
  }

  boolean isHeldForSecondGateway() {
    return awaitsSecondGateway();
  }

  /**
   * Its shard has another owner now. If it is due for a hedge, all its asks go back, so that they
   * get one outcome, and the new owner's request takes the place of this one.
   */
  void handOverIfSlow() {
    if (site.queue().tryHedgeElsewhere(this)) {
      drop();
      List.copyOf(waiters).forEach(Waiter::giveBack);
      flight.handedOver();
    }
  }

  void hurry() {
    site.queue().hurry(this);
  }

  @Override
  protected CallKey key() {
    return flight.key();
  }

  @Override
  protected int keptBytes() {
    return requireNonNull(flight.text()).length();
  }

  @Override
  protected byte[] text() {
    return requireNonNull(flight.text()).read();
  }

  @Override
  protected boolean isWanted() {
    return !waiters.isEmpty();
  }

  @Override
  protected boolean isUnderWay() {
    return flight.isUnderWay();
  }

  @Override
  protected boolean hasReply() {
    return flight.hasReply();
  }

  @Override
  protected boolean isOvertaken() {
    return overtaken;
  }

  @Override
  protected void lookUpAgain() {
    overtaken = false;
    flight.lookingAgain();
    check.repeat();
  }

  @Override
  protected long lastSentAt() {
    return flight.lastSentAt();
  }

  @Override
  protected void departed(Carrier request, long now) {
    flight.departed(request, now);
  }

  @Override
  protected void cameBack(Carrier request) {
    flight.cameBack(request);
  }

  @Override
  protected void answered(Result.Value answer, String servedBy, int packCheck) {
    if (prompt().model().kind() == Model.Kind.EMBEDDING) {
      flight.acceptIfComparable(this, answer, VectorSpace.of(servedBy, answer));
    } else {
      flight.accept(this, answer, packCheck);
    }
  }

  @Override
  protected void packsFailed(int check) {
    site.answers().packsFailed(check);
  }

  @Override
  protected void findFailureMark(Consumer<FailureMark> found) {
    site.answers().findFailureMark(flight.key(), prompt().question(), this::text, found);
  }

  @Override
  protected void failedOnce(String gateway, Result.Failure failure) {
    site.answers()
        .note(flight.key(), prompt().question(), new RunNote.Unjudged(gateway, failure, false));
  }

  @Override
  protected void failed(Result.Failure failure) {
    site.answers().note(flight.key(), prompt().question(), new RunNote.Settled(failure));
    flight.fail(this, failure);
  }

  @Override
  protected void abandoned() {
    checkState(waiters.isEmpty(), "a call was dropped while rows wait for it");
    drop();
    flight.moveOn();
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

  void drop() {
    if (flight.remove(this)) {
      site.queue().remove(this);
    }
  }
}
