package dev.lanternfish.calls.request;

import java.util.List;

/**
 * All the routes of a site, as one of them sees them.
 *
 * @param <R> a route
 */
interface Siblings<R> {
  /**
   * Whether the route may take a call that has waited so long, or must leave it to a better one.
   */
  boolean mayTake(R route, long waited, long now);

  boolean mayHedge(R route, Call call, long now);

  boolean anyRowsWait();

  /** Whether failed rows wait for a second gateway. */
  boolean anyHeld();

  boolean anotherWorks(R route, long now);

  /** The routes that may confirm or overturn a gateway's billed failure, now or once they work. */
  List<R> secondOpinions(String gateway);

  /** Whether the gateway has turned out to fail every row, so that its failures say nothing. */
  boolean isDiscredited(String gateway);

  /** A row that the gateway failed has a value from another. */
  void overturned(Call.Unconfirmed failure);

  boolean anyHasAnsweredProbe();

  /** Whether a route has failed a probe, and none has shown that a probe can be answered. */
  boolean doubtsProbes();

  /** Gives a call that is too long for a route to one that has yet to try it, if there is any. */
  boolean passOn(Call call, R from);

  /** Whether so many tokens pass every route's limit for a minute. */
  boolean isOverEveryLimit(long tokens);
}
