package dev.lanternfish.proxy;

import static java.util.Comparator.comparingDouble;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Agreement;
import dev.lanternfish.proxy.Thresholds.Trial;
import dev.lanternfish.proxy.Training.Example;
import io.airlift.slice.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.apache.commons.statistics.distribution.BinomialDistribution;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Proxy} from a uniform sample of a call's rows. Every row that it asks about would
 * otherwise be asked about in the main pass, so giving up costs no call.
 */
public final class Learner {
  /** The label of a row whose call failed. */
  public static final int FAILED = -1;

  private static final int PILOT_ROWS = 500;
  private static final int PILOT_ROWS_PER_LABEL = 10;

  /** Where all rows fit in memory, each round adds the least sure, a third as many as the first. */
  private static final int ROUNDS = 5;

  /** Rounds of twice that size follow, while the proxy was far off on the rows of the last. */
  private static final int MOST_ROUNDS = 12;

  /** Rows with this many times the allowed errors would be left to the model anyway. */
  private static final int FAR_OFF = 5;

  private static final double RETRAIN_AT_GROWTH = 1.25;
  private static final double LEAST_PROMISED_SHARE = 0.01;
  private static final double AUDIT_RISK = 0.001;

  /** The share of a large training sample that is waited for. The rest are its stragglers. */
  private static final double ENOUGH_TO_TRAIN = 0.97;

  @FunctionalInterface
  public interface Answers {
    void accept(int text, int label);
  }

  /** The real model. */
  public interface Teacher {
    /**
     * Asks roughly in order, and gives each text's label as it comes: from 0, or {@link #FAILED}.
     */
    void ask(List<Slice> texts, Answers answers);

    /** Throws if the statement has ended. Any thread may call it. */
    void checkNotCancelled();
  }

  private final Teacher teacher;
  private final int labels;
  private final Agreement agreement;
  private final Headroom headroom;

  public Learner(Teacher teacher, int labels, Agreement agreement, Headroom headroom) {
    this.headroom = headroom;
    this.teacher = teacher;
    this.labels = labels;
    this.agreement = agreement;
  }

  /**
   * Empty if the labels cannot be learned.
   *
   * @param training a uniform sample, in random order
   * @param candidates further rows, of which the least sure are trained on too
   * @param calibration a uniform sample of all rows, drawn without regard to the others
   * @param earlier a proxy for the same question, whose weights are kept if they still serve
   */
  public Optional<Proxy> learn(
      List<Slice> training,
      List<Slice> candidates,
      List<Slice> calibration,
      @Nullable Proxy earlier) {
    int first = training.size();
    int checks = calibration.size();
    if (earlier != null) {
      // Deciding on rows of their own keeps the calibration rows out of every choice.
      List<Slice> trial = training.subList(0, Math.min(first, checks));
      int[] answers = ask(concat(trial, calibration));
      BitSet promised = promised(Arrays.copyOf(answers, trial.size()));
      Proxy tried = calibrate(earlier, trial, answers, promised);
      if (tried.unsureShare() <= RETRAIN_AT_GROWTH * earlier.firstUnsureShare) {
        int[] rest = Arrays.copyOfRange(answers, trial.size(), answers.length);
        return Optional.of(calibrate(earlier, calibration, rest, promised));
      }
    }
    int[] answers = new int[first + checks];
    int enough = candidates.isEmpty() ? (int) (ENOUGH_TO_TRAIN * first) : first;
    Fitted fitted = askAndFit(concat(training, calibration), answers, first, enough).orElse(null);
    if (fitted == null) {
      return Optional.empty();
    }
    List<Example> examples = fitted.examples;
    BitSet promised = promised(Arrays.copyOf(answers, first));
    Set<Long> trained = new HashSet<>();
    training.forEach(text -> trained.add(Proxy.hash(text)));
    LinearModel model = fitted.model;
    if (!candidates.isEmpty()) {
      boolean stillWrong = true;
      for (int round = 0; round < ROUNDS || (stillWrong && round < MOST_ROUNDS); round++) {
        int count = (round < ROUNDS ? 1 : 2) * first / 3;
        List<Slice> unsure = leastSure(model, candidates, trained, count);
        List<Example> added = examples(unsure, ask(unsure));
        stillWrong = errors(model, added) > FAR_OFF * (1 - agreement.allRows()) * added.size();
        examples.addAll(added);
        model = fit(examples);
      }
    }
    long[] hashes = trained.stream().mapToLong(Long::longValue).sorted().toArray();
    Proxy untested =
        new Proxy(
            model,
            new Thresholds(0, new double[labels], promised),
            List.of(),
            hashes,
            hashes,
            hashes,
            1,
            -1);
    int[] rest = Arrays.copyOfRange(answers, first, answers.length);
    return Optional.of(calibrate(untested, calibration, rest, promised));
  }

