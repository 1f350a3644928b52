package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a reply's content in what its tokens spell, where a character that several tokens share may
 * have become U+FFFD. Both are cut into pieces: each ASCII character, and each run of others.
 */
final class Spelling {
  private static final String REPLACEMENT = new String("\uFFFD".getBytes(UTF_8), ISO_8859_1);

  /** Has a character for each byte. */
  private final String text;

  /** Where each piece starts, and the last one ends. */
  private final int[] cuts;

  private Spelling(byte[] bytes) {
    text = new String(bytes, ISO_8859_1);
    cuts =
        IntStream.rangeClosed(0, bytes.length)
            .filter(at -> at == 0 || at == bytes.length || bytes[at - 1] >= 0 || bytes[at] >= 0)
            .toArray();
  }

  /**
   * Maps the places at which the content's pieces meet to those of its last occurrence. Null if it
   * has none.
   */
  static @Nullable IntUnaryOperator align(byte[] content, byte[] spelled) {
    String all = new String(spelled, ISO_8859_1);
    int offset = all.lastIndexOf(new String(content, ISO_8859_1));
    if (all.indexOf(REPLACEMENT, Math.max(0, offset)) >= 0) {
      var wanted = new Spelling(content);
      var tokens = new Spelling(spelled);
      for (int first = tokens.pieces() - wanted.pieces(); first >= 0; first--) {
        if (tokens.spells(wanted, first)) {
          int skipped = first;
          return place -> tokens.cuts[skipped + wanted.pieceAt(place)];
        }
      }
    }
    return offset < 0 ? null : place -> offset + place;
  }

  private boolean spells(Spelling wanted, int first) {
    for (int i = 0; i < wanted.pieces(); i++) {
      String ours = piece(first + i);
      String theirs = wanted.piece(i);
      if (!ours.equals(theirs) && !(ours.contains(REPLACEMENT) && theirs.charAt(0) >= 0x80)) {
        return false;
      }
    }
    return true;
  }

  private int pieces() {
    return cuts.length - 1;
  }

  private String piece(int index) {
    return text.substring(cuts[index], cuts[index + 1]);
  }

  private int pieceAt(int place) {
    int found = Arrays.binarySearch(cuts, place);
    return found >= 0 ? found : -found - 2;
  }
}
