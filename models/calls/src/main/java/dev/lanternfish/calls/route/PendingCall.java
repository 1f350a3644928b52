package dev.lanternfish.calls.route;

import dev.lanternfish.calls.outcomes.OutcomeKey;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.net.Peer;
import org.jspecify.annotations.Nullable;

/** One row's wait for an answer. It keeps the text, in case another owner must be asked. */
abstract class PendingCall {
  /** Where it was last sent. */
  interface Place {
    void withdraw(PendingCall call);

    void hedge(PendingCall call);
  }

  private static final Result NOT_FOUND = new Result.Failure(Answer.Reason.NOT_STORED, "");

  final KeyMaker keys;
  final Texts.Text text;
  private final CallKey current;

  // Only the loop touches the rest.
  /** The key that it asks under now. */
  CallKey key;

  /** Null unless it is to be sent as a {@link Frame.Offer} of this. */
  @Nullable Result offer;

  @Nullable Place place;
  int id;
  boolean ended;
  boolean urgent;
  private boolean seeksEarlier;

  /** Once an owner has given it back, it always takes its text along. */
  boolean returned;

  /** The owner that held its look-up for too long, if any did. */
  @Nullable Peer heldBy;

  PendingCall(KeyMaker keys, KeyMaker.Keys both, Texts.Text text) {
    this.keys = keys;
    this.text = text;
    current = both.current();
    key = both.earlier() == null ? current : both.earlier();
    seeksEarlier = !key.equals(current);
    offer = both.earlier() == null ? null : NOT_FOUND;
  }

  OutcomeKey outcomeKey() {
    return OutcomeKey.of(current, keys.question.size());
  }

  /** Whether it is looking under the key of an earlier release. */
  boolean seeksEarlierAnswer() {
    return seeksEarlier;
  }

  /** Goes on to today's key, and offers there the answer that the earlier one had, if any. */
  void foundEarlier(Result result) {
    key = current;
    seeksEarlier = false;
    offer = result instanceof Result.Value ? result : null;
    place = null;
  }

  /**
   * @param paid whether this call caused the request
   */
  abstract void answer(Answer answer, boolean paid);

  abstract void fail(SqlException error);
}
