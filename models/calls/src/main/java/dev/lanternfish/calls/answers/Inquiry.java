package dev.lanternfish.calls.answers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.net.Peer;
import org.jspecify.annotations.Nullable;

/** One look-up's rounds of questions to the peers that claim its shard. */
final class Inquiry {
  private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(100);
  private static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(120);
  private static final long LONGEST_WAIT_IF_IMPATIENT_NANOS = SECONDS.toNanos(20);

  /** An impatient look-up would rather pay again than wait longer for a slow peer. */
  private static final long WAIT_FOR_SLOW_NANOS = MILLISECONDS.toNanos(750);

  /** How an inquiry treats the slow peers that claim its shard. */
  private enum SlowPeers {
    NONE_MET,
    AWAITED,
    SKIPPED
  }

  private final PeerWriters peers;
  private final Loop loop;
  private final Lookup lookup;

  private final long epoch;
  private final Runnable again;
  private @Nullable Stored newest;
  private boolean certain;
  private long firstWaitNanos;
  private boolean waited;
  private boolean ended;
  private int awaited;
  private boolean overtaken;
  private boolean peerWriterLost;
  private SlowPeers slowPeers = SlowPeers.NONE_MET;

  Inquiry(
      PeerWriters peers,
      Lookup lookup,
      @Nullable Stored found,
      boolean certain,
      long epoch,
      Runnable again) {
    this.peers = peers;
    loop = peers.loop;
    this.epoch = epoch;
    this.lookup = lookup;
    this.newest = found;
    this.certain = certain;
    this.again = again;
  }

  CallKey key() {
    return lookup.key();
  }

  /** A peer that asks about the same key goes first. */
  void giveWay() {
    overtaken = true;
  }

  void ask() {
    overtaken = false;
    boolean skipped = false;
    for (Peer peer : peers.claimants(key().shard())) {
      if (mayPayAgain() && peers.isSlow(peer)) {
        if (slowPeers == SlowPeers.SKIPPED
            || (slowPeers == SlowPeers.NONE_MET
                && peers.wasJustGivenUp(peer, WAIT_FOR_SLOW_NANOS))) {
          skipped = true;
          continue;
        }
        limitWaitForSlowPeers();
      }
      peers.ask(peer, this);
      awaited++;
    }
    if (awaited > 0) {
      return;
    }
    if (skipped) {
      end();
      answer();
    } else {
      startOver();
    }
  }

  /** An answer that was found may have been replaced, so every peer must be heard then. */
  private boolean mayPayAgain() {
    return newest == null && lookup.isImpatient() && !lookup.needsCertainty();
  }

  private void limitWaitForSlowPeers() {
    if (slowPeers == SlowPeers.NONE_MET) {
      slowPeers = SlowPeers.AWAITED;
      loop.schedule(this::goOnWithoutSlowPeers, WAIT_FOR_SLOW_NANOS);
    }
  }

  /** Another inquiry takes over, so that late replies to this one count for nothing. */
  private void goOnWithoutSlowPeers() {
    if (!ended && mayPayAgain()) {
      end();
      peers.gaveUpOnSlow(key().shard());
      var next = new Inquiry(peers, lookup, null, certain, epoch, again);
      next.slowPeers = SlowPeers.SKIPPED;
      peers.began(next);
      next.askAgain();
    }
  }

  boolean isStale() {
    return peers.isStale(key().shard(), epoch);
  }

  private void end() {
    ended = true;
    peers.ended(this);
  }

  private void askAgain() {
    if (ended) {
      return;
    }
    if (isStale() || peers.needsRollCall(key().shard())) {
      startOver();
    } else {
      ask();
    }
  }

  /** What this node has found in runs that a peer could not read. */
  void readAfresh(AnswerDisk.Known own) {
    certain &= own.certain();
    note(own.newest());
  }

  private void note(@Nullable Stored other) {
    newest = newest == null ? other : newest.orNewer(other);
  }

  void lostPeerWriter() {
    peerWriterLost = true;
    replied(null, false);
  }

  void replied(@Nullable Stored theirs, boolean pursued) {
    note(theirs);
    overtaken |= pursued;
    if (--awaited > 0 || ended) {
      return;
    }
    if (peerWriterLost) {
      startOver();
    } else if (overtaken && (newest == null || !lookup.accepts(newest)) && mayWait()) {
      lookup.held();
      loop.schedule(this::askAgain, ASK_AGAIN_NANOS);
    } else {
      end();
      answer();
    }
  }

  private boolean mayWait() {
    long now = loop.nanos();
    firstWaitNanos = waited ? firstWaitNanos : now;
    waited = true;
    return !lookup.needsCertainty()
        && now - firstWaitNanos
            < (lookup.isImpatient() ? LONGEST_WAIT_IF_IMPATIENT_NANOS : LONGEST_WAIT_NANOS);
  }

  void startOver() {
    end();
    again.run();
  }

  void answer() {
    if (!certain && (newest == null || !lookup.accepts(newest) || lookup.needsNewest(newest))) {
      lookup.unknown();
    } else {
      lookup.found(newest);
    }
  }
}
