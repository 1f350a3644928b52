package dev.lanternfish.calls.flight;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The owner's end of a lane. It outlives a lapse of the statement's lease, which its site does not.
 */
final class InboundLane {
  static final int ASK_BYTES = 128;

  /** A question is kept as it came, and in the forms in which it may be sent. */
  private static final int COPIES_OF_A_QUESTION = 3;

  /** The memory of a question that rows bring after the lane's first, charged while it has asks. */
  private static final class QuestionCause {
    final long bytes;
    int asks;

    QuestionCause(long bytes) {
      this.bytes = bytes;
    }
  }

  /** The link that the lane is on. */
  interface Reply {
    void send(Frame.ToAsker frame);

    /** {@code share} is charged for as long as the answer waits for the link. */
    void answer(Frame.Answered frame, Room.Share share);

    /** Has the link flushed, the sooner the larger a part {@code held} is of {@code open}. */
    void flush(int held, int open);

    /** Has {@link #flushed} called at the next flush. */
    void changed(InboundLane lane);
  }

  final StatementContext statement;
  final CallSite callSite;
  private final int id;
  private final Reply link;
  private final Map<Integer, Ask> asks = new HashMap<>();
  private @Nullable Question question;
  private QuestionCause cause = new QuestionCause(0);
  private @Nullable Prompt prompt;
  private @Nullable OwnedSite site;
  private int departed;
  private int departedAsTold;
  private boolean changed;
  private int heldFrames;
  private int heldDepartures;

  InboundLane(Frame.Open open, Reply link) {
    id = open.lane();
    statement = open.statement();
    callSite = open.site();
    this.link = link;
  }

  void use(Question question) {
    if (this.question != null) {
      cause = new QuestionCause((long) COPIES_OF_A_QUESTION * Json.write(question).length);
    }
    this.question = question;
    prompt = null;
  }

  /** What the next ask takes, besides its flight and its text. */
  long nextAskBytes() {
    return ASK_BYTES + (cause.asks == 0 ? cause.bytes : 0);
  }

  /** Null until it is attached, and again once that site has ended. */
  @Nullable OwnedSite site() {
    return site;
  }

  void attach(OwnedSite site) {
    this.site = site;
  }

  void ask(int askId, Flight flight) {
    OwnedSite own = requireNonNull(site);
    if (prompt == null) {
      prompt = own.queue().prompt(requireNonNull(question));
    }
    Ask ask = new Ask(askId, own.share());
    asks.put(askId, ask);
    ask.interest = flight.join(own, prompt, ask);
  }

  void withdraw(int askId) {
    if (asks.get(askId) instanceof Ask ask) {
      ask.leave();
      flushLink(0, asks.size());
    }
  }

  /** Gives the ask back, unless its request is at the gateway and not yet worth hedging. */
  void recall(int askId) {
    if (!(asks.get(askId) instanceof Ask ask)) {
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
    if (asks.get(askId) instanceof Ask ask) {
      ask.interest().hurry();
    }
  }

  void giveBack(int askId, boolean busy) {
    send(new Frame.Returned(id, askId, busy));
  }

  void failOver() {
    List<Integer> free =
        asks.values().stream().filter(ask -> !ask.interest().isCommitted()).map(a -> a.id).toList();
    if (!free.isEmpty()) {
      send(new Frame.FailOver(id));
      free.forEach(this::recall);
    }
  }

  void tellOfOutage() {
    send(new Frame.FailOver(id));
  }

  void fail(SqlException error) {
    close();
    send(new Frame.Failed(id, error));
  }

  /** The asker tries again, slowly, in case the statement lives on. */
  void detach() {
    List<Ask> open = List.copyOf(asks.values());
    for (Ask ask : open) {
      ask.leave();
      giveBack(ask.id, true);
    }
    if (!open.isEmpty()) {
      send(new Frame.Lapsed(id));
    }
    site = null;
    prompt = null;
  }

  void close() {
    List.copyOf(asks.values()).forEach(Ask::leave);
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

  private void flushLink(int held, int open) {
    if (!changed) {
      changed = true;
      link.changed(this);
    }
    link.flush(held, open);
  }

  private void send(Frame.ToAsker frame) {
    link.send(frame);
    flushLink(++heldFrames, asks.size());
  }

  private final class Ask extends Flight.Waiter {
    private final int id;
    private final Room.Share share;
    private Flight.@Nullable Interest interest;
    private final QuestionCause ownCause = cause;
    private boolean hasDeparted;

    Ask(int id, Room.Share share) {
      this.id = id;
      this.share = share;
      share.hold(nextAskBytes());
      ownCause.asks++;
    }

    Flight.Interest interest() {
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
        flushLink(++heldDepartures, Flusher.URGENT_SHARE * (asks.size() - departed));
      }
    }

    @Override
    void answer(Result result, Frame.Source source) {
      end();
      link.answer(new Frame.Answered(InboundLane.this.id, id, source, result), share);
      flushLink(++heldFrames, asks.size());
    }

    @Override
    void giveBack() {
      end();
      InboundLane.this.giveBack(id, false);
    }

    void leave() {
      end();
      interest().leave(this);
    }

    private void end() {
      boolean waited = asks.remove(id, this);
      checkState(waited, "an ask ended twice");
      share.hold(-ASK_BYTES - (--ownCause.asks == 0 ? ownCause.bytes : 0));
      departed -= hasDeparted ? 1 : 0;
    }
  }
}
