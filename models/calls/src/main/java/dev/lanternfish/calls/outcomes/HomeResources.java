package dev.lanternfish.calls.outcomes;

import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.Spool;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** Where all of a node's homes keep their entries. */
record HomeResources(
    Loop loop, OutcomeStorage storage, Texts texts, AtomicLong spareIndexBytes, Path scratch) {

  /**
   * For the indexes of all homes, and as much for their entries that are not in the store yet. More
   * go to disk.
   */
  private static final long HEAP_BYTES = Math.max(8 << 20, Runtime.getRuntime().maxMemory() / 64);

  HomeResources(Loop loop, OutcomeStorage storage, Spool spool) {
    this(
        loop, storage, new Texts(spool, HEAP_BYTES), new AtomicLong(HEAP_BYTES), spool.directory());
  }
}
