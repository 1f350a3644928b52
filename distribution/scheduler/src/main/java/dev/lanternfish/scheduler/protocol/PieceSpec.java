package dev.lanternfish.scheduler.protocol;

import dev.lanternfish.tables.spi.Split;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a task a piece: it has no exchange with another task, reads what earlier stages left in the
 * store, and names its output in its last report.
 *
 * @param inputs one for each RemoteSource, in the order of the fragment's descendants
 * @param folder where to stage its rows, or null if they come back in the report
 * @param buckets how many a hashed output is divided into
 * @param readsAhead whether it first reads the input of its calls to the node's disk
 * @param shuffles whether it asks about the pages that it has read in random order
 * @param replays whether an earlier piece asked about nearly all its rows
 * @param after an assignment on the same node that must have started all its rows before this one
 *     starts any
 * @param limited whether its root is a LIMIT that it shares with other pieces, by allowances
 */
public record PieceSpec(
    List<Input> inputs,
    @Nullable String folder,
    int buckets,
    boolean readsAhead,
    boolean shuffles,
    boolean replays,
    @Nullable Long after,
    boolean limited) {

  /**
   * Staged rows, in the buckets from {@code firstBucket} up to and including {@code lastBucket}.
   *
   * @param splits null if the piece is to ask for them one by one
   * @param range if the splits are sorted, and only some of their keys are wanted
   */
  public record Input(
      @Nullable List<Split> splits, int firstBucket, int lastBucket, @Nullable Range range) {
    public Input(@Nullable List<Split> splits, int firstBucket, int lastBucket) {
      this(splits, firstBucket, lastBucket, null);
    }

    public boolean isShared() {
      return splits != null && lastBucket == Integer.MAX_VALUE;
    }

    public static Input allBucketsOf(@Nullable List<Split> splits) {
      return new Input(splits, 0, Integer.MAX_VALUE);
    }
  }

  /** The rows between two cuts. Null stands for either end. */
  public record Range(@Nullable Cut from, @Nullable Cut to) {}

  /**
   * A place among sorted rows.
   *
   * @param splitsWithTiesBefore in so many of the input's first splits, rows with this very key lie
   *     before it
   */
  public record Cut(byte[] key, int splitsWithTiesBefore) {}
}
