package dev.lanternfish.gateway.api;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The ids of a pack's rows, of one token each. They follow no visible order, so a model that counts
 * instead of copying them gives a reply that is thrown away, and not a wrong one.
 */
final class RowIds {
  private static final List<String> IDS =
      IntStream.range(0, 900).mapToObj(i -> Integer.toString((i * 389 + 407) % 900 + 100)).toList();

  private RowIds() {}

  static String of(int position) {
    return IDS.get(position);
  }

  /** Negative for what is no id. */
  static int position(String id) {
    return IDS.indexOf(id);
  }
}
