package dev.lanternfish.expr.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LikenessTest {
  private static double ofTexts(String a, String b) {
    return Likeness.between(Likeness.sketch(a, List.of()), Likeness.sketch(b, List.of()));
  }

  @Test
  void lettersIgnoreCaseAndPunctuationAndTellCodesApart() {
    assertThat(ofTexts("Café, LATE!", "late café")).isCloseTo(1, within(1e-6));
    assertThat(ofTexts("Sony KDL4012", "tv kdl4012"))
        .isGreaterThan(ofTexts("Sony KDL4012", "tv kdl5590"));
    assertThat(ofTexts("荷物が届きません", "荷物が届かない")).isGreaterThan(0.2);
  }

  @Test
  void textsWithNothingInCommonDoNotTie() {
    assertThat(ofTexts("", "a")).isCloseTo(0, within(1e-6)).isNotEqualTo(ofTexts("", "b"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 63, 64, 65, 1536})
  void embeddingsAddTheirCosine(int size) {
    var random = new SplittableRandom(size);
    List<Double> a = random.doubles(size, -1, 1).map(Math::signum).boxed().toList();
    List<Double> b = random.doubles(size, -1, 1).map(Math::signum).boxed().toList();

    assertThat(Likeness.between(Likeness.sketch("", a), Likeness.sketch("", b)))
        .isCloseTo(
            IntStream.range(0, size).mapToDouble(i -> a.get(i) * b.get(i)).sum() / size,
            within(1e-6));
  }
}
