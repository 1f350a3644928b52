package dev.lanternfish.calls.flight;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.calls.outcomes.EpochEnded;
import dev.lanternfish.calls.outcomes.OutcomeKey;
import dev.lanternfish.calls.outcomes.OutcomeTable;
import dev.lanternfish.calls.outcomes.StatementOutcomes.Epoch;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Numbered;
import dev.lanternfish.calls.wire.Rounds;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The owner's end of a lane. It outlives a lapse of the statement's lease, which its site does not.
 */
final class InboundLane implements AskPage.Lane {
  static final int ASK_BYTES = 128;

  /** A question is kept as it came, and in the forms in which it may be sent. */
  private static final int COPIES_OF_A_QUESTION = 3;

  /** An asker that has sent nothing for so long is not sending an ask for each answer. */
  private static final long QUIET_NANOS = MILLISECONDS.toNanos(150);

  /** An asker whose lanes have had no more asks than this has no long queue to top up. */
  private static final int FEW_ASKS = 32;

  private static final long HOLD_CHECK_NANOS = MILLISECONDS.toNanos(300);

  /** The memory of a question that rows bring after the lane's first, charged while it has asks. */
  private static final class QuestionMemory {
    final long bytes;
    int asks;

    QuestionMemory(long bytes) {
      this.bytes = bytes;
    }
  }

  /** The link that the lane is on. */
  interface Reply extends Rounds.Member {
    void send(Frame.ToAsker frame);

    /** {@code share} is charged for as long as the answer waits for the link. */
    void answer(int lane, int id, Frame.Source source, Result result, CallBudget.Share share);

    /** Has the link flushed, the sooner the larger a part {@code held} is of {@code open}. */
    void flush(int held, int open);

    /** Has {@link #flushed} called at the next flush. */
    void changed(InboundLane lane);
  }

  final StatementContext statement;
  final CallSite callSite;
  private final int id;
  private final long epoch;
  private final Reply link;
  private final InFlightCall.Table flights;
  private final Loop loop;
  private final Flusher flusher;

  // An open ask is in a flight, or in a page.
  private final Numbered<Ask> asks = new Numbered<>();
  private final Deque<AskPage> pages = new ArrayDeque<>();
  private int asksInPages;

  /** Where the question changes from row to row, pages would only be opened and dissolved. */
  private long asksOfQuestion;

  private @Nullable Question question;
  private QuestionMemory questionMemory = new QuestionMemory(0);
  private @Nullable Prompt prompt;
  private @Nullable OwnedSite site;
  private @Nullable OutcomeTable outcomes;

  /** Those of its latest site. */
  private @Nullable Rounds rounds;

  private int departed;
  private int departedAsTold;
  private boolean changed;
  private int heldFrames;
  private int heldDepartures;
  private long asksInAll;
  private long lastAskedAt;
  private boolean hurried;
  private boolean holdCheckDue;

  InboundLane(Frame.Open open, Reply link, InFlightCall.Table flights, Loop loop, Flusher flusher) {
    this.flights = flights;
    this.loop = loop;
    this.flusher = flusher;
    id = open.lane();
    epoch = open.epoch();
    statement = open.statement();
    callSite = open.site();
    this.link = link;
  }

  void use(Question question) {
    dissolvePages();
    asksOfQuestion = 0;
    if (this.question != null) {
      questionMemory =
          new QuestionMemory((long) COPIES_OF_A_QUESTION * Json.write(question).length);
    }
    this.question = question;
    prompt = null;
  }

  /** What the next ask takes, besides its flight and its text. */
  private long nextAskBytes() {
    return ASK_BYTES + (questionMemory.asks == 0 ? questionMemory.bytes : 0);
  }

  /** Null until it is attached, and again once that site has ended. */
  @Nullable OwnedSite site() {
    return site;
  }

  void attach(OwnedSite site) {
    this.site = site;
    rounds = site.rounds();
  }

  /** Stops if the statement fails meanwhile, which ends all its asks. */
  void ask(Frame.Asks page) {
    for (int i = 0; i < page.keys().length && site instanceof OwnedSite own; i++) {
      byte[] text = page.texts()[i];
      ask(
          own,
          page.firstId() + i,
          page.keys()[i],
          text == null ? null : Slices.wrappedBuffer(text));
    }
  }

  private void ask(OwnedSite own, int askId, CallKey key, @Nullable Slice text) {
    if (++asksInAll <= FEW_ASKS) {
      lastAskedAt = loop.nanos();
    }
    int textBytes = text == null ? 0 : text.length();
    if (asksOfQuestion++ == 0
        || !flights.stores
        || !own.searches().mostlyHit()
        || textBytes > AskPage.LONGEST_TEXT_BYTES
        || !own.share().admits(ASK_BYTES + textBytes, 0)) {
      pursue(askId, key, text);
      return;
    }
    if (pages.isEmpty() || !pages.getLast().hasRoom()) {
      pages.add(
          new AskPage(
              this,
              own,
              requireNonNull(question),
              outcomes(own),
              own.answers().searches.pageSize()));
      flusher.soon(pages.getLast());
    }
    pages.getLast().add(askId, key, text, ASK_BYTES + textBytes);
    asksInPages++;
    rounds().count(1, 1);
  }