  /**
   * An earlier proxy's weights, with thresholds for rows that are too few to learn from. Empty if
   * even a sample with no error would prove nothing.
   *
   * @param calibration a uniform sample of the rows
   * @param rows exactly how many there are, if that is known
   */
  public Optional<Proxy> reuse(Proxy earlier, List<Slice> calibration, OptionalInt rows) {
    ErrorBound bound =
        rows.isPresent() && headroom == Headroom.NONE
            ? ErrorBound.amongRows(rows.getAsInt())
            : ErrorBound.BINOMIAL;
    if (bound.allowed(calibration.size(), 1 - agreement.allRows(), Thresholds.RISK) < 0) {
      return Optional.empty();
    }
    int[] answers = ask(calibration);
    return Optional.of(calibrate(earlier, calibration, answers, promised(answers), bound));
  }

  /**
   * @param relabels whether texts that the proxy had answered may now go to the model
   */
  public record Kept(Proxy proxy, boolean relabels) {}

  /** See {@link Recalibration}. Unlike learning, it asks about rows that the proxy will answer. */
  public Kept keep(Proxy proxy, List<Slice> calibration, @Nullable TextSet labelled) {
    int[] answers = ask(calibration);
    return new Recalibration(calibration, Ints.asList(answers), agreement, promised(answers))
        .apply(proxy, labelled);
  }

  /**
   * The hashes of those of these texts that are labelled rightly only because they were sampled.
   */
  public List<Long> corrected(Proxy proxy, List<Slice> sample) {
    List<Slice> texts = sample.stream().filter(proxy::wasTestedOn).distinct().toList();
    int[] answers = texts.isEmpty() ? new int[0] : ask(texts);
    ToIntFunction<Slice> unaided = proxy.untestedClassifier();
    return IntStream.range(0, texts.size())
        .filter(
            i -> {
              int label = unaided.applyAsInt(texts.get(i));
              return label != Proxy.UNSURE && label != answers[i];
            })
        .mapToObj(i -> Proxy.hash(texts.get(i)))
        .toList();
  }

  private record Fitted(List<Example> examples, LinearModel model) {}

  /**
   * Fills in the first texts' answers. It trains meanwhile, once enough of the training rows have
   * theirs, so that the quota does not wait for that. Empty if the labels cannot be learned.
   */
  private Optional<Fitted> askAndFit(List<Slice> sample, int[] answers, int training, int enough) {
    Arrays.fill(answers, FAILED);
    CompletableFuture<int[]> known = new CompletableFuture<>();
    CompletableFuture<Optional<Fitted>> fitted =
        known.thenApplyAsync(
            labelled -> {
              List<Example> examples = examples(sample.subList(0, training), labelled);
              return beatsGuessing(examples)
                  ? Optional.of(new Fitted(examples, fit(examples)))
                  : Optional.empty();
            },
            Thread::startVirtualThread);
    int[] arrived = {0};
    try {
      teacher.ask(
          sample.subList(0, answers.length),
          (text, label) -> {
            answers[text] = label;
            if (text < training && ++arrived[0] == enough) {
              known.complete(answers.clone());
            }
          });
      known.complete(answers);
      return fitted.join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    } finally {
      known.cancel(false);
      // The sample's memory is in use until training has stopped.
      fitted.exceptionally(_ -> Optional.empty()).join();
    }
  }

  private int[] ask(List<Slice> texts) {
    int[] answers = new int[texts.size()];
    teacher.ask(texts, (text, label) -> answers[text] = label);
    return answers;
  }

  /** How a proxy did on a fresh uniform sample. */
  public record Audit(int rows, int errors, boolean refuted) {}

  public Audit audit(Proxy proxy, List<Slice> sample) {
    int[] guesses = sample.stream().mapToInt(proxy.auditedClassifier()).toArray();
    int[] sure = IntStream.range(0, guesses.length).filter(i -> guesses[i] >= 0).toArray();
    int[] answers = ask(Arrays.stream(sure).mapToObj(sample::get).toList());
    int errors =
        (int) IntStream.range(0, sure.length).filter(i -> answers[i] != guesses[sure[i]]).count();
    double chance =
        BinomialDistribution.of(sample.size(), 1 - agreement.allRows())
            .survivalProbability(errors - 1);
    return new Audit(sample.size(), errors, chance < AUDIT_RISK);
  }

