package dev.lanternfish.scheduler.statement;

import dev.lanternfish.net.Peer;
import dev.lanternfish.scheduler.protocol.Report;
import java.util.HashMap;
import java.util.Map;

/** Adds up what the nodes report of one plan's use of their cores. Thread-safe. */
final class ProcessorTally {
  private final Map<Peer, Double> loads = new HashMap<>();
  private double seconds;

  synchronized void add(Peer node, Report report) {
    seconds += report.use().seconds();
    loads.put(node, report.ended() ? 0 : report.use().load());
  }

  synchronized double seconds() {
    return seconds;
  }

  /** Its load on the node where that is highest. */
  synchronized double peakLoad() {
    return loads.values().stream().reduce(0.0, Math::max);
  }
}
