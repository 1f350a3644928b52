package dev.lanternfish.calls.route;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import org.jspecify.annotations.Nullable;

/** One row's wait for an answer. It keeps the text, in case another owner must be asked. */
abstract class PendingCall {
  /** Where it was last sent. */
  interface Place {
    void withdraw(PendingCall call);

    void hedge(PendingCall call);
  }

  final KeyMaker keys;
  final CallKey key;
  final Texts.Text text;

  // Only the loop touches the rest.
  @Nullable Place place;
  int id;
  boolean ended;
  boolean urgent;

  /** Once an owner has given it back, it always takes its text along. */
  boolean returned;

  PendingCall(KeyMaker keys, CallKey key, Texts.Text text) {
    this.keys = keys;
    this.key = key;
    this.text = text;
  }

  /**
   * @param paid whether this call caused the request
   */
  abstract void answer(Answer answer, boolean paid);

  abstract void fail(SqlException error);
}
