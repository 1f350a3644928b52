package dev.lanternfish.calls.outcomes;

import com.google.common.primitives.Longs;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The files in which one home has saved its entries. A job records these with its pieces.
 *
 * @param prefix of the files' keys, which end in their numbers from 0
 * @param run how often the job had been resumed. Later runs ignore the failures in it
 * @param shardBits the shards that have entries
 */
public record OutcomeSeries(
    long namespace, String prefix, int run, int files, List<Long> shardBits) {
  String key(int file) {
    return prefix + file;
  }

  /** Adds it by its prefix, unless more of its files are known. */
  public void mergeInto(Map<String, OutcomeSeries> known) {
    known.merge(prefix, this, (old, _) -> old.files > files ? old : this);
  }

  boolean hasAny(BitSet shards) {
    return BitSet.valueOf(Longs.toArray(shardBits)).intersects(shards);
  }
}
