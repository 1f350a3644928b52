package dev.lanternfish.scheduler.piece;

import dev.lanternfish.scheduler.piece.Coverage.Line;
import java.util.Base64;
import java.util.BitSet;

/**
 * The units of a stage that are no longer fresh, as sets of their positions in Base64. It decides
 * only the order of a later run's work, so it may be out of date.
 */
public record Begun(String halfAsked, String lost) {
  public static final Begun NONE = new Begun("", "");

  static Begun of(BitSet halfAsked, BitSet lost) {
    Base64.Encoder text = Base64.getEncoder();
    return new Begun(
        text.encodeToString(halfAsked.toByteArray()), text.encodeToString(lost.toByteArray()));
  }

  /** The line of each of so many units. */
  Line[] lines(int units) {
    BitSet half = BitSet.valueOf(Base64.getDecoder().decode(halfAsked));
    BitSet whole = BitSet.valueOf(Base64.getDecoder().decode(lost));
    Line[] lines = new Line[units];
    for (int i = 0; i < units; i++) {
      lines[i] = whole.get(i) ? Line.LOST : half.get(i) ? Line.HALF_ASKED : Line.FRESH;
    }
    return lines;
  }
}
