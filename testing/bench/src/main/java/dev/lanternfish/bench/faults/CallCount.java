package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.Outage;
import dev.lanternfish.bench.faults.Event.Pick;
import dev.lanternfish.bench.faults.Event.Query;
import dev.lanternfish.bench.faults.Event.Shape;
import dev.lanternfish.fakemodel.Traffic;
import java.util.List;
import java.util.stream.Stream;

/** The calls that count against one statement's LIMIT, and how many more than n it may make. */
record CallCount(Query query, History history, Limits limits) {
  /** How far the time of a fault may be ahead of the gateway's clock. */
  private static final double CLOCK_ERROR_SECONDS = 0.1;

  /**
   * A slow machine can silence a node too. Its work is given up 4 s after its last heartbeat, so a
   * stall that starts within a statement causes no retry sooner than this after the statement
   * began.
   */
  private static final double STALL_SECONDS = 3.5;

  /** One for each statement whose calls the gateway can count. */
  static List<CallCount> all(History history, Limits limits) {
    // A batch that holds a failing row is sent again in parts, which the gateway cannot tell apart.
    Stream<Query> queries =
        history.all(Query.class).stream()
            .filter(query -> !query.prompt().poisoned())
            .filter(query -> !query.prompt().tag().startsWith(Analyst.SHARED));
    Stream<Query> inserts =
        history.all(Pick.class).stream()
            .filter(pick -> pick.kind() != Picker.Kind.EXISTS)
            .map(Pick::query);
    return Stream.concat(queries, inserts)
        .map(query -> new CallCount(query, history, limits))
        .toList();
  }

  long calls() {
    // Under faults an abandoned request may have failed with its node, and so has a free retry.
    long made =
        Math.max(
            answersLessRetries(query.prompt().tag()),
            isCalm() ? traffic().arrivals - traffic().failed : 0);
    return query.shape() == Shape.PREDICATE
        ? made - answersLessRetries(query.prompt().rejectedTag())
        : made;
  }

  long slack() {
    if (!isPromisedNoSlack()) {
      return limits.slack();
    }
    // After a stall a repeat may be a retry. A new input never is.
    boolean mayHaveStalled =
        !isCalm() && traffic().lastArrival - query.reply().began() > STALL_SECONDS;
    return mayHaveStalled
        ? Math.min(limits.slack(), repeats(query.prompt().tag(), Long.MAX_VALUE))
        : 0;
  }

  /** The promise gives slack if a node fails at any time in the statement, even between calls. */
  private boolean isPromisedNoSlack() {
    return query.shape() == Shape.SELECT_LIST
        && !query.hedging()
        && outagesBetween(query.reply().began(), query.reply().ended()) == 0;
  }

  /**
   * The gateway counts a request as answered even if the reply dies with its node. So an outage
   * between that request and its retry excuses one repeat of each input, and no new input.
   */
  long excuses() {
    return outagesBetween(
        Math.max(traffic().firstArrival, query.reply().began()),
        Math.min(traffic().lastArrival + CLOCK_ERROR_SECONDS, query.reply().ended()));
  }

  private long answersLessRetries(String tag) {
    return history.gateway().tag(tag).rowsAnswered - repeats(tag, excuses());
  }

  private long repeats(String tag, long mostOfEachInput) {
    return history.gateway().repeats.getOrDefault(tag, List.of()).stream()
        .limit(mostOfEachInput)
        .mapToLong(Long::longValue)
        .sum();
  }

  private long outagesBetween(double from, double to) {
    if (isCalm()) {
      return 0;
    }
    return history.all(Outage.class).stream().filter(outage -> outage.overlaps(from, to)).count();
  }

  private boolean isCalm() {
    return query.reply().began() >= history.calmFrom();
  }

  private Traffic traffic() {
    return history.gateway().tag(query.prompt().tag());
  }
}
