package dev.lanternfish.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.model.Agreement;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Made-up texts whose words lean towards their label, so that some are hard to tell. */
class LearnerTest {
  private static final int LABELS = 4;
  private static final Agreement NINETY_EIGHT = new Agreement(0.98, 0);

  private static final Agreement NINETY_FIVE = new Agreement(0.95, 0);

  private static final class Table implements Learner.Teacher {
    final List<Slice> rows = new ArrayList<>();
    final Map<Slice, Integer> labels = new HashMap<>();
    final Set<Slice> asked = new HashSet<>();
    final Random random;

    /** A third of the rows repeat, a few of them very often, and label 3 is on 2%. */
    Table(long seed, int count, double lean, String vocabulary) {
      random = new Random(seed);
      while (rows.size() < count) {
        if (rows.size() > 20 && random.nextInt(3) == 0) {
          rows.add(rows.get((int) (rows.size() * Math.pow(random.nextDouble(), 4))));
          continue;
        }
        int label = random.nextInt(50) == 0 ? 3 : random.nextInt(3);
        StringBuilder text = new StringBuilder();
        for (int word = 0; word < 8; word++) {
          int topic = random.nextDouble() < lean ? label : random.nextInt(LABELS);
          int number = topic + LABELS * random.nextInt(25);
          text.append(vocabulary)
              .append((char) ('a' + number % 10))
              .append((char) ('a' + number / 10))
              .append(' ');
        }
        rows.add(Slices.utf8Slice(text.toString()));
        labels.putIfAbsent(rows.getLast(), label);
      }
    }

    @Override
    public void ask(List<Slice> texts, Learner.Answers answers) {
      for (int i = 0; i < texts.size(); i++) {
        answers.accept(i, ask(texts.get(i)));
      }
    }

    int ask(Slice text) {
      asked.add(text);
      return labels.get(text);
    }

    @Override
    public void checkNotCancelled() {}

    Optional<Proxy> learn(Agreement agreement, boolean mayDrawAll, Proxy earlier) {
      return learn(agreement, SampleSize.of(rows.size(), 32, 1 << 28, mayDrawAll), earlier);
    }

    Optional<Proxy> learn(Agreement agreement, SampleSize size, Proxy earlier) {
      return learn(agreement, size, earlier, Headroom.NONE);
    }

    Optional<Proxy> learn(Agreement agreement, SampleSize size, Proxy earlier, Headroom headroom) {
      List<Slice> drawn = draw(size.training() + size.candidates());
      return new Learner(this, LABELS, agreement, headroom)
          .learn(
              drawn.subList(0, size.training()),
              drawn.subList(size.training(), drawn.size()),
              draw(size.calibration()),
              earlier);
    }

    List<Slice> draw(int count) {
      Collections.shuffle(rows, random);
      return List.copyOf(rows.subList(0, count));
    }

    TextSet texts() {
      TextSet texts = new TextSet(rows.size());
      rows.forEach(text -> texts.add(Proxy.hash(text)));
      return texts;
    }

    /** Adds another's rows, which keep their labels. */
    Table plus(Table other) {
      rows.addAll(other.rows);
      labels.putAll(other.labels);
      return this;
    }

    Learner.Kept keep(Proxy proxy, TextSet labelled) {
      return new Learner(this, LABELS, NINETY_FIVE, Headroom.FOR_LATER_TESTS)
          .keep(proxy, draw(1000), labelled);
    }

    /** Runs the main pass, and gives the share of one label's rows, or all, that came out right. */
    double agreement(Proxy proxy, int onlyLabel) {
      ToIntFunction<Slice> classifier = proxy.classifier();
      return rows.stream()
          .filter(text -> onlyLabel < 0 || labels.get(text) == onlyLabel)
          .mapToInt(
              text -> {
                int guess = classifier.applyAsInt(text);
                int given = guess == Proxy.UNSURE ? ask(text) : guess;
                return given == labels.get(text) ? 1 : 0;
              })
          .average()
          .orElseThrow();
    }
  }

  /** Such texts have the same features, so the proxy is equally unsure of them all. */
  @Test
  void itHoldsWhereHalfTheTextsDifferOnlyInNumbers() {
    Table table = new Table(1, 0, 0, "");
    while (table.rows.size() < 12_000) {
      int kind = table.random.nextInt(4);
      String words =
          List.of("it is green", "it is blue", "it is unclear", "it is unclear").get(kind);
      Slice text = Slices.utf8Slice(100_000 + table.rows.size() + " " + words);
      table.rows.add(text);
      table.labels.put(text, kind < 2 ? kind : table.random.nextInt(10) == 0 ? 1 : 2);
    }
    int broken = 0;
    for (int seed = 0; seed < 20; seed++) {
      broken +=
          table.agreement(table.learn(NINETY_EIGHT, true, null).orElseThrow(), -1) < 0.98 ? 1 : 0;
    }

    assertThat(broken).isLessThanOrEqualTo(1);
  }

