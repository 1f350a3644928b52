package dev.lanternfish.tables.io;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * A range that a reader wants, and the part of the file that it lies in. Parts are the same for
 * every query, so a cached part serves whoever wants any of it.
 */
public record Excerpt(ByteRange range, ByteRange part) {
  public Excerpt {
    checkArgument(range.length() >= 0 && part.contains(range), "%s is not in %s", range, part);
  }

  public static Excerpt whole(ByteRange part) {
    return new Excerpt(part, part);
  }
}
