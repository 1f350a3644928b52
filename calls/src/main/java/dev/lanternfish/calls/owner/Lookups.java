package dev.lanternfish.calls.owner;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.Shelf;
import dev.lanternfish.calls.wire.Flusher;
import java.util.ArrayList;
import java.util.List;

/**
 * One site's new flights on their way to the answer store. Those that would only join a long queue
 * go together, which saves waking the store's thread for each message.
 */
final class Lookups implements Flusher.Flushable {
  private final AnswerStore answers;
  private final Shelf shelf;
  private final Flusher flusher;
  private final List<Flight> held = new ArrayList<>();

  Lookups(AnswerStore answers, Shelf shelf, Flusher flusher) {
    this.answers = answers;
    this.shelf = shelf;
    this.flusher = flusher;
  }

  void add(Flight flight, int queued) {
    if (queued == 0 && held.isEmpty()) {
      answers.lookUp(shelf, flight);
    } else {
      held.add(flight);
      flusher.schedule(this, held.size(), queued);
    }
  }

  @Override
  public void flush() {
    held.forEach(flight -> answers.lookUp(shelf, flight));
    held.clear();
  }
}
