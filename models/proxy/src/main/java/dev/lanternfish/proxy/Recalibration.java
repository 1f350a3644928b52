package dev.lanternfish.proxy;

import dev.lanternfish.core.model.Agreement;
import dev.lanternfish.proxy.Thresholds.Trial;
import io.airlift.slice.Slice;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a proxy keep its promise on rows that have changed, while it changes as few of its earlier
 * answers as it can. The weights stay and thresholds only rise, so an answer can change only to the
 * model's own.
 *
 * @param texts a uniform sample of the rows as they are now, which had no part in training
 * @param answers the model's label for each
 * @param promised the labels that have a promise of their own
 */
record Recalibration(
    List<Slice> texts, List<Integer> answers, Agreement agreement, BitSet promised) {
  /** Each takes a {@link TextSet}. */
  private static final int MOST_COHORTS = 8;

  /**
   * The proxy itself if it passes. Otherwise one that is stricter with new texts, or failing that
   * with all.
   *
   * @param labelled the texts that it has labelled, if they are known
   */
  Learner.Kept apply(Proxy proxy, @Nullable TextSet labelled) {
    List<Trial> trials = trials(proxy);
    if (passes(proxy, trials)) {
      return new Learner.Kept(proxy, false);
    }
    if (labelled != null && proxy.cohorts.size() < MOST_COHORTS) {
      List<Trial> settled =
          IntStream.range(0, texts.size())
              .mapToObj(
                  i ->
                      labelled.contains(Proxy.hash(texts.get(i)))
                          ? trials.get(i).settled()
                          : trials.get(i))
              .toList();
      Proxy stricter =
          proxy.stricterBeyond(labelled, calibrate(proxy, settled, Headroom.FOR_LATER_TESTS));
      List<Trial> again = trials(stricter);
      if (passes(stricter, again)) {
        return new Learner.Kept(stricter.withUnsureShare(askedShare(again)), false);
      }
    }
    Proxy stricter = proxy.stricter(calibrate(proxy, trials, Headroom.FOR_LATER_TESTS));
    return new Learner.Kept(stricter.withUnsureShare(askedShare(trials(stricter))), true);
  }

  private boolean passes(Proxy proxy, List<Trial> trials) {
    return proxy.isAsStrictAs(calibrate(proxy, trials, Headroom.NONE));
  }

  private Thresholds calibrate(Proxy proxy, List<Trial> trials, Headroom headroom) {
    return Thresholds.calibrate(
        trials, proxy.model.labels(), agreement, promised, headroom, ErrorBound.BINOMIAL);
  }

  private List<Trial> trials(Proxy proxy) {
    return Features.map(
        texts,
        (i, slots) -> {
          long hash = Proxy.hash(texts.get(i));
          double[] scores = proxy.model.scores(slots);
          // Earlier calibration rows go to the model too, but here they stand for rows that do not.
          boolean asked = proxy.wasTrainedOn(hash) || !proxy.thresholdsFor(hash).accept(scores);
          return Trial.of(scores, answers.get(i), asked);
        });
  }

  private static double askedShare(List<Trial> trials) {
    return (double) trials.stream().filter(Trial::asked).count() / Math.max(1, trials.size());
  }
}
