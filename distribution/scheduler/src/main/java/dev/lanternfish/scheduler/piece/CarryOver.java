package dev.lanternfish.scheduler.piece;

import java.util.List;

/** Lets a write keep the pieces of an earlier statement with the same {@link PieceLineage}. */
public interface CarryOver {
  /** Those whose files still exist. The write's result lists the files of those that it keeps. */
  List<Piece> earlier(String lineage);

  /** Takes all the pieces of a write that has finished, kept or new. */
  void finished(String lineage, List<Piece> pieces);
}
