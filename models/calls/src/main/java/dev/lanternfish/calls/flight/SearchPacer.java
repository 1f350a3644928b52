package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.wire.Flusher;
import java.util.ArrayDeque;
import java.util.Deque;

/** Starts one statement's searches only as fast as its askers take the stored answers. */
final class SearchPacer implements Flusher.Flushable {
  static final int LARGEST_PAGE = 1024;

  private static final int FIRST_SEARCHES = 256;
  private static final int MOST_SEARCHES = 16_384;

  private final Flusher flusher;
  private final CallBudget.Share share;
  private final Deque<Runnable> held = new ArrayDeque<>();
  private int queued;
  private int searching;
  private int mostSearching = FIRST_SEARCHES;
  private int largestValue = 1;

  SearchPacer(Flusher flusher, CallBudget.Share share) {
    this.flusher = flusher;
    this.share = share;
  }

  /**
   * While a miss would only join a long queue, searches go together, which saves waking the disk's
   * thread for each message.
   */
  void add(Runnable search, int queued) {
    this.queued = queued;
    if (queued == 0 && held.isEmpty() && maySearch()) {
      start(search);
    } else {
      held.add(search);
      flusher.schedule(this, held.size(), queued);
    }
  }

  /** The same for a page of so many. Nothing is gained by its waiting for company. */
  void addPage(int searches, Runnable page) {
    add(
        () -> {
          searching += searches - 1;
          page.run();
        },
        0);
  }

  /** How many a page may hold, so that one more passes the bound by little. */
  int pageSize() {
    return Math.clamp(mostSearching / 4, 1, LARGEST_PAGE);
  }

  void ended(int foundBytes) {
    ended(1, foundBytes);
  }

  void ended(int searches, int foundBytes) {
    searching -= searches;
    largestValue = Math.max(largestValue, foundBytes);
    mostSearching =
        Math.min(
            mostSearching + searches,
            Math.clamp(CallBudget.ANSWER_BYTES / largestValue, 1, MOST_SEARCHES));
    if (!held.isEmpty()) {
      flusher.schedule(this, held.size(), queued);
    }
  }

  @Override
  public void flush() {
    while (maySearch() && held.poll() instanceof Runnable search) {
      start(search);
    }
  }

  void close() {
    held.clear();
  }

  private void start(Runnable search) {
    searching++;
    search.run();
  }

  private boolean maySearch() {
    return searching < mostSearching && !share.isBackedUp();
  }
}
