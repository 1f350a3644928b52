package dev.lanternfish.core.type;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;

/** PostgreSQL's interval, whose three parts do not convert into each other. */
public record Interval(int months, int days, long micros) {
  public static Interval decode(Slice bytes) {
    return new Interval(bytes.getInt(0), bytes.getInt(4), bytes.getLong(8));
  }

  public Slice encode() {
    Slice bytes = Slices.allocate(16);
    bytes.setInt(0, months);
    bytes.setInt(4, days);
    bytes.setLong(8, micros);
    return bytes;
  }
}
