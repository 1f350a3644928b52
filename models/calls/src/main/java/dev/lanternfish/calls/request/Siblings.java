package dev.lanternfish.calls.request;

/**
 * All the routes of a site, as one of them sees them.
 *
 * @param <R> a route
 */
interface Siblings<R> {
  /** Whether no cheaper route has room for a call that has waited so long. */
  boolean isCheapestWithRoom(R route, long waited, long now);

  boolean mayHedge(R route, Call call, long now);

  boolean anyRowsWait();

  boolean anotherWorks(R route, long now);

  /** Whether another works, and is not known to fail probes in the replies that it bills. */
  boolean anotherMayAnswer(R route, long now);

  boolean isPool();

  BilledFailures.Others othersThan(R route);

  boolean anyHasAnsweredProbe();

  /** Whether rows wait to learn if any route can answer the probe that theirs has failed. */
  boolean anyAwaitsSecondOpinion();

  /** Gives a call that is too long for a route to one that has yet to try it, if there is any. */
  boolean passOn(Call call, R from);

  /** Whether so many tokens pass every route's limit for a minute. */
  boolean isOverEveryLimit(long tokens);
}
