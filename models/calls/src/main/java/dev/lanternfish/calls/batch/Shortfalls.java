package dev.lanternfish.calls.batch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.net.Method;
import dev.lanternfish.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A worker's open surveys. It lives on the loop. */
public final class Shortfalls {
  /** Ends the survey with this id, and gives the files that the worker has written for it. */
  public static final Method<String, Listing> FINISH =
      new Method<>("batches.finish-survey", String.class, Listing.class, Duration.ofMinutes(5));

  /** Whether the worker is there, and has written all that it has listed for this survey so far. */
  public static final Method<String, Boolean> CHECK =
      new Method<>("batches.check-survey", String.class, Boolean.class, Duration.ofSeconds(5));

  /** A survey that has had no statement here for so long has lost its coordinator. */
  private static final Duration PATIENCE = Duration.ofHours(1);

  private final ObjectStore store;
  private final Executor blocking;
  private final Cache<String, Shortfall> open;

  /**
   * @param blocking runs what waits for the store
   */
  public Shortfalls(ObjectStore store, Executor blocking) {
    this(store, blocking, Ticker.systemTicker());
  }

  Shortfalls(ObjectStore store, Executor blocking, Ticker ticker) {
    open =
        CacheBuilder.newBuilder()
            .ticker(ticker)
            .expireAfterAccess(PATIENCE)
            .<String, Shortfall>removalListener(ended -> requireNonNull(ended.getValue()).close())
            .build();
    this.store = store;
    this.blocking = blocking;
  }

  public Shortfall of(Deferral.Survey survey) {
    return open.asMap().computeIfAbsent(survey.id(), _ -> new Shortfall(store, survey, blocking));
  }

  /** A list that could not be written is dropped, so that another pass begins it again. */
  public CompletableFuture<Boolean> check(String survey, Executor loop) {
    if (!(open.getIfPresent(survey) instanceof Shortfall found)) {
      return completedFuture(true);
    }
    return found
        .isSound()
        .thenApplyAsync(
            sound -> {
              if (!sound) {
                open.asMap().remove(survey, found);
              }
              return sound;
            },
            loop);
  }

  public CompletableFuture<Listing> finish(String survey) {
    CompletableFuture<Listing> files =
        open.getIfPresent(survey) instanceof Shortfall found
            ? found.finish()
            : completedFuture(new Listing(List.of(), Map.of()));
    open.invalidate(survey);
    return files;
  }

  /**
   * @param running the surveys that stay however quiet they are, as behind a gateway that is down
   */
  public void closeAbandoned(List<String> running) {
    var _ = open.getAllPresent(running);
    open.cleanUp();
  }
}
