package dev.lanternfish.bench.faults;

import dev.lanternfish.fakemodel.Stats;
import java.util.List;
import java.util.Map;

/**
 * The whole record of a run.
 *
 * @param calmFrom when the cluster had recovered from the last fault
 * @param ledger the rows of each write, at the end
 * @param counter its value at the end
 */
record History(
    List<Event> events,
    double calmFrom,
    Stats gateway,
    Map<String, List<Event.Row>> ledger,
    long counter) {
  <T extends Event> List<T> all(Class<T> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
