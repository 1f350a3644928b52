package dev.lanternfish.calls.asker;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.Answer;
import io.airlift.slice.Slice;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One row's wait for an answer. It keeps the text, in case another owner must be asked. */
final class Ask extends CompletableFuture<Answer> {
  final Inquiry inquiry;
  final KeyMaker question;
  final CallKey key;
  final Slice text;

  /** Where it was last sent, and under which id. Only the loop touches these. */
  @Nullable Lane lane;

  int id;

  /** Once an owner has given it back, it always takes its text along. */
  boolean returned;

  Ask(Inquiry inquiry, KeyMaker question, CallKey key, Slice text) {
    this.inquiry = inquiry;
    this.question = question;
    this.key = key;
    this.text = text;
  }

  @Override
  public boolean cancel(boolean interrupt) {
    boolean open = !isDone();
    boolean cancelled = super.cancel(interrupt);
    if (open && cancelled) {
      inquiry.caller.asker.submit(this);
    }
    return cancelled;
  }
}
