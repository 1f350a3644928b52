package dev.lanternfish.fakemodel;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Chooses among labels in the ways that judge a learned proxy, and otherwise by the hash. */
public final class Labelling {
  private static final int WORD_BUCKETS = 1 << 12;
  private static final int VOTED_LABELS = 32;
  private static final float[] VOTES = new float[WORD_BUCKETS * VOTED_LABELS];

  static {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < VOTES.length; i++) {
      VOTES[i] = (float) random.nextGaussian();
    }
  }

  private Labelling() {}

  /**
   * @param hashed the choice that follows from the text's hash alone
   */
  static int choose(Answers answers, List<String> labels, int hashed, Behavior behavior) {
    int label =
        TextFiles.lookUp(behavior.labelsCsv, "label", answers.input())
            .map(labels::indexOf)
            .orElse(-1);
    if (label < 0) {
      label =
          behavior.difficulty > 0 ? learnable(answers, labels.size(), behavior.difficulty) : hashed;
    }
    if (ModelService.happens(behavior.shareNoise)) {
      return ThreadLocalRandom.current().nextInt(labels.size());
    }
    boolean drifted = Math.floorMod(answers.fingerprint(), 10_000) < behavior.shareDrift * 10_000;
    return drifted ? (label + 1) % labels.size() : label;
  }

  /**
   * Each distinct word gives each of the first 32 labels a fixed random score. The text's hash adds
   * one more, whose spread over that of the words' sum is the difficulty.
   */
  public static int learnable(Answers answers, int labels, double difficulty) {
    String text = answers.input();
    BitSet words = new BitSet(WORD_BUCKETS);
    for (int i = 0, word = 0; i <= text.length(); i++) {
      if (i < text.length() && Character.isLetter(text.charAt(i))) {
        word = 31 * word + text.charAt(i);
      } else if (word != 0) {
        words.set(Math.floorMod(word, WORD_BUCKETS));
        word = 0;
      }
    }
    SplittableRandom random = new SplittableRandom(answers.fingerprint());
    double spread = difficulty * Math.sqrt(1.0 + words.cardinality());
    double[] scores = new double[Math.min(labels, VOTED_LABELS)];
    for (int label = 0; label < scores.length; label++) {
      scores[label] = spread * random.nextGaussian();
      for (int word = words.nextSetBit(0); word >= 0; word = words.nextSetBit(word + 1)) {
        scores[label] += VOTES[word * VOTED_LABELS + label];
      }
    }
    return IntStream.range(0, scores.length).reduce(0, (a, b) -> scores[b] > scores[a] ? b : a);
  }
}
