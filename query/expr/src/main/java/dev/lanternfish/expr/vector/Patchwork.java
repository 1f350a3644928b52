package dev.lanternfish.expr.vector;

import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import io.trino.spi.block.Block;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Puts together one vector from parts that were computed for different rows. A row in no part is
 * NULL.
 */
public final class Patchwork {
  private final SqlType type;
  private final int size;
  private final List<Part> parts = new ArrayList<>();

  private record Part(Selection selection, Vector values) {}

  public Patchwork(SqlType type, int size) {
    this.type = type;
    this.size = size;
  }

  public Patchwork add(Selection selection, Vector values) {
    parts.add(new Part(selection, values));
    return this;
  }

  public Vector build() {
    if (parts.size() == 1 && parts.getFirst().selection().size() == size) {
      return parts.getFirst().values();
    }
    return type.layout() == Layout.BYTES || type.layout() == Layout.ARRAY
        ? concatenate()
        : scatter();
  }

  private Vector scatter() {
    long[] values = new long[size];
    boolean[] nulls = new boolean[size];
    Arrays.fill(nulls, true);
    int present = 0;
    for (Part part : parts) {
      long[] partValues = part.values().longs();
      boolean[] partNulls = part.values().nulls();
      int[] rows = part.selection().rows();
      for (int i = 0; i < part.selection().size(); i++) {
        if (partNulls == null || !partNulls[i]) {
          values[rows[i]] = partValues[i];
          nulls[rows[i]] = false;
          present++;
        }
      }
    }
    return new LongVector(type, size, values, present == size ? null : nulls);
  }

  /** Lays the parts end to end behind one NULL, and points each row at its value. */
  private Vector concatenate() {
    List<Block> blocks = new ArrayList<>(List.of(Blocks.nulls(type, 1)));
    int[] ids = new int[size];
    int next = 1;
    for (Part part : parts) {
      int step = part.values() instanceof ConstantVector ? 0 : 1;
      Block block = part.values().toBlock();
      blocks.add(step == 0 ? block.getUnderlyingValueBlock() : block);
      for (int i = 0; i < part.selection().size(); i++) {
        ids[part.selection().rows()[i]] = next + i * step;
      }
      next += blocks.getLast().getPositionCount();
    }
    return Vector.of(type, Blocks.concat(type, blocks).getPositions(ids, 0, size));
  }
}
