package dev.lanternfish.operators.window;

import dev.lanternfish.operators.window.Chunk.Run;
import org.jspecify.annotations.Nullable;

/**
 * The row that the functions are asked about, with the bounds of its partition and its peers. Ends
 * are exclusive.
 */
final class CurrentRow {
  /**
   * Frames can make one row cost as much as a partition, so the operator pauses after this many
   * values.
   */
  private static final long WORK_PER_PAGE = 1 << 20;

  private final SortedRows rows;
  private long number = -1;
  private long knownRows;
  private long partition = -1;
  private long partitionStart;
  private long partitionEnd;
  private long peers = -1;
  private long firstPeers;
  private long peersStart;
  private long peersEnd;
  private long work;

  CurrentRow(SortedRows rows) {
    this.rows = rows;
  }

  /** Moves to this row or the next. Its partition and peers end where the rows so far do. */
  void moveTo(long row) {
    number = row;
    if (knownRows != rows.size()) {
      knownRows = rows.size();
      peersEnd = rows.start(Run.PEERS, peers + 1);
      partitionEnd = rows.start(Run.PARTITION, partition + 1);
    }
    if (row == peersEnd) {
      peersStart = row;
      peersEnd = rows.start(Run.PEERS, ++peers + 1);
    }
    if (row == partitionEnd) {
      partitionStart = row;
      partitionEnd = rows.start(Run.PARTITION, ++partition + 1);
      firstPeers = peers;
    }
  }

  SortedRows rows() {
    return rows;
  }

  long number() {
    return number;
  }

  @Nullable Object value(int column) {
    return rows.value(column, number);
  }

  long partitionStart() {
    return partitionStart;
  }

  long partitionEnd() {
    return partitionEnd;
  }

  long partitionSize() {
    return partitionEnd - partitionStart;
  }

  /**
   * Where the group of peers starts that is this many groups after the row's own. It may lie
   * outside the partition.
   */
  long peersStart(long groups) {
    return groups == 0
        ? peersStart
        : groups == 1 ? peersEnd : rows.start(Run.PEERS, peers + groups);
  }

  long denseRank() {
    return peers - firstPeers + 1;
  }

  void addWork(long values) {
    work += values;
  }

  void resetWork() {
    work = 0;
  }

  boolean hasWorkedEnough() {
    return work >= WORK_PER_PAGE;
  }
}