  private static List<Slice> concat(List<Slice> first, List<Slice> second) {
    List<Slice> both = new ArrayList<>(first);
    both.addAll(second);
    return both;
  }

  private static long errors(LinearModel model, List<Example> examples) {
    return examples.parallelStream()
        .filter(example -> LinearModel.winner(model.scores(example.slots())) != example.label())
        .count();
  }

  private LinearModel fit(List<Example> examples) {
    return Training.fit(examples, labels, teacher::checkNotCancelled);
  }

  private static List<Example> examples(List<Slice> texts, int[] answers) {
    List<Example> examples =
        new ArrayList<>(Features.map(texts, (i, slots) -> new Example(slots, answers[i])));
    examples.removeIf(example -> example.label() == FAILED);
    return examples;
  }

  /** On unseen rows, the surer half must have under half the errors of the commonest label. */
  private boolean beatsGuessing(List<Example> examples) {
    int half = Math.min(Math.max(PILOT_ROWS, PILOT_ROWS_PER_LABEL * labels), examples.size() / 2);
    LinearModel pilot = fit(examples.subList(0, half));
    List<Trial> trials =
        examples.subList(half, 2 * half).stream()
            .map(example -> Trial.of(pilot.scores(example.slots()), example.label(), false))
            .sorted(comparingDouble(trial -> -trial.margin()))
            .toList();
    int[] counts = new int[labels];
    trials.forEach(trial -> counts[trial.label()]++);
    int guessingErrors = half - Arrays.stream(counts).max().orElseThrow();
    return 4 * trials.stream().limit(half / 2).filter(Trial::isWrong).count() < guessingErrors;
  }

  /**
   * Marks them as trained. Ties go by hash, since their order would favour the calibration rows.
   */
  private static List<Slice> leastSure(
      LinearModel model, List<Slice> candidates, Set<Long> trained, int count) {
    double[] margins =
        Doubles.toArray(
            Features.map(candidates, (_, slots) -> LinearModel.margin(model.scores(slots))));
    long[] hashes = candidates.stream().mapToLong(Proxy::hash).toArray();
    List<Slice> chosen = new ArrayList<>();
    for (int i :
        IntStream.range(0, margins.length)
            .boxed()
            .sorted(comparingDouble((Integer i) -> margins[i]).thenComparingLong(i -> hashes[i]))
            .toList()) {
      if (chosen.size() < count && trained.add(hashes[i])) {
        chosen.add(candidates.get(i));
      }
    }
    return chosen;
  }

  /** Of two labels both, and of more, those that may well be on 1% of the rows. */
  private BitSet promised(int[] answers) {
    BitSet promised = new BitSet();
    for (int label = 0; label < labels && agreement.eachLabel() > 0; label++) {
      int wanted = label;
      long count = Arrays.stream(answers).filter(answer -> answer == wanted).count();
      double atMost = count + 2 * Math.sqrt((double) count);
      promised.set(label, labels == 2 || atMost >= LEAST_PROMISED_SHARE * answers.length);
    }
    return promised;
  }

  private Proxy calibrate(Proxy weights, List<Slice> texts, int[] answers, BitSet byTraining) {
    return calibrate(weights, texts, answers, byTraining, ErrorBound.BINOMIAL);
  }

  private Proxy calibrate(
      Proxy weights, List<Slice> texts, int[] answers, BitSet byTraining, ErrorBound bound) {
    BitSet promised = (BitSet) byTraining.clone();
    if (headroom == Headroom.FOR_LATER_TESTS) {
      // Those will go by the calibration rows.
      promised.or(promised(answers));
    }
    long[] hashes = texts.stream().mapToLong(Proxy::hash).toArray();
    List<Trial> trials =
        Features.map(
            texts,
            (i, slots) ->
                Trial.of(weights.model.scores(slots), answers[i], weights.wasTrainedOn(hashes[i])));
    Thresholds thresholds =
        Thresholds.calibrate(trials, labels, agreement, promised, headroom, bound);
    // They are scored again, since the scores of many labels would take more room than the texts.
    List<Boolean> asked =
        Features.map(
            texts,
            (i, slots) -> trials.get(i).asked() || !thresholds.accept(weights.model.scores(slots)));
    double unsure = (double) Collections.frequency(asked, true) / Math.max(1, trials.size());
    double first = weights.firstUnsureShare < 0 ? unsure : weights.firstUnsureShare;
    return new Proxy(
        weights.model, thresholds, List.of(), weights.trained, hashes, new long[0], unsure, first);
  }
}
