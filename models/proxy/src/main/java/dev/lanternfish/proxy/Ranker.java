package dev.lanternfish.proxy;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * Learns from a yes/no question's answers so far which texts are likeliest to pass. The question
 * itself counts as a text that passed, which is all there is to go by until a real one has. Not
 * thread-safe.
 */
public final class Ranker {
  /** What its examples and one scorer take at most. */
  public static final long MOST_BYTES = 4 << 20;

  private static final long BYTES_PER_LABEL = 1 << 20;
  private static final int TEXT_OVERHEAD_BYTES = 200;

  private final Slice question;
  private final Latest passed = new Latest();
  private final Latest rejected = new Latest();

  public Ranker(String question) {
    this.question = Slices.utf8Slice(question);
  }

  /** A copy of as much of a text as counts for its score. */
  public static Slice excerpt(Slice text) {
    return text.copy(0, Math.min(text.length(), Features.MOST_BYTES));
  }

  /**
   * @param number the text's place in the order of asking, so that the order in which answers
   *     arrive changes no score
   */
  public void learn(long number, Slice excerpt, boolean passes) {
    (passes ? passed : rejected).add(number, excerpt);
  }

  /** Gives likelier texts higher scores. */
  public ToDoubleFunction<Slice> fit() {
    Features features = new Features();
    List<Training.Example> examples = new ArrayList<>();
    examples.add(new Training.Example(features.of(question), 1));
    passed.texts.values().forEach(text -> examples.add(new Training.Example(features.of(text), 1)));
    rejected
        .texts
        .values()
        .forEach(text -> examples.add(new Training.Example(features.of(text), 0)));
    ToDoubleFunction<int[]> scorer = Training.fitRare(examples, 1);
    return text -> scorer.applyAsDouble(features.of(text));
  }

  /** The last texts that got one answer, by number. */
  private static final class Latest {
    final TreeMap<Long, Slice> texts = new TreeMap<>();
    private long bytes;

    void add(long number, Slice text) {
      texts.put(number, text);
      bytes += text.length() + TEXT_OVERHEAD_BYTES;
      while (bytes > BYTES_PER_LABEL) {
        bytes -= texts.pollFirstEntry().getValue().length() + TEXT_OVERHEAD_BYTES;
      }
    }
  }
}
