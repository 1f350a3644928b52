package dev.lanternfish.calls.request;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The words that each of some answers shares with each of some texts. A word weighs more the fewer
 * texts have it, so an answer scores highest with the text that it is about.
 */
public final class Overlap {
  private static final int FILTER_BITS = 14;

  private static final class Word {
    final BitSet inAnswers = new BitSet();
    final BitSet inTexts = new BitSet();
    boolean number;
  }

  private final double[][] scores;
  private final BitSet withStrayNumbers = new BitSet();

  /** All are UTF-8. */
  public Overlap(List<byte[]> answers, List<byte[]> texts) {
    Map<Integer, Word> words = new HashMap<>();
    // Most of the texts' words are in no answer, which one bit can tell.
    BitSet filter = new BitSet(1 << FILTER_BITS);
    Words reader = new Words();
    for (int answer = 0; answer < answers.size(); answer++) {
      for (reader.start(answers.get(answer)); reader.next(); ) {
        Word word = words.computeIfAbsent(reader.hash(), _ -> new Word());
        word.inAnswers.set(answer);
        word.number = reader.isNumber();
        filter.set(filterBit(reader.hash()));
      }
    }
    for (int text = 0; text < texts.size(); text++) {
      for (reader.start(texts.get(text)); reader.next(); ) {
        if (filter.get(filterBit(reader.hash())) && words.get(reader.hash()) instanceof Word word) {
          word.inTexts.set(text);
        }
      }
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
}
