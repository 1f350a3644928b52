package dev.lanternfish.bench.faults;

import static dev.lanternfish.bench.faults.Violation.Promise.BILLS;
import static dev.lanternfish.bench.faults.Violation.Promise.STORED_ANSWERS;

import dev.lanternfish.bench.faults.Event.Billed;
import dev.lanternfish.bench.faults.Event.Outage;
import dev.lanternfish.bench.faults.Event.Recalled;
import dev.lanternfish.bench.faults.Event.Reply;
import java.util.Optional;
import java.util.stream.Stream;

/** A statement's bill has all its requests, and what was paid for stays stored. */
record BillRules(History history) {
  /** A worker copies its new answers to the store each second. */
  static final double COPY_SECONDS = 3;

  Stream<Violation> violations() {
    return Stream.concat(
        judgedBills().flatMap(bill -> wrongBill(bill).stream()),
        judgedRecalls()
            .filter(recall -> recall.rows().size() < recall.bought().ids().count())
            .map(
                recall ->
                    Violation.of(
                        STORED_ANSWERS,
                        "only %d answers are left of %s",
                        recall.rows().size(),
                        recall.bought())));
  }

  /** A lost node takes its last figures with it, and a restarted coordinator its statements. */
  Stream<Billed> judgedBills() {
    return history.all(Billed.class).stream()
        .filter(
            bill ->
                outages()
                    .noneMatch(each -> each.overlaps(bill.reply().began(), bill.reply().ended())));
  }

  /** Answers that were bought while a node was away count, unless one left just then. */
  Stream<Recalled> judgedRecalls() {
    return history.all(Recalled.class).stream()
        .filter(recall -> outages().noneMatch(each -> mayLose(each, recall.bought().reply())));
  }

  private static boolean mayLose(Outage outage, Reply purchase) {
    return outage.began() >= purchase.began() && outage.began() <= purchase.ended() + COPY_SECONDS;
  }

  /** While the gateway resets connections, a request can be sent and never arrive. */
  private Optional<Violation> wrongBill(Billed bill) {
    long arrivals = history.gateway().tag(bill.tag()).arrivals;
    boolean calm = bill.reply().began() >= history.calmFrom();
    return bill.calls() < arrivals || (calm && bill.calls() > arrivals)
        ? Optional.of(Violation.of(BILLS, "%d requests arrived for %s", arrivals, bill))
        : Optional.empty();
  }

  private Stream<Outage> outages() {
    return history.all(Outage.class).stream();
  }
}
