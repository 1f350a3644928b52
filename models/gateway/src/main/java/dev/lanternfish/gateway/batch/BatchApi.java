package dev.lanternfish.gateway.batch;

import dev.lanternfish.gateway.http.Reply;
import java.time.Instant;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A provider's batches. Every method blocks, and may throw a {@link BatchException}. No creation is
 * idempotent, so each has a tag of its own, by which {@link #find} tells whether it happened.
 */
public interface BatchApi extends AutoCloseable {
  /** The bodies of a batch's requests, which are numbered from 0. */
  interface Bodies {
    void forEach(Consumer<byte[]> action);
  }

  /** Takes result lines, in any order. A request may have none, or several. */
  interface Results {
    /**
     * @param reply null if the request failed unbilled, or never ran
     */
    void accept(int request, @Nullable Reply reply);
  }

  /**
   * @param tag up to 50 letters, digits and hyphens
   * @param operation where the requests would go live, below the gateway's URL
   * @param wanted is asked twice a second while lines are sent, and just before the creation
   */
  RemoteBatch create(String tag, String operation, Bodies bodies, BooleanSupplier wanted);

  /**
   * The batch that is proved to have this tag. It fails as MISSING if the provider lists none, and
   * as IN_DOUBT while it lists one that may have it.
   *
   * @param others the ids of batches that are known to have other tags
   */
  RemoteBatch find(String tag, int requests, Instant since, Set<String> others);

  RemoteBatch get(String id);

  void cancel(String id);

  void results(String tag, String id, Results results);

  /** Deletes the requests and results of a batch that has ended. */
  void delete(String id);

  /** Deletes what a creation that made no batch has uploaded. */
  void discard(String tag);

  @Override
  void close();
}
