package dev.lanternfish.operators.hash;

import io.airlift.slice.XxHash64;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Numbers strings of bytes. */
final class BytesTable {
  private final Slots slots = new Slots();
  private byte[] arena = {};
  private int[] offsets = {0};

  long bytes() {
    return slots.bytes() + arena.length + (long) offsets.length * Integer.BYTES;
  }

  int lookUp(byte[] data, int start, int end, boolean adding) {
    int tag = (int) XxHash64.hash(data, start, end - start);
    int index = slots.first(tag);
    for (long slot = slots.get(index); slot != 0; slot = slots.get(index)) {
      int entry = Slots.entry(slot);
      if (Slots.tag(slot) == tag
          && Arrays.equals(arena, offsets[entry], offsets[entry + 1], data, start, end)) {
        return entry;
      }
      index = slots.next(index);
    }
    if (!adding) {
      return KeyIndex.ABSENT;
    }
    int entry = slots.add(index, tag);
    offsets = IntArrays.grow(offsets, entry + 2);
    offsets[entry + 1] = offsets[entry] + end - start;
    arena = ByteArrays.grow(arena, offsets[entry + 1]);
    System.arraycopy(data, start, arena, offsets[entry], end - start);
    return entry;
  }
}
