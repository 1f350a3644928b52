package dev.lanternfish.calls.owner;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.Shelf;
import dev.lanternfish.calls.wire.Flusher;
import java.util.ArrayList;
import java.util.List;

/**
 * One site's look-ups on their way to the answer store. While a miss would only join a long queue
 * they go together, which saves waking the store's thread for each message.
 */
final class Lookups implements Flusher.Flushable {
  private final AnswerStore answers;
  private final Shelf shelf;
  private final Flusher flusher;
  private final List<AnswerStore.Lookup> held = new ArrayList<>();

  Lookups(AnswerStore answers, Shelf shelf, Flusher flusher) {
    this.answers = answers;
    this.shelf = shelf;
    this.flusher = flusher;
  }

  void add(AnswerStore.Lookup lookup, int queued) {
    if (queued == 0 && held.isEmpty()) {
      answers.lookUp(shelf, lookup);
    } else {
      held.add(lookup);
      flusher.schedule(this, held.size(), queued);
    }
  }

  @Override
  public void flush() {
    held.forEach(lookup -> answers.lookUp(shelf, lookup));
    held.clear();
  }
}
