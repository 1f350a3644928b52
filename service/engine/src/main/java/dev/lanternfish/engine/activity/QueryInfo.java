package dev.lanternfish.engine.activity;

import dev.lanternfish.core.model.CallStats;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement as system.queries shows it.
 *
 * @param job the job that it runs, if any
 * @param rows returned or written; known once it has finished
 * @param cached whether it got the result of an equal query, and did not run
 * @param plan null unless it was asked for
 */
public record QueryInfo(
    String id,
    String coordinator,
    String user,
    @Nullable String job,
    String sql,
    State state,
    Instant started,
    @Nullable Instant ended,
    long rows,
    boolean cached,
    Progress progress,
    long bufferedBytes,
    List<SiteUsage> sites,
    @Nullable Failure failure,
    @Nullable String plan) {
  public enum State {
    QUEUED,
    RUNNING,
    /** It succeeded and, if it is a write, committed. */
    FINISHED,
    FAILED,
    CANCELLED,
    /** A write that succeeded in a transaction which is still open. */
    UNCOMMITTED,
    /** A write that succeeded, and was then undone. */
    ROLLED_BACK,
    /** A write that succeeded, and of which it is not known whether it committed. */
    IN_DOUBT,
    /** Only in records: its coordinator was lost before it could record the end. */
    LOST
  }

  /** What one call site has used. */
  public record SiteUsage(
      int site, String function, String model, CallStats stats, ProxyUse proxy) {
    SiteUsage plus(SiteUsage more) {
      return new SiteUsage(site, function, model, stats.plus(more.stats), proxy);
    }
  }

  QueryInfo withoutPlan() {
    return with(state, null);
  }

  QueryInfo in(State other) {
    return with(other, plan);
  }

  private QueryInfo with(State state, @Nullable String plan) {
    return new QueryInfo(
        id,
        coordinator,
        user,
        job,
        sql,
        state,
        started,
        ended,
        rows,
        cached,
        progress,
        bufferedBytes,
        sites,
        failure,
        plan);
  }

  /** As it would be if it succeeded now. */
  QueryInfo finished() {
    return new QueryInfo(
        id,
        coordinator,
        user,
        job,
        sql,
        State.FINISHED,
        started,
        Instant.now(),
        rows,
        cached,
        progress.completed(rows),
        0,
        sites,
        null,
        plan);
  }
}