  /**
   * Each seed also has a second night, on which the texts have drifted. The samples are small
   * beside the table, since their own exact answers would hide a loose threshold.
   */
  @Test
  void thePromiseIsBrokenNoMoreOftenThanItsConfidenceAllows() {
    Table table = new Table(1, 30_000, 0.55, "w");
    List<Table> drifted = List.of(new Table(2, 30_000, 0.5, "w"), new Table(3, 30_000, 0.5, "x"));
    SampleSize size = new SampleSize(1000, 1000, 0, 0);
    int broken = 0;
    int brokenAfterDrift = 0;
    for (int seed = 0; seed < 200; seed++) {
      Proxy proxy = table.learn(NINETY_EIGHT, size, null).orElseThrow();
      broken += table.agreement(proxy, -1) < 0.98 ? 1 : 0;
      Table next = drifted.get(seed % 2);
      Proxy again = next.learn(NINETY_EIGHT, size, proxy).orElseThrow();
      brokenAfterDrift += next.agreement(again, -1) < 0.98 ? 1 : 0;
    }

    assertThat(broken).isLessThanOrEqualTo(16);
    assertThat(brokenAfterDrift).isLessThanOrEqualTo(16);
  }

  @Test
  void aTableThatFitsInMemoryIsLearnedFromItsLeastSureRows() {
    Table table = new Table(1, 20_000, 0.55, "w");
    Proxy proxy = table.learn(NINETY_EIGHT, true, null).orElseThrow();

    assertThat(table.agreement(proxy, -1)).isGreaterThanOrEqualTo(0.98);
    assertThat(table.asked).hasSizeLessThan(table.labels.size() / 2);
  }

  @ParameterizedTest
  @CsvSource({"3000, 0.55", "3000, 0.3", "600, 0.55"})
  void aSmallBatchKeepsThePromiseWithEarlierWeightsAlsoAfterDrift(int rows, double lean) {
    Proxy earlier = new Table(1, 20_000, 0.55, "w").learn(NINETY_EIGHT, false, null).orElseThrow();
    Table batch = new Table(2, rows, lean, "w");
    Learner learner = new Learner(batch, LABELS, NINETY_EIGHT, Headroom.NONE);
    int checks = SampleSize.of(rows, 32, 1 << 28, true).calibration();
    int broken = 0;
    for (int run = 0; run < 200; run++) {
      Proxy proxy = learner.reuse(earlier, batch.draw(checks), OptionalInt.of(rows)).orElseThrow();
      broken += batch.agreement(proxy, -1) < 0.98 ? 1 : 0;
    }

    assertThat(broken).isLessThanOrEqualTo(16);
    assertThat(learner.reuse(earlier, batch.draw(40), OptionalInt.of(100))).isEmpty();
  }

  /** The worst case: every row is an error, and no two share a text. */
  @ParameterizedTest
  @CsvSource({"500, 126", "3000, 416", "9000, 865"})
  void theBoundForFewRowsAllowsAsManyErrorsAsItsRiskDoes(int rows, int trials) {
    int allowed = ErrorBound.amongRows(rows).allowed(trials, 0.02, 0.05);
    Random random = new Random(rows);
    int[] broken = new int[2];
    for (int run = 0; run < 4000; run++) {
      int[] ranks = random.ints(0, rows).distinct().limit(trials).sorted().toArray();
      for (int more = 0; more < 2; more++) {
        broken[more] += ranks[allowed + more] - (allowed + more) > 0.02 * rows ? 1 : 0;
      }
    }

    assertThat(broken[0]).isLessThan(230);
    assertThat(broken[1]).as("with one more").isGreaterThan(170);
  }

  @Test
  void aRareLabelTakesTheErrorsUnlessItHasAPromiseOfItsOwn() {
    Table table = new Table(1, 200_000, 0.55, "w");
    Proxy careless = table.learn(new Agreement(0.95, 0), false, null).orElseThrow();
    Proxy careful = table.learn(new Agreement(0.95, 0.9), false, null).orElseThrow();

    assertThat(table.agreement(careless, 3)).isLessThan(0.85);
    assertThat(table.agreement(careful, 3)).isGreaterThanOrEqualTo(0.9);
  }

  @Test
  void labelsThatHaveNothingToDoWithTheTextGetNoProxy() {
    for (int seed = 0; seed < 20; seed++) {
      assertThat(new Table(seed, 10_000, 0, "w").learn(NINETY_EIGHT, true, null)).isEmpty();
    }
  }

