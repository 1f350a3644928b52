package dev.lanternfish.calls.route;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.model.Answer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One row's wait for an answer. It keeps the text, in case another owner must be asked. */
final class PendingCall extends CompletableFuture<Answer> {
  /** The call site that it belongs to. */
  interface Origin {
    /** Any thread. Has {@link #take} run on the loop. */
    void submit(PendingCall call);

    /** The call is new, or has been cancelled. */
    void take(PendingCall call);
  }

  /** Where it was last sent. */
  interface Place {
    void withdraw(PendingCall call);

    void hedge(PendingCall call);
  }

  final Origin origin;
  final KeyMaker keys;
  final CallKey key;
  final Texts.Text text;

  // Only the loop touches the rest.
  @Nullable Place place;
  int id;
  boolean settled;
  boolean urgent;

  /** Once an owner has given it back, it always takes its text along. */
  boolean returned;

  PendingCall(Origin origin, KeyMaker keys, CallKey key, Texts.Text text) {
    this.origin = origin;
    this.keys = keys;
    this.key = key;
    this.text = text;
  }

  @Override
  public boolean cancel(boolean interrupt) {
    boolean open = !isDone();
    boolean cancelled = super.cancel(interrupt);
    if (open && cancelled) {
      origin.submit(this);
    }
    return cancelled;
  }
}
