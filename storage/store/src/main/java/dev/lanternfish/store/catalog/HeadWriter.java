package dev.lanternfish.store.catalog;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Heads.Copy;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the {@link Heads} in the order that keeps one of them safe. Thread-safe. */
final class HeadWriter {
  private static final Logger LOG = LoggerFactory.getLogger(HeadWriter.class);

  private final ObjectStore store;
  private final LongConsumer durable;

  /** For each key, the highest ends in the writes that the store acknowledged to this process. */
  private final Map<String, Head> acknowledged = new ConcurrentHashMap<>();

  /**
   * @param durable takes each version that neither copy can fall below
   */
  HeadWriter(ObjectStore store, LongConsumer durable) {
    this.durable = durable;
    this.store = store;
  }

  /** Takes copies that are equal. False if either has changed since. */
  boolean raise(Heads equal, Head to) {
    return write(equal.twin(), to) && write(equal.main(), to);
  }

  /** Returns once the copy is there. False if it was not this call that wrote it. */
  boolean create(Copy missing, Head to) {
    // A store that wrongly denies the key refuses the write too, and is waited for.
    String key = missing.key();
    boolean written =
        store.require(
            key, () -> write(missing, to) ? Optional.of(true) : store.cell(key).map(_ -> false));
    if (written && !(store instanceof CopyView)) {
      LOG.warn("Wrote the missing {} from its copy, at version {}", store.uri(key), to.version());
    }
    return written;
  }

  /**
   * The floor that neither copy can fall below. One that was only read may be that of a write which
   * was cut off, and the store may yet undo it.
   */
  long durableFloor() {
    return inBoth(Head::floor);
  }

  private long inBoth(ToLongFunction<Head> end) {
    return acknowledged.get(Heads.MAIN) instanceof Head main
            && acknowledged.get(Heads.TWIN) instanceof Head twin
        ? Math.min(end.applyAsLong(main), end.applyAsLong(twin))
        : 0;
  }

  /** False if the copy has changed since it was read. */
  boolean write(Copy copy, Head value) {
    boolean written = store.swap(copy.key(), copy.cell(), value.text());
    if (written) {
      acknowledged.merge(copy.key(), value, Head::max);
      durable.accept(inBoth(Head::version));
    }
    return written;
  }
}
