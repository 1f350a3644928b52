package dev.lanternfish.tables.io;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Requests;
import dev.lanternfish.tables.io.SharedRanges.Unit;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One read of a file's ranges from this node's cache and the store. It fetches units, which are
 * whole parts or, while little of a part has been wanted, just the ranges. Closing it caches them,
 * so that a reply need not wait for the disk.
 */
public final class RangeFetch implements AutoCloseable {
  /** Over a network, this many unwanted bytes cost less than one more request. */
  public static final int GAP_BYTES = 512 << 10;

  /** A request takes neighbouring parts up to 2 MB, and the checksums' blocks at their ends. */
  private static final int MOST_REQUEST_BYTES = (2 << 20) + (64 << 10);

  /**
   * A part is fetched whole in place of so many requests for its pages, since a store's work goes
   * mostly by the request. A sample of a large table makes such reads. See journal/short-queues.md.
   */
  private static final int REQUESTS_WORTH_A_PART = 4;

  /** Bounds the heap that one read takes in that way. */
  private static final int MOST_PARTS_FOR_PAGES = 8;

  private static final Counter MISS_BYTES =
      Metrics.counter("lanternfish.data.cache.bytes", "result", "miss");

  private final SharedRanges node;
  private final String key;
  private final List<Excerpt> wanted;

  /** The unit that gives each excerpt which is not cached. */
  private final Map<Excerpt, ByteRange> units = new HashMap<>();

  private final Set<ByteRange> wholeParts = new HashSet<>();
  private final Map<ByteRange, Slice> held = new ConcurrentHashMap<>();
  private final Map<ByteRange, Flights<Unit, Slice>.Flight> led = new ConcurrentHashMap<>();

  RangeFetch(SharedRanges node, String key, List<Excerpt> wanted) {
    this.node = node;
    this.key = key;
    this.wanted = wanted;
    wanted.stream()
        .filter(each -> !node.isAtHand(key, each))
        .collect(groupingBy(Excerpt::part))
        .forEach(this::chooseUnits);
  }

  private void chooseUnits(ByteRange part, List<Excerpt> missing) {
    long bytes = missing.stream().mapToLong(each -> each.range().length()).sum();
    if (bytes >= part.length()
        || (requestsFor(missing) >= REQUESTS_WORTH_A_PART
            && wholeParts.size() < MOST_PARTS_FOR_PAGES)
        || node.flights.has(new Unit(key, part))
        || node.cache.isWorthWhole(key, part, bytes)) {
      wholeParts.add(part);
    }
    missing.forEach(each -> units.put(each, wholeParts.contains(part) ? part : each.range()));
  }

  /** Pages share a request only if they touch. */
  private static int requestsFor(List<Excerpt> pages) {
    RangeSet<Long> touching = TreeRangeSet.create();
    pages.forEach(each -> touching.add(Range.closed(each.range().position(), each.range().end())));
    return touching.asRanges().size();
  }

  public boolean needsStore() {
    return !units.isEmpty();
  }

  /** Whether all of it would come from the store and be kept by nobody, as if without a cache. */
  public boolean isInVain() {
    return units.keySet().containsAll(wanted)
        && units.values().stream()
            .distinct()
            .noneMatch(
                unit -> node.flights.has(new Unit(key, unit)) || node.cache.wouldTake(key, unit));
  }

  /** About how much heap it takes. */
  public long heapBytes() {
    return spans().stream().mapToLong(span -> extent(span).length()).sum()
        + wanted.stream()
            .filter(each -> !units.containsKey(each))
            .mapToLong(each -> each.range().length())
            .sum();
  }

  /** The wanted bytes, in order. */
  public List<Slice> bytes() {
    Requests.forEach(spans(), this::obtain);
    return wanted.stream().map(this::bytesOf).toList();
  }

  private Slice bytesOf(Excerpt excerpt) {
    ByteRange unit = units.get(excerpt);
    if (unit == null) {
      if (node.copy(key, excerpt) instanceof Slice bytes) {
        return bytes;
      }
      unit = excerpt.range();
      obtain(List.of(unit));
    }
    return excerpt.range().cutFrom(unit, requireNonNull(held.get(unit)));
  }

  /** Groups the units that can share a request. Single pages do so only if they touch. */
  private List<List<ByteRange>> spans() {
    List<List<ByteRange>> spans = new ArrayList<>();
    long end = 0;
    for (ByteRange unit :
        units.values().stream()
            .distinct()
            .sorted(Comparator.comparingLong(ByteRange::position))
            .toList()) {
      if (spans.isEmpty()
          || unit.position() > end + (wholeParts.contains(unit) ? GAP_BYTES : 0)
          || unit.end() > spans.getLast().getFirst().position() + MOST_REQUEST_BYTES) {
        spans.add(new ArrayList<>());
      }
      spans.getLast().add(unit);
      end = Math.max(end, unit.end());
    }
    return spans;
  }

  private static ByteRange extent(List<ByteRange> span) {
    return ByteRange.between(
        span.getFirst().position(), span.stream().mapToLong(ByteRange::end).max().orElseThrow());
  }

  /**
   * A unit is claimed only once the store's gate has let the request through. So nobody waits
   * behind another statement's turn, and what was fetched during the wait is not fetched again.
   */
  private void obtain(List<ByteRange> span) {
    Flights<Unit, Slice>.Reader flights = node.flights.reader();
    while (true) {
      List<ByteRange> rest = span.stream().filter(unit -> !take(unit, flights)).toList();
      if (rest.isEmpty()) {
        return;
      }
      node.store.readInTurn(key, extent(rest).length(), file -> read(rest, flights, file));
    }
  }

  /** Gets a unit without a request, if it can. */
  private boolean take(ByteRange unit, Flights<Unit, Slice>.Reader flights) {
    if (held.containsKey(unit)) {
      return true;
    }
    Slice bytes =
        flights.join(new Unit(key, unit)) instanceof Slice joined
            ? joined
            : node.cache.get(key, Excerpt.whole(unit));
    if (bytes != null) {
      held.put(unit, bytes);
    }
    return bytes != null;
  }

  /** Fetches those that nobody else has or is fetching, and returns the request's size. */
  private long read(
      List<ByteRange> asked, Flights<Unit, Slice>.Reader flights, ObjectStore.Reader file) {
    List<ByteRange> claimed = asked.stream().filter(unit -> claim(unit, flights)).toList();
    if (claimed.isEmpty()) {
      return 0;
    }
    ByteRange extent = extent(claimed);
    Slice all = Slices.allocate(extent.length());
    file.readFully(extent.position(), all.byteArray(), 0, extent.length());
    MISS_BYTES.increment(extent.length());
    for (ByteRange unit : claimed) {
      Slice bytes = unit.cutFrom(extent, all);
      held.put(unit, bytes);
      requireNonNull(led.get(unit)).complete(bytes);
    }
    return extent.length();
  }

  /** A flight ends after its bytes are cached, so one or the other is always found. */
  private boolean claim(ByteRange unit, Flights<Unit, Slice>.Reader flights) {
    Flights<Unit, Slice>.Flight flight = flights.lead(new Unit(key, unit));
    if (flight == null) {
      return false;
    }
    if (node.cache.has(key, unit)) {
      flight.close();
      return false;
    }
    led.put(unit, flight);
    return true;
  }

  @Override
  public void close() {
    try {
      for (ByteRange unit : led.keySet()) {
        if (held.get(unit) instanceof Slice bytes) {
          node.cache.put(key, unit.position(), bytes);
        }
      }
    } finally {
      led.values().forEach(Flights.Flight::close);
    }
  }
}
