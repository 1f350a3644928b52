package dev.lanternfish.calls.flight;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.calls.outcomes.EpochEnded;
import dev.lanternfish.calls.outcomes.OutcomeKey;
import dev.lanternfish.calls.outcomes.OutcomeTable;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The owner's end of a lane. It outlives a lapse of the statement's lease, which its site does not.
 */
final class InboundLane {
  static final int ASK_BYTES = 128;

  /** A question is kept as it came, and in the forms in which it may be sent. */
  private static final int COPIES_OF_A_QUESTION = 3;

  /** The memory of a question that rows bring after the lane's first, charged while it has asks. */
  private static final class QuestionMemory {
    final long bytes;
    int asks;

    QuestionMemory(long bytes) {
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
  private final long epoch;
  private final Reply link;
  private final Map<Integer, Ask> asks = new HashMap<>();
  private @Nullable Question question;
  private QuestionMemory questionMemory = new QuestionMemory(0);
  private @Nullable Prompt prompt;
  private @Nullable OwnedSite site;
  private @Nullable OutcomeTable outcomes;
  private int departed;
  private int departedAsTold;
  private boolean changed;
  private int heldFrames;
  private int heldDepartures;

  InboundLane(Frame.Open open, Reply link) {
    id = open.lane();
    epoch = open.epoch();
    statement = open.statement();
    callSite = open.site();
    this.link = link;
  }

  void use(Question question) {
    if (this.question != null) {
      questionMemory =
          new QuestionMemory((long) COPIES_OF_A_QUESTION * Json.write(question).length);
    }
    this.question = question;
    prompt = null;
  }

  /** What the next ask takes, besides its flight and its text. */
  long nextAskBytes() {
    return ASK_BYTES + (questionMemory.asks == 0 ? questionMemory.bytes : 0);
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
    if (outcomes == null || outcomes.isClosed()) {
      outcomes = own.answers().table(epoch);
    }
    Ask ask = new Ask(askId, own.share(), OutcomeKey.of(flight.key(), prompt.question().size()));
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
    private final QuestionMemory ownQuestion = questionMemory;
    private final OutcomeKey key;
    private boolean hasDeparted;

    /** It has left its flight with a result, and waits for the table of outcomes. */
    private boolean entering;

    private int heldBytes;

    Ask(int id, Room.Share share, OutcomeKey key) {
      this.key = key;
      this.id = id;
      this.share = share;
      share.hold(nextAskBytes());
      ownQuestion.asks++;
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
    @Nullable OutcomeTable table() {
      return outcomes;
    }

    /** This is the only way from a result to a row, so every outcome is entered first. */
    @Override
    void answer(Result result, Frame.Source source) {
      CompletableFuture<Result> entered =
          outcomes == null ? completedFuture(result) : outcomes.enter(key, result);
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
      if (!entering) {
        interest().leave(this);
      }
    }

    private void end() {
      boolean waited = asks.remove(id, this);
      checkState(waited, "an ask ended twice");
      share.hold(-ASK_BYTES - (--ownQuestion.asks == 0 ? ownQuestion.bytes : 0));
      departed -= hasDeparted ? 1 : 0;
      if (entering) {
        share.holdAnswer(-heldBytes);
      }
    }
  }
}
