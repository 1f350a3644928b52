package dev.lanternfish.store.catalog;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * The other processes that use a catalog all the time, and the way to them. Only speed depends on
 * their agreeing on a leader, since two leaders merely race for the log's next number.
 */
public interface Colleagues {
  /** A kind of request. It and its reply can be sent as JSON. */
  record Call<Q, R>(String name, Class<Q> request, Class<R> reply) {}

  /** One life of another process. Two that stand for the same are equal. */
  interface Colleague {
    /**
     * Sends a request at most once, and does not block. The future may fail, or never complete,
     * though the request was carried out.
     */
    <Q, R> CompletableFuture<R> call(Call<Q, R> call, Q request);
  }

  List<Colleague> others();

  /** Those who should lead before this process does, the leader first. */
  List<Colleague> seniors();

  /** The handler gets a thread for each request, and may block. */
  <Q, R> void answer(Call<Q, R> call, BiFunction<Colleague, Q, R> handler);
}
