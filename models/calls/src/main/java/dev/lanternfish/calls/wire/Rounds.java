package dev.lanternfish.calls.wire;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Sends the frames of one large statement to all of a node's peers together, in rounds. With many
 * askers and owners each lane has only a few calls open, and would send a message for every one or
 * two. So urgency is judged by all of the statement's lanes at this node. While its queue at the
 * owners is long, a round waits up to 300 ms, which the second of calls in that queue hides.
 * journal/rounds-of-frames.md has the counts.
 */
public final class Rounds {
  private static final int LARGE_QUERY_CALLS = 256;
  private static final int LARGE_JOB_CALLS = 32;

  /** With so many frames, a message costs less than they do. */
  private static final int FRAMES_PER_MESSAGE = 16;

  /** An owner buys no more while a few times this waits for askers. */
  private static final int MOST_BYTES = 1 << 20;

  /** Of the {@link Flusher}'s pauses. */
  private static final int MOST_PAUSES = 3;

  /** A link that holds frames back. */
  public interface Member {
    void flushRound();
  }

  private final Flusher flusher;
  private final int largeFrom;
  private final Set<Member> holding = new LinkedHashSet<>();
  private final Flusher.Flushable round = this::round;
  private final Flusher.Flushable pauseEnded = this::pauseEnded;
  private int open;
  private int queued;
  private int held;
  private int heldForQueue;
  private long bytes;
  private int pauses;
  private boolean due;

  public Rounds(Flusher flusher, boolean job) {
    this.flusher = flusher;
    largeFrom = job ? LARGE_JOB_CALLS : LARGE_QUERY_CALLS;
  }

  /** Whether the statement has enough calls open for rounds. Otherwise each lane decides alone. */
  public boolean apply() {
    return open >= largeFrom;
  }

  /** Notes a change in the calls that owners have, and in those of them that have no request. */
  public void count(int moreOpen, int moreQueued) {
    open += moreOpen;
    queued += moreQueued;
    review();
  }

  /**
   * Holds one more frame for the next round.
   *
   * @param fillsQueue whether it is an ask, or the news of a departure, which brings one
   */
  public void hold(Member link, boolean fillsQueue) {
    if (holding.isEmpty()) {
      flusher.later(pauseEnded);
    }
    holding.add(link);
    held++;
    heldForQueue += fillsQueue ? 1 : 0;
    review();
  }

  /** Notes the size of an answer that has just been held. */
  public void weigh(long answerBytes) {
    bytes += answerBytes;
    review();
  }

  private void review() {
    if (held > 0 && !due && isUrgent()) {
      due = true;
      flusher.soon(round);
    }
  }

  private boolean isUrgent() {
    return held >= open
        || bytes >= MOST_BYTES
        || (fillsMessages() && (queueIsShort() || (long) held * Flusher.URGENT_SHARE >= open));
  }

  private boolean queueIsShort() {
    return heldForQueue >= queued;
  }

  private boolean fillsMessages() {
    return held >= FRAMES_PER_MESSAGE * holding.size();
  }

  private void pauseEnded() {
    if (++pauses >= MOST_PAUSES || fillsMessages() || queueIsShort() || !apply()) {
      round();
    } else {
      flusher.later(pauseEnded);
    }
  }

  private void round() {
    List<Member> links = List.copyOf(holding);
    holding.clear();
    held = 0;
    heldForQueue = 0;
    bytes = 0;
    pauses = 0;
    due = false;
    links.forEach(Member::flushRound);
  }
}
