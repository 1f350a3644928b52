package dev.lanternfish.calls.request;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.gateway.provider.Result;
import java.util.Comparator;
import java.util.List;

/** Decides whether a failure that one route was billed for fails its row, or is tried again. */
final class SecondOpinions<R extends SecondOpinions.Route> {
  interface Route {
    /** Makes the call one of its own. */
    void adopt(Call call);

    /** Adopts the call, and sends it. */
    void take(Call call);

    void wake();

    boolean isAvailable();

    long secondsForOneMore();
  }

  private final R route;
  private final Siblings<R> siblings;
  private final SharedSite site;
  private final BilledFailures billedFailures;

  SecondOpinions(R route, Siblings<R> siblings, SharedSite site, BilledFailures billedFailures) {
    this.route = route;
    this.siblings = siblings;
    this.site = site;
    this.billedFailures = billedFailures;
  }

  /** In a pool, a billed failure counts once a second gateway has had one too. */
  void judge(Call call, String gateway, Result.Failure failure) {
    if (call.state == Call.State.FAILED || call.state == Call.State.DONE) {
      return;
    }
    boolean confirms = call.unconfirmed != null && !call.failedAt(gateway);
    boolean isOnlyGateway = siblings.secondOpinions(gateway).isEmpty();
    if (!confirms
        && isOnlyGateway
        && failure.equals(Result.Failure.SCHEMA_NOT_MET)
        && !call.missedSchema) {
      call.missedSchema = true;
      site.calls().retry(call);
      route.wake();
    } else if (confirms || isOnlyGateway) {
      site.failedRows().fail(call, failure);
    } else {
      call.unconfirmed = new Call.Unconfirmed(gateway, failure, site.loop().nanos());
      call.failedOnce(gateway, failure);
      hold(call);
    }
  }

  /** A batch with no value at all is no evidence against a row, but an earlier run's failure is. */
  void askLiveUnlessItFailedBefore(Call call, Result.Failure failure) {
    setAside(call);
    call.findFailureMark(
        mark -> {
          if (call.state != Call.State.FAILED) {
            return;
          }
          if (!call.isWanted()) {
            call.abandoned();
          } else if (mark.exists()) {
            site.failedRows().count(call, failure, mark);
          } else {
            requeue(call);
            route.wake();
          }
        });
  }

  void hold(Call call) {
    setAside(call);
    billedFailures.hold(call);
  }

  private void setAside(Call call) {
    route.adopt(call);
    site.stragglers().due.remove(call);
    site.calls().move(call, Call.State.FAILED);
  }

  /** Moves the held calls on where it can. */
  void tick() {
    if (!billedFailures.isEmpty()) {
      billedFailures.held().forEach(this::seekSecondOpinion);
    }
  }

  private void seekSecondOpinion(Call call) {
    Call.Unconfirmed first = requireNonNull(call.unconfirmed);
    List<R> others = siblings.secondOpinions(first.gateway());
    if (!call.isWanted()) {
      call.abandoned();
    } else if (siblings.isDiscredited(first.gateway())) {
      billedFailures.forget(call);
      call.unconfirmed = null;
      requeue(call);
    } else if (others.isEmpty()) {
      billedFailures.forget(call);
      site.failedRows().count(call, first.failure());
    } else {
      others.stream()
          .filter(Route::isAvailable)
          .min(Comparator.comparingLong(Route::secondsForOneMore))
          .ifPresent(
              other -> {
                requeue(call);
                other.take(call);
              });
    }
  }

  /** A held call counts as under way, and so would not be queued as it is. */
  private void requeue(Call call) {
    site.calls().move(call, Call.State.SENT);
    site.calls().retry(call);
  }
}