  /** Has the ask join the flight of its key, if there is room. */
  @Override
  public void pursue(int askId, CallKey key, @Nullable Slice text) {
    pursue(askId, key, text, null);
  }

  /**
   * @param offer null unless the ask is a {@link Frame.Offer} of this
   */
  void pursue(int askId, CallKey key, @Nullable Slice text, @Nullable Result offer) {
    InFlightCall flight = flights.byKey.get(key);
    Slice needed = flight != null && flight.text() != null ? null : text;
    long overhead = nextAskBytes() + (flight == null ? InFlightCall.BYTES : 0);
    if (!(site instanceof OwnedSite own)
        || !own.share().admits(overhead, needed == null ? 0 : needed.length())) {
      giveBack(askId, true);
      return;
    }
    if (prompt == null) {
      prompt = own.queue().prompt(requireNonNull(question));
    }
    if (flight == null) {
      flight = new InFlightCall(flights, loop, key, own.share());
    }
    try {
      if (needed != null) {
        flight.supply(needed);
      }
    } catch (SqlException diskFailed) {
      // The ask comes again, and is kept in memory once there is room.
      giveBack(askId, true);
      return;
    }
    outcomes(own);
    Ask ask = new Ask(askId, own.share(), flight.key(), prompt.question().size());
    asks.put(askId, ask);
    ask.interest = PurchaseCheck.join(flight, own, prompt, ask, offer);
    checkHoldsLater();
  }

  private void checkHoldsLater() {
    if (!holdCheckDue && !asks.isEmpty() && Epoch.isCentral(epoch) && flights.stores) {
      holdCheckDue = true;
      loop.schedule(this::tellOfHolds, HOLD_CHECK_NANOS);
    }
  }

  /** The asker of a small statement may rather have the call bought elsewhere than wait. */
  private void tellOfHolds() {
    holdCheckDue = false;
    long now = loop.nanos();
    for (Ask ask : asks.values()) {
      if (!ask.interest().isSearching()) {
        ask.searchingSince = now;
      } else if (now - ask.searchingSince >= HOLD_CHECK_NANOS) {
        send(new Frame.Held(id, ask.id, (int) NANOSECONDS.toMillis(now - ask.searchingSince)));
      }
    }
    checkHoldsLater();
  }

  /** Null if the asker makes the entries. */
  @CanIgnoreReturnValue
  private @Nullable OutcomeTable outcomes(OwnedSite own) {
    if (!Epoch.isCentral(epoch) && (outcomes == null || outcomes.isClosed())) {
      outcomes = own.answers().table(epoch);
    }
    return outcomes;
  }

  /** The result must be the one in the table of outcomes. */
  @Override
  public void answer(int askId, Result result, Frame.Source source, CallBudget.Share share) {
    link.answer(id, askId, source, result, share);
    if (holdsForRound(false)) {
      rounds().weigh(HeldAnswers.bytesOf(result));
    } else {
      int open = asks.size() + asksInPages;
      heldFrames++;
      flushLink(open > 0 && awaitsAll() ? 0 : heldFrames, open);
    }
  }

  private Rounds rounds() {
    return requireNonNull(rounds);
  }

  /** Says whether the statement's next round takes the frame that this lane now has to send. */
  private boolean holdsForRound(boolean fillsQueue) {
    if (hurried || !rounds().apply()) {
      return false;
    }
    noteChange();
    rounds().hold(link, fillsQueue);
    return true;
  }

  /**
   * Whether its few answers may wait for company. Each message of them costs a replica's round trip
   * too. The last is never held, so a query that needs them all loses no time.
   */
  private boolean awaitsAll() {
    return isSmall() && !hurried && loop.nanos() - lastAskedAt > QUIET_NANOS;
  }

  private boolean isSmall() {
    return asksInAll <= FEW_ASKS && Epoch.isCentral(epoch);
  }

  @Override
  public void ended(AskPage page, int count) {
    pages.remove(page);
    asksInPages -= count;
    rounds().count(-count, -count);
  }

  /** Gives each ask its own record, for whatever singles one out. */
  private void dissolvePages() {
    endPages(this::pursue);
  }

  private void endPages(AskPage.AskConsumer heir) {
    while (!pages.isEmpty()) {
      pages.getFirst().end(heir);
    }
  }

  void withdraw(int askId) {
    dissolvePages();
    if (asks.get(askId) instanceof Ask ask) {
      ask.leave();
      flushLink(0, asks.size());
    }
  }

