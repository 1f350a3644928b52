package dev.lanternfish.engine.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.pgwire.Client;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Brings a cancel from any thread to what a session is running, or is about to run. */
final class Cancels {
  private final Client client;
  private volatile long requestNanos;
  private volatile long answeredRequests;
  private volatile @Nullable TrackedStatement current;
  private volatile @Nullable SqlException abandoned;

  /** While the client waits, this takes a cancel, even one that comes between two statements. */
  private volatile @Nullable CompletableFuture<SqlException> request;

  /** A cancel for a request that has begun to arrive, and is not yet read. */
  private @Nullable SqlException earlyCancel;

  Cancels(Client client) {
    this.client = client;
  }

  /** Sets the statement that a cancel stops, or null between statements. */
  void setCurrent(@Nullable TrackedStatement statement) {
    current = statement;
  }

  TrackedStatement current() {
    return requireNonNull(current);
  }

  /** Why the session was given up, if it was. */
  @Nullable SqlException abandoned() {
    return abandoned;
  }

  /** Waits on behalf of the running statement. */
  <T> T await(CompletableFuture<T> result) {
    return requireNonNull(current).await(result);
  }

  /**
   * Fails a request that has waited for the cluster for as long as it had run before. So a client
   * with little to lose soon moves on, and a long statement outlasts a short cut.
   */
  void giveUpIfCutOffLonger(long cutAtNanos, SqlException reason) {
    if (hasRequest() && System.nanoTime() - cutAtNanos > cutAtNanos - requestNanos) {
      cancel(reason);
    }
  }

  synchronized void requestBegun() {
    if (request == null) {
      requestNanos = System.nanoTime();
      request = earlyCancel == null ? new CompletableFuture<>() : completedFuture(earlyCancel);
      earlyCancel = null;
    }
  }

  synchronized void requestAnswered() {
    if (request != null) {
      request = null;
      answeredRequests++;
    }
    dropEarlyCancelIfQuiet();
  }

  /**
   * Cancels the request that has begun to arrive, even if it is not yet read. A cancel that finds
   * the connection quiet came too late, and must spare the next request.
   */
  void cancelRequest(SqlException reason) {
    long answeredBefore = answeredRequests;
    if (!hasRequest() && client.isQuiet()) {
      return;
    }
    synchronized (this) {
      if (answeredRequests != answeredBefore) {
        return;
      }
      if (hasRequest()) {
        cancel(reason);
      } else {
        earlyCancel = reason;
        dropEarlyCancelIfQuiet();
      }
    }
  }

  /** Its statement was skipped after an error, or refused before it began. */
  private void dropEarlyCancelIfQuiet() {
    if (earlyCancel != null && client.isQuiet()) {
      earlyCancel = null;
    }
  }

  boolean hasRequest() {
    return request != null;
  }

  void cancel(SqlException reason) {
    CompletableFuture<SqlException> waiting = request;
    if (waiting != null) {
      waiting.complete(reason);
    }
    TrackedStatement tracked = current;
    if (tracked != null) {
      tracked.cancel(reason);
    }
  }

  /** Cancels this statement and every later one. */
  void abandon(SqlException reason) {
    if (abandoned == null) {
      abandoned = reason;
    }
    cancel(reason);
  }

  void checkNotStopped() {
    SqlException reason = abandoned;
    if (reason != null) {
      throw reason;
    }
    CompletableFuture<SqlException> waiting = request;
    if (waiting != null && waiting.isDone()) {
      throw waiting.join();
    }
    TrackedStatement tracked = current;
    if (tracked != null) {
      tracked.checkNotCancelled();
    }
  }
}
