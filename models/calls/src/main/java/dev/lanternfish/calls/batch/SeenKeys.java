package dev.lanternfish.calls.batch;

import dev.lanternfish.calls.wire.CallKey;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * A set of keys, told apart by 46 of their bits, in about eight bytes each. A key that it wrongly
 * contains is left out of the batches, and so bought live. Past 16 million keys it takes no more,
 * and repeats of later ones are bought again.
 */
final class SeenKeys {
  private static final int MOST_KEYS = 1 << 24;
  private static final int PART_BITS = 14;

  private final Int2ObjectMap<IntSet> parts = new Int2ObjectOpenHashMap<>();
  private int size;

  boolean contains(CallKey key) {
    return parts.get(partOf(key)) instanceof IntSet part && part.contains((int) key.third());
  }

  void add(CallKey key) {
    if (size < MOST_KEYS) {
      size++;
      parts.computeIfAbsent(partOf(key), _ -> new IntOpenHashSet()).add((int) key.third());
    }
  }

  private static int partOf(CallKey key) {
    return (int) (key.third() >>> (Long.SIZE - PART_BITS));
  }
}
