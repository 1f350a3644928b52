package dev.lanternfish.calls.owner;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one pursuit of a key on this owner, which every equal ask joins. While queued it stands in
 * the queue of each site that wants it, and the first to reach it pays.
 */
final class Flight implements AnswerStore.Lookup {
  private static final int OVERHEAD_BYTES = 256;
  private static final int LARGE_STATEMENT_BYTES = 256 << 10;

  private enum State {
    LOOKING_UP,
    QUEUED,
    /** Being put into a request, or resting before a retry. */
    HELD,
    SENT,
    DONE
  }

  private static final class Interest {
    final Site site;
    int waiters;

    Interest(Site site) {
      this.site = site;
    }
  }

  final Prompt prompt;
  final Setbacks setbacks = new Setbacks();
  private final Owner owner;
  private final CallKey key;
  private final Tenant host;
  private final List<Waiter> waiters = new ArrayList<>(1);
  private final List<Interest> interests = new ArrayList<>(1);
  private byte @Nullable [] text;
  private State state = State.LOOKING_UP;
  private @Nullable Request request;
  private long queuedAt;
  private boolean everSent;
  private long firstSentAt;

  /** {@code host} is charged for its memory. */
  Flight(Owner owner, CallKey key, Prompt prompt, byte[] text, Tenant host) {
    this.owner = owner;
    this.key = key;
    this.prompt = prompt;
    this.text = text;
    this.host = host;
    host.hold(bytes(text.length));
  }

  static long bytes(int textBytes) {
    return (long) OVERHEAD_BYTES + textBytes;
  }

  @Override
  public CallKey key() {
    return key;
  }

  @Override
  public boolean isOneOfMany() {
    return host.account.statement().job() || host.bytes() > LARGE_STATEMENT_BYTES;
  }

  byte[] text() {
    return requireNonNull(text, "the flight is over");
  }

  long queuedAt() {
    return queuedAt;
  }

  boolean isSent() {
    return state == State.SENT;
  }

  boolean wasEverSent() {
    return everSent;
  }

  boolean isQueuedFor(Site site) {
    return state == State.QUEUED && isWantedBy(site);
  }

  boolean isWantedBy(Site site) {
    return interestOf(site) != null;
  }

  void forEachSite(Consumer<Site> action) {
    interests.forEach(interest -> action.accept(interest.site));
  }

  private @Nullable Interest interestOf(Site site) {
    for (Interest interest : interests) {
      if (interest.site == site) {
        return interest;
      }
    }
    return null;
  }

  void join(Waiter waiter) {
    waiters.add(waiter);
    Interest interest = interestOf(waiter.site);
    if (interest == null) {
      interest = new Interest(waiter.site);
      interests.add(interest);
      if (state == State.QUEUED) {
        waiter.site.enqueue(this);
      } else if (request != null) {
        request.addWatcher(waiter.site);
      }
    }
    interest.waiters++;
  }

  /** A request that is sent is paid for, so it goes on for the store while its statement lives. */
  void leave(Waiter waiter) {
    Interest interest = requireNonNull(interestOf(waiter.site));
    if (--interest.waiters == 0) {
      interests.remove(interest);
    }
    if (interests.isEmpty() && state != State.SENT) {
      finish();
    }
  }

  @Override
  public void found(@Nullable Stored stored) {
    if (stored != null) {
      Result value = new Result.Value(stored.value());
      for (Waiter waiter : waiters) {
        if (waiter.isWaiting() && waiter.site.reuse(stored) instanceof Frame.Source source) {
          waiter.answer(value, source, 0);
        }
      }
    }
    if (state == State.LOOKING_UP) {
      state = State.QUEUED;
      queuedAt = System.nanoTime();
      forEachSite(site -> site.enqueue(this));
    }
  }

  void hold() {
    state = State.HELD;
  }

  /** Undoes {@link #hold} for a request that could not be sent yet. */
  void release() {
    state = State.QUEUED;
  }

  void sent(Request request, long now) {
    this.request = request;
    state = State.SENT;
    if (!everSent) {
      everSent = true;
      firstSentAt = now;
    }
  }

  /** Its request has ended without a result. */
  void unsent() {
    request = null;
    state = State.HELD;
    if (interests.isEmpty()) {
      finish();
    }
  }

  void requeue() {
    if (state == State.HELD) {
      state = State.QUEUED;
      forEachSite(site -> site.enqueueFirst(this));
    }
  }

  /** Gives every waiter the result. One row of the payer's caused it, and the others share it. */
  void complete(Result result, Site payer) {
    if (result instanceof Result.Value value) {
      payer.store(key, value);
    }
    finish();
    boolean paid = false;
    for (Waiter waiter : waiters) {
      if (waiter.isWaiting()) {
        boolean pays = !paid && waiter.site == payer;
        paid |= pays;
        long queued = everSent ? firstSentAt - waiter.since : 0;
        waiter.answer(result, pays ? Frame.Source.PAID : Frame.Source.SHARED, queued);
      }
    }
  }

  /** The text goes at once, since queues drop a finished flight only when they reach it. */
  private void finish() {
    if (text != null) {
      host.hold(-bytes(text.length));
      owner.forget(this);
      state = State.DONE;
      request = null;
      text = null;
    }
  }
}
