package dev.lanternfish.plan;

import java.util.List;

/**
 * Which tasks of the reading fragment get each row that a fragment puts out.
 *
 * @param columns those that HASH goes by, else empty
 */
public record Partitioning(Kind kind, List<Integer> columns) {
  public static final Partitioning GATHER = new Partitioning(Kind.GATHER, List.of());
  public static final Partitioning BROADCAST = new Partitioning(Kind.BROADCAST, List.of());
  public static final Partitioning SPREAD = new Partitioning(Kind.SPREAD, List.of());

  public enum Kind {
    /** The only one, or the client. */
    GATHER,
    /** Every one. */
    BROADCAST,
    /** Any one, best one that has room. */
    SPREAD,
    /** The one that the hash of the columns picks, the same way in every sending fragment. */
    HASH
  }

  public static Partitioning hash(List<Integer> columns) {
    return new Partitioning(Kind.HASH, columns);
  }
}
