package dev.lanternfish.engine.results;

import dev.lanternfish.catalog.DefinitionsStamp;
import io.trino.spi.Page;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's results, and the queries that are making more. The results that it keeps take at
 * most its capacity, and those that are being collected or sent take at most as much again.
 * Thread-safe. See journal/result-cache.md.
 */
public final class ResultCache {
  /** What a result takes beside its pages, with its key. */
  private static final long ENTRY_BYTES = 512;

  /** What a query is to do. */
  sealed interface Turn {
    /** Read these rows, and then {@link #release} them. */
    record Read(Rows rows) implements Turn {}

    /** Run, and then {@link #keep} or {@link #abandon} the flight. */
    record Lead(Flight flight) implements Turn {}

    record Wait(Flight flight) implements Turn {}

    record RunAlone() implements Turn {}
  }

  /** A whole result. */
  static final class Rows {
    final List<Page> pages;
    private final long bytes;
    private int readers;

    private Rows(List<Page> pages) {
      this.pages = pages;
      bytes = ENTRY_BYTES + pages.stream().mapToLong(Page::getRetainedSizeInBytes).sum();
    }
  }

  private final long capacity;

  /** The least recently used comes first. */
  private final SequencedMap<ResultKey, Rows> kept = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<Flight.Key, Flight> flights = new HashMap<>();
  private long keptBytes;
  private long bytesInUse;
  private @Nullable DefinitionsStamp definitions;
  private long definitionsVersion;

  /**
   * @param capacity in bytes; 0 turns it off
   */
  public ResultCache(long capacity) {
    this.capacity = capacity;
  }

  /** Forgets every result, also those of the queries that are running. */
  public synchronized void clear() {
    kept.clear();
    keptBytes = 0;
    flights.clear();
  }

  boolean isOn() {
    return capacity > 0;
  }

  /**
   * @param catalogVersion that of the query's snapshot
   */
  synchronized Turn turnOf(Flight.Key query, long catalogVersion) {
    if (catalogVersion >= definitionsVersion) {
      definitionsVersion = catalogVersion;
      if (!query.result().definitions().equals(definitions)) {
        definitions = query.result().definitions();
        clear();
      }
    }
    if (kept.get(query.result()) instanceof Rows rows) {
      if (rows.readers == 0 && !reserve(rows.bytes)) {
        return new Turn.RunAlone();
      }
      rows.readers++;
      return new Turn.Read(rows);
    }
    if (flights.get(query) instanceof Flight flight && flight.isWorthWaitingFor()) {
      return new Turn.Wait(flight);
    }
    var flight = new Flight(query);
    flights.put(query, flight);
    return new Turn.Lead(flight);
  }

  synchronized void release(Rows rows) {
    if (--rows.readers == 0) {
      bytesInUse -= rows.bytes;
    }
  }

  /** Takes room for pages that are being collected, if there is any. */
  synchronized boolean reserve(long bytes) {
    boolean fits = bytesInUse + bytes <= capacity;
    bytesInUse += fits ? bytes : 0;
    return fits;
  }

  synchronized void free(long bytes) {
    bytesInUse -= bytes;
  }

  void keep(Flight flight, List<Page> pages) {
    var rows = new Rows(pages);
    boolean fits = rows.bytes <= capacity;
    synchronized (this) {
      if (flights.remove(flight.key(), flight) && fits) {
        Rows former = kept.put(flight.key().result(), rows);
        keptBytes += rows.bytes - (former == null ? 0 : former.bytes);
        while (keptBytes > capacity) {
          keptBytes -= kept.pollFirstEntry().getValue().bytes;
        }
      }
    }
    flight.end(fits ? Flight.Advice.ASK_AGAIN : Flight.Advice.RUN_ALONE);
  }

  void abandon(Flight flight, Flight.Advice advice) {
    synchronized (this) {
      flights.remove(flight.key(), flight);
    }
    flight.end(advice);
  }

  synchronized long keptBytes() {
    return keptBytes;
  }

  synchronized long bytesInUse() {
    return bytesInUse;
  }
}
