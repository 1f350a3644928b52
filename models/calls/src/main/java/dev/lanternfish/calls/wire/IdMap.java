package dev.lanternfish.calls.wire;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lane's open calls, by their ids. Those are consecutive, so neighbours share an array, and a
 * call adds no object for the collector to copy. For one thread.
 */
public final class IdMap<V> {
  /** Few, since one slow call keeps its whole block. */
  private static final int BLOCK_BITS = 4;

  private static final int IN_BLOCK = (1 << BLOCK_BITS) - 1;

  private static final class Block<V> {
    final @Nullable Object[] values = new Object[1 << BLOCK_BITS];
    int size;

    @SuppressWarnings("unchecked") // Only put stores values.
    @Nullable V get(int id) {
      return (V) values[id & IN_BLOCK];
    }
  }

  private final Int2ObjectMap<Block<V>> blocks = new Int2ObjectLinkedOpenHashMap<>();
  private int size;

  public int size() {
    return size;
  }

  public @Nullable V get(int id) {
    return blocks.get(id >> BLOCK_BITS) instanceof Block<V> block ? block.get(id) : null;
  }

  public void put(int id, V value) {
    Block<V> block = blocks.computeIfAbsent(id >> BLOCK_BITS, _ -> new Block<>());
    if (block.get(id) == null) {
      block.size++;
      size++;
    }
    block.values[id & IN_BLOCK] = value;
  }

  @CanIgnoreReturnValue
  public @Nullable V remove(int id) {
    Block<V> block = blocks.get(id >> BLOCK_BITS);
    if (block == null || !(block.get(id) instanceof V value)) {
      return null;
    }
    block.values[id & IN_BLOCK] = null;
    size--;
    if (--block.size == 0) {
      blocks.remove(id >> BLOCK_BITS);
    }
    return value;
  }

  public void clear() {
    blocks.clear();
    size = 0;
  }

  /** A copy. If the ids rose, it is in their order. */
  public List<V> values() {
    List<V> values = new ArrayList<>(size);
    for (Block<V> block : blocks.values()) {
      for (int i = 0; i <= IN_BLOCK; i++) {
        if (block.get(i) instanceof V value) {
          values.add(value);
        }
      }
    }
    return values;
  }
}
