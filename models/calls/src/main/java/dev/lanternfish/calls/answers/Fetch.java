package dev.lanternfish.calls.answers;

import com.google.common.base.Ascii;
import dev.lanternfish.store.ObjectStore;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;

/** Why part of a file of answers is read from the store. Each reason has its own counters. */
enum Fetch {
  /** Any part of a segment, for a load or a look-up. */
  SEGMENT,
  DIRECTORY,
  INDEX,
  /** One page, or one answer of it. */
  PAGE,
  STRETCH,
  /** All answers of a file, as for a merge or a backup. */
  WHOLE;

  private final Counter requests = counter("lanternfish.answers.reads");
  private final Counter bytesRead = counter("lanternfish.answers.read.bytes");

  private Counter counter(String metric) {
    return Metrics.counter(metric, "part", Ascii.toLowerCase(name()));
  }

  /** Blocks. */
  byte[] from(ObjectStore store, ObjectStore.Listed file, long offset, int length) {
    byte[] bytes = new byte[length];
    if (length > 0) {
      try (ObjectStore.Reader reader = store.open(file.key())) {
        reader.readFully(offset, bytes, 0, length);
      }
      requests.increment();
      bytesRead.increment(length);
    }
    return bytes;
  }
}
