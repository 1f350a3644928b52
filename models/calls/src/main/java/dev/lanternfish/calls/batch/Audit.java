package dev.lanternfish.calls.batch;

import dev.lanternfish.core.model.AnswerShape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One row's packed answer, held back to be compared with what the row is answered alone. */
final class Audit {
  /** An answer must be this much more like a neighbour's than its own to be taken for that. */
  private static final double CLEARLY = 1.5;

  private final PackCheck check;
  private final AnswerShape shape;
  private final List<byte[]> pack;
  private final int position;
  private byte @Nullable [] firstSingle;

  Audit(PackCheck check, AnswerShape shape, List<byte[]> pack, int position) {
    this.check = check;
    this.shape = shape;
    this.pack = pack;
    this.position = position;
  }

  /** Takes a single answer, and says whether the audit is over or needs another. */
  boolean endsWith(byte[] single) {
    boolean likePacked = agree(single, pack.get(position));
    if (firstSingle == null && !likePacked) {
      firstSingle = single;
      return false;
    }
    if (firstSingle == null || likePacked == agree(single, firstSingle)) {
      check.found(PackCheck.Finding.AGREED);
    } else {
      check.found(likePacked ? PackCheck.Finding.SINGLE_ODD : PackCheck.Finding.PACKED_ODD);
    }
    return true;
  }

  /** Free texts agree if the one can be told from the pack's other answers by the other's words. */
  private boolean agree(byte[] answer, byte[] other) {
    boolean equal = Arrays.equals(answer, other);
    if (equal || shape.hasFewValues()) {
      return equal;
    }
    List<byte[]> candidates = new ArrayList<>(pack);
    candidates.set(position, other);
    Overlap overlap = new Overlap(List.of(answer), candidates);
    for (int i = 0; i < candidates.size(); i++) {
      if (overlap.score(0, i) >= CLEARLY * overlap.score(0, position)) {
        return false;
      }
    }
    return true;
  }
}
