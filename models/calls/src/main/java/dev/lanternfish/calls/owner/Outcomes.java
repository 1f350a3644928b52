package dev.lanternfish.calls.owner;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer.Reason;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Decides what becomes of a request's flights: a result, a retry, a split, or a failed statement.
 */
final class Outcomes {
  private static final int MOST_ATTEMPTS = 6;
  private static final int MOST_OVERSIZED = 3;
  private static final int FAILURES_BEFORE_SPLIT = 2;
  private static final int UNPROVEN_BEFORE_DOUBT = 2;
  private static final long FIRST_BACKOFF_MILLIS = 100;
  private static final long LONGEST_BACKOFF_MILLIS = 2_000;

  private final EventLoop loop;

  Outcomes(EventLoop loop) {
    this.loop = loop;
  }

  void handle(Attempt attempt, Outcome outcome) {
    Request request = attempt.request;
    request.remove(attempt);
    learn(attempt, outcome);
    boolean passing = outcome instanceof Outcome.Transient || outcome instanceof Outcome.Throttled;
    if (passing && request.isOpen()) {
      return;
    }
    if (outcome instanceof Outcome.Fatal(SqlException error, String _)) {
      failStatements(request, error);
      return;
    }
    if (request.isProbe()) {
      request.close();
      return;
    }
    switch (outcome) {
      case Outcome.Answered answered -> complete(attempt, answered.results());
      case Outcome.BadPack _ -> regroup(request, 1);
      case Outcome.BadInput(Result.Failure failure) -> blame(attempt, failure);
      case Outcome.Throttled(Duration retryAfter, String _) -> retry(request, retryAfter, 0);
      case Outcome.Transient failure -> failed(attempt, failure);
      case Outcome.Oversized(Duration retryAfter) -> oversized(attempt, retryAfter);
      case Outcome.Unexplained(SqlException error, String _) -> unexplained(attempt, error);
      case Outcome.TooManyInputs _ ->
          blame(attempt, new Result.Failure(Reason.INVALID_INPUT, "the gateway took no input"));
      case Outcome.Reworded _ -> retry(request, Duration.ZERO, 0);
      case Outcome.Fatal _ -> throw new AssertionError();
    }
  }

  private static void learn(Attempt attempt, Outcome outcome) {
    ModelPath path = attempt.payer.path;
    boolean probe = attempt.request.isProbe();
    switch (outcome) {
      case Outcome.Answered _, Outcome.BadPack _ -> path.succeeded(attempt.sentAt);
      case Outcome.TooManyInputs _ -> path.refusedInputs(attempt.request.texts.size());
      case Outcome.Transient failure when probe -> path.probeFailed(failure.cause());
      case Outcome.Transient _ -> path.failed(attempt.sentAt, System.nanoTime());
      case Outcome.Throttled _, Outcome.Reworded _ -> {}
      default -> {
        if (probe) {
          path.probeFailed("it rejects every request");
        }
      }
    }
  }

  private static void complete(Attempt attempt, List<Result> results) {
    attempt.request.close();
    for (int i = 0; i < results.size(); i++) {
      attempt.request.flights.get(i).complete(results.get(i), attempt.payer);
    }
  }

  /** Fails a lone input. A batch is halved instead, until the bad input is alone. */
  private void blame(Attempt attempt, Result.Failure failure) {
    int size = attempt.request.flights.size();
    if (size == 1) {
      complete(attempt, List.of(failure));
    } else {
      regroup(attempt.request, Math.ceilDiv(size, 2));
    }
  }

  private static void regroup(Request request, int limit) {
    request.close();
    for (Flight flight : request.flights.reversed()) {
      flight.setbacks.groupLimit = limit;
      flight.unsent();
      flight.requeue();
    }
  }

  /**
   * A failure counts against the inputs only if the model has answered since their last one.
   * Otherwise an outage would use up every row's attempts and end as a table of NULLs.
   */
  private void failed(Attempt attempt, Outcome.Transient failure) {
    ModelPath path = attempt.payer.path;
    List<Flight> flights = attempt.request.flights;
    for (Flight flight : flights) {
      Setbacks setbacks = flight.setbacks;
      if (setbacks.counted == 0 || path.hasWorkedSince(setbacks.failedAttemptSentAt)) {
        setbacks.counted++;
      } else {
        setbacks.unproven++;
      }
      setbacks.failedAttemptSentAt = attempt.sentAt;
    }
    Setbacks setbacks = flights.getFirst().setbacks;
    if (flights.size() > 1 && setbacks.counted >= FAILURES_BEFORE_SPLIT) {
      flights.forEach(flight -> flight.setbacks.counted = 1);
      regroup(attempt.request, Math.ceilDiv(flights.size(), 2));
    } else if (setbacks.counted >= MOST_ATTEMPTS) {
      String message = "the call failed " + MOST_ATTEMPTS + " times: " + failure.cause();
      blame(attempt, new Result.Failure(Reason.ATTEMPTS_USED_UP, message));
    } else {
      if (setbacks.unproven >= UNPROVEN_BEFORE_DOUBT && !path.hasWorkedSince(attempt.sentAt)) {
        path.doubt(System.nanoTime());
      }
      retry(attempt.request, failure.retryAfter(), setbacks.counted - 1);
    }
  }

  private void oversized(Attempt attempt, Duration retryAfter) {
    List<Flight> flights = attempt.request.flights;
    if (flights.size() == 1 && ++flights.getFirst().setbacks.oversized < MOST_OVERSIZED) {
      retry(attempt.request, retryAfter, 0);
    } else {
      String message = "the request is too large for the gateway's token limit (HTTP 429)";
      blame(attempt, new Result.Failure(Reason.INPUT_TOO_LONG, message));
    }
  }

  /** Only a site that has had other answers can put it down to the row. */
  private void unexplained(Attempt attempt, SqlException error) {
    if (attempt.request.flights.size() > 1 || attempt.payer.wasEverAnswered()) {
      blame(attempt, new Result.Failure(Reason.INVALID_INPUT, "" + error.getMessage()));
    } else {
      failStatements(attempt.request, error);
    }
  }

  private static void failStatements(Request request, SqlException error) {
    request.watchers().forEach(site -> site.fail(error));
    request.close();
    request.flights.forEach(Flight::unsent);
  }

  /** The retry queues for a permit like any other request, so retries cannot make a storm. */
  private void retry(Request request, Duration retryAfter, int doublings) {
    request.close();
    request.flights.forEach(Flight::unsent);
    long backoff = Math.min(LONGEST_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << doublings);
    long millis =
        retryAfter.toMillis() + ThreadLocalRandom.current().nextLong(backoff / 2, backoff);
    List<Flight> flights = request.flights.reversed();
    loop.schedule(() -> flights.forEach(Flight::requeue), millis, TimeUnit.MILLISECONDS);
  }
}