  @Test
  void theWeightsAreKeptWhileTheyServeAndReplacedOnceTheyDoNot() {
    Proxy first = new Table(1, 100_000, 0.55, "w").learn(NINETY_EIGHT, false, null).orElseThrow();

    Table alike = new Table(2, 100_000, 0.55, "w");
    assertThat(alike.learn(NINETY_EIGHT, false, first).orElseThrow().model).isSameAs(first.model);
    Table other = new Table(3, 100_000, 0.55, "zq");
    other.labels.replaceAll((_, label) -> (label + 1) % LABELS);
    assertThat(other.learn(NINETY_EIGHT, false, first).orElseThrow().unsureShare()).isLessThan(0.6);
  }

  @Test
  void theAuditRefutesAProxyOnceTheModelHasChanged() {
    Table table = new Table(1, 100_000, 0.55, "w");
    Proxy learned = table.learn(NINETY_EIGHT, false, null).orElseThrow();
    Learner learner = new Learner(table, LABELS, NINETY_EIGHT, Headroom.NONE);
    List<Slice> sample = table.rows.subList(80_000, 100_000);
    Proxy proxy = Proxy.decode(learned.auditing(sample).encode(), "f");

    assertThat(sample.stream().mapToInt(proxy.classifier()))
        .as("the main pass asks about the audit's rows")
        .containsOnly(Proxy.UNSURE);
    assertThat(learner.audit(proxy, sample).refuted()).isFalse();
    table.labels.replaceAll((_, label) -> table.random.nextInt(25) == 0 ? 3 : label);
    assertThat(learner.audit(proxy, sample).refuted()).isTrue();
  }

  @Test
  void aStoredProxyAnswersTheSameAndADamagedOneIsNamed() {
    Table table = new Table(1, 10_000, 0.55, "w");
    Proxy proxy = table.learn(new Agreement(0.98, 0.9), true, null).orElseThrow();
    byte[] stored = proxy.encode();

    assertThat(table.rows.stream().mapToInt(Proxy.decode(stored, "f").classifier()).toArray())
        .isEqualTo(table.rows.stream().mapToInt(proxy.classifier()).toArray());
    stored[stored.length / 2] ^= 1;
    assertThatThrownBy(() -> Proxy.decode(stored, "f")).hasMessageStartingWith("f is damaged");
  }

  @Test
  void aViewsProxyKeepsItsPromiseAndItsLabelsAsRowsAreAdded() {
    Table first = new Table(1, 10_000, 0.55, "w");
    Table alike = new Table(2, 10_000, 0.55, "w").plus(first);
    Table drifted = new Table(3, 10_000, 0.3, "w").plus(first);
    TextSet labelled = first.texts();
    List<Slice> watched = first.draw(3000);
    int runs = 60;
    int untouched = 0;
    int relabelled = 0;
    int broken = 0;
    int brokenIfUnchecked = 0;
    for (int run = 0; run < runs; run++) {
      Proxy proxy =
          first
              .learn(NINETY_FIVE, new SampleSize(1000, 1000, 0, 0), null, Headroom.FOR_LATER_TESTS)
              .orElseThrow();
      untouched += alike.keep(proxy, labelled).proxy() == proxy ? 1 : 0;
      Learner.Kept kept = drifted.keep(proxy, labelled);
      Proxy stored = Proxy.decode(kept.proxy().encode(), "f");
      broken += drifted.agreement(stored, -1) < 0.95 ? 1 : 0;
      brokenIfUnchecked += drifted.agreement(proxy, -1) < 0.95 ? 1 : 0;
      relabelled += kept.relabels() ? 1 : 0;
      if (!kept.relabels()) {
        assertThat(watched.stream().mapToInt(stored.classifier()).toArray())
            .isEqualTo(watched.stream().mapToInt(proxy.classifier()).toArray());
      }
    }

    assertThat(brokenIfUnchecked).isGreaterThan(runs / 2);
    assertThat(broken).isLessThanOrEqualTo(runs / 20);
    assertThat(relabelled).isLessThanOrEqualTo(1);
    assertThat(untouched).isGreaterThanOrEqualTo(runs - 3);
  }

  @Test
  void aViewsProxyRelabelsOnlyWhereNothingElseKeepsThePromise() {
    Table hard = new Table(2, 3000, 0.2, "w");
    Table all = new Table(1, 60_000, 0.8, "w").plus(hard);
    Proxy proxy =
        all.learn(NINETY_FIVE, new SampleSize(2000, 2000, 0, 0), null, Headroom.FOR_LATER_TESTS)
            .orElseThrow();

    Learner.Kept kept = hard.keep(proxy, all.texts());

    assertThat(hard.agreement(proxy, -1)).as("once the easy rows are deleted").isLessThan(0.95);
    assertThat(kept.relabels()).isTrue();
    assertThat(hard.agreement(kept.proxy(), -1)).isGreaterThanOrEqualTo(0.95);
  }
}
