package dev.lanternfish.calls.request;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;

/**
 * The words that each of some answers shares with each of some texts. A word weighs more the fewer
 * texts have it, so an answer scores highest with the text that it is about.
 */
public final class WordOverlap {
  private static final int SHORTEST_NUMBER = 3;
  private static final int FILTER_BITS = 14;
  private static final int WORDS_PER_ANSWER = 16;
  private static final int MULTIPLIER = 16_777_619;

  /** For each byte, its lower case if it can be in a word, and otherwise 0. */
  private static final byte[] FOLDED = new byte[256];

  static {
    for (int unit = 0; unit < FOLDED.length; unit++) {
      FOLDED[unit] =
          (byte) (unit >= 0x80 ? unit : Character.isLetterOrDigit(unit) ? unit | 0x20 : 0);
    }
  }

  private static final class Word {
    final BitSet inAnswers = new BitSet();
    final BitSet inTexts = new BitSet();
    boolean number;
  }

  private interface WordReader {
    void read(int hash, boolean number);
  }

  private final double[][] scores;
  private final BitSet withStrayNumbers = new BitSet();

  /** All are UTF-8. */
  public WordOverlap(List<byte[]> answers, List<byte[]> texts) {
    Int2ObjectMap<Word> words = new Int2ObjectOpenHashMap<>(WORDS_PER_ANSWER * answers.size());
    // Most of the texts' words are in no answer, which one bit can tell.
    BitSet filter = new BitSet(1 << FILTER_BITS);
    for (int i = 0; i < answers.size(); i++) {
      int answer = i;
      split(
          answers.get(i),
          (hash, number) -> {
            Word word = words.computeIfAbsent(hash, _ -> new Word());
            word.inAnswers.set(answer);
            word.number = number;
            filter.set(filterBit(hash));
          });
    }
    for (int i = 0; i < texts.size(); i++) {
      int text = i;
      split(
          texts.get(i),
          (hash, _) -> {
            if (filter.get(filterBit(hash)) && words.get(hash) instanceof Word word) {
              word.inTexts.set(text);
            }
          });
    }
    scores = new double[answers.size()][texts.size()];
    words.values().forEach(word -> score(word, texts.size()));
  }

  private static int filterBit(int hash) {
    return (hash * 0x9E3779B9) >>> (Integer.SIZE - FILTER_BITS);
  }

  double score(int answer, int text) {
    return scores[answer][text];
  }

  /**
   * Where each answer is meant for the text at its position: those that would fit better if two
   * were exchanged, or that hold a number which only other texts have.
   */
  public BitSet suspects() {
    BitSet suspects = (BitSet) withStrayNumbers.clone();
    for (int i = 0; i < scores.length; i++) {
      for (int j = 0; j < i; j++) {
        if (scores[i][j] + scores[j][i] > scores[i][i] + scores[j][j] + 1e-9) {
          suspects.set(i);
          suspects.set(j);
        }
      }
    }
    return suspects;
  }

  private void score(Word word, int texts) {
    if (word.inTexts.isEmpty()) {
      return;
    }
    double weight = Math.log((texts + 1.0) / word.inTexts.cardinality());
    BitSet answers = word.inAnswers;
    for (int answer = answers.nextSetBit(0); answer >= 0; answer = answers.nextSetBit(answer + 1)) {
      for (int text = word.inTexts.nextSetBit(0);
          text >= 0;
          text = word.inTexts.nextSetBit(text + 1)) {
        scores[answer][text] += weight * weight;
      }
      if (word.number && !word.inTexts.get(answer)) {
        withStrayNumbers.set(answer);
      }
    }
  }

  /** A word is a run of ASCII letters and digits, or of two characters beyond ASCII. */
  private static void split(byte[] text, WordReader reader) {
    for (int at = 0; at < text.length; ) {
      int start = at;
      int hash = 0;
      int bits = 0;
      int wideCharacters = 0;
      for (int unit; at < text.length && (unit = FOLDED[text[at] & 0xFF]) != 0; at++) {
        // Scripts of three bytes a character mostly have no spaces.
        if ((unit & 0xF0) == 0xE0 && ++wideCharacters > 2) {
          break;
        }
        hash = hash * MULTIPLIER + unit;
        bits |= unit;
      }
      if (at == start) {
        at++;
      } else {
        // Only digits lack this bit and those above it.
        reader.read(hash, (bits & -0x40) == 0 && at - start >= SHORTEST_NUMBER);
      }
    }
  }
}