  /** Gives the ask back, unless its request is at the gateway and not yet worth hedging. */
  void recall(int askId) {
    dissolvePages();
    if (!(asks.get(askId) instanceof Ask ask) || ask.entering) {
      return;
    }
    if (ask.interest().isCommitted()) {
      ask.interest().handOverIfSlow();
    } else {
      ask.leave();
      giveBack(askId, false);
    }
  }

  void hurry(int askId) {
    hurried = true;
    dissolvePages();
    if (asks.get(askId) instanceof Ask ask && !ask.entering) {
      ask.interest().hurry();
    }
  }

  void giveBack(int askId, boolean busy) {
    send(new Frame.Returned(id, askId, busy));
  }

  void fail(SqlException error) {
    close();
    send(new Frame.Failed(id, error));
  }

  /** The asker tries again, slowly, in case the statement lives on. */
  void detach() {
    boolean hadAsks = asks.size() + asksInPages > 0;
    endPages((askId, _, _) -> giveBack(askId, true));
    for (Ask ask : asks.values()) {
      ask.leave();
      giveBack(ask.id, true);
    }
    if (hadAsks) {
      send(new Frame.Lapsed(id));
    }
    site = null;
    prompt = null;
  }

  void close() {
    endPages((_, _, _) -> {});
    asks.values().forEach(Ask::leave);
  }

  /** The link is being flushed. */
  void flushed() {
    changed = false;
    heldFrames = 0;
    heldDepartures = 0;
    if (departed != departedAsTold) {
      departedAsTold = departed;
      link.send(new Frame.Departed(id, departed));
    }
  }

  private void noteChange() {
    if (!changed) {
      changed = true;
      link.changed(this);
    }
  }

  private void flushLink(int held, int open) {
    noteChange();
    link.flush(held, open);
  }

  private void send(Frame.ToAsker frame) {
    link.send(frame);
    flushLink(++heldFrames, asks.size());
  }

  private final class Ask extends Waiter {
    private final int id;
    private final CallBudget.Share share;
    private @Nullable Interest interest;
    private final QuestionMemory ownQuestion = questionMemory;
    private final CallKey key;
    private final Question.Size cap;
    private boolean hasDeparted;
    private long searchingSince = loop.nanos();

    /** It has left its flight with a result, and waits for the table of outcomes. */
    private boolean entering;

    private int heldBytes;

    Ask(int id, CallBudget.Share share, CallKey key, Question.Size cap) {
      this.cap = cap;
      this.key = key;
      this.id = id;
      this.share = share;
      share.hold(nextAskBytes());
      ownQuestion.asks++;
      rounds().count(1, 1);
    }

    Interest interest() {
      return requireNonNull(interest);
    }

    /**
     * The asker tops up its queue by these, so they are urgent once they are as many as are queued.
     */
    @Override
    void departed() {
      if (!hasDeparted) {
        hasDeparted = true;
        departed++;
        heldDepartures++;
        rounds().count(0, -1);
        if (isSmall()) {
          flushLink(0, 1);
        } else if (!holdsForRound(true)) {
          flushLink(heldDepartures, Flusher.URGENT_SHARE * (asks.size() - departed));
        }
      }
    }

    @Override
    @Nullable OutcomeTable table() {
      return outcomes;
    }

    /** Every outcome is entered before a row gets it. */
    @Override
    void answer(Result result, Frame.Source source) {
      OutcomeKey entry = OutcomeKey.of(key, cap);
      if (outcomes == null || outcomes.tryEnter(entry, result)) {
        reply(result, source);
        return;
      }
      CompletableFuture<Result> entered = outcomes.enter(entry, result);
      if (entered.state() == Future.State.SUCCESS) {
        reply(entered.resultNow(), source);
        return;
      }
      entering = true;
      departed();
      heldBytes = result instanceof Result.Value(byte[] value) ? value.length : 0;
      share.holdAnswer(heldBytes);
      entered.whenComplete((outcome, failure) -> entered(outcome, source, failure));
    }

    private void entered(Result outcome, Frame.Source source, @Nullable Throwable failure) {
      if (asks.get(id) != this) {
        return;
      }
      if (failure == null) {
        reply(outcome, source);
      } else if (SqlException.from(failure) instanceof EpochEnded) {
        end();
        InboundLane.this.giveBack(id, true);
      } else {
        requireNonNull(site).fail().accept(SqlException.from(failure));
      }
    }

    private void reply(Result result, Frame.Source source) {
      end();
      InboundLane.this.answer(id, result, source, share);
    }

    @Override
    void giveBack() {
      end();
      InboundLane.this.giveBack(id, false);
    }

    void leave() {
      end();
      if (!entering) {
        interest().leave(this);
      }
    }

    private void end() {
      checkState(asks.remove(id) == this, "an ask ended twice");
      share.hold(-ASK_BYTES - (--ownQuestion.asks == 0 ? ownQuestion.bytes : 0));
      departed -= hasDeparted ? 1 : 0;
      rounds().count(-1, hasDeparted ? 0 : -1);
      if (entering) {
        share.holdAnswer(-heldBytes);
      }
    }
  }
}
