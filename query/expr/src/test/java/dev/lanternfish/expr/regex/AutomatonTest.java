package dev.lanternfish.expr.regex;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlException;
import io.airlift.slice.Slices;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AutomatonTest {
  private static final List<String> ATOMS =
      List.of(
          "a", "b", "é", ".", "[ab]", "[^a]", "\\w", "\\s", "(a|ab)", "(b)", "(a|é)", "(\\w+)",
          "(?:ab)");
  private static final List<String> COUNTS =
      List.of("", "", "", "*", "+", "?", "{2}", "{1,2}", "*?", "+?");
  private static final List<String> EDGES = List.of("", "", "", "", "", "^", "$", "\\y", "|");
  private static final List<String> LETTERS = List.of("a", "a", "b", "B", " ", "\n", "é", "😀");

  private final Random random = new Random(1);

  /** A pattern's first uses run on the general engine, and later ones on the automaton. */
  @Test
  void aPatternFindsTheSameOnceItIsAnAutomaton() {
    for (int round = 0; round < 1500; round++) {
      String source = repeat(1 + random.nextInt(4), () -> pick(EDGES) + pick(ATOMS) + pick(COUNTS));
      String flags = pick(List.of("", "i", "n"));
      List<String> texts =
          Stream.generate(() -> repeat(random.nextInt(8), () -> pick(LETTERS))).limit(6).toList();
      // The unused flag makes each a pattern of its own.
      Regex regex = Regex.of(source, flags + "t".repeat(round % 40));
      List<String> cold = outcomes(regex, texts);
      outcomes(regex, texts);
      assertThat(outcomes(regex, texts)).as("%s (%s) on %s", source, flags, texts).isEqualTo(cold);
    }
  }

  private static List<String> outcomes(Regex regex, List<String> texts) {
    return texts.stream()
        .map(
            text ->
                regex.isFoundIn(text)
                    + " "
                    + regex
                        .matches(Slices.utf8Slice(text), 0)
                        .map(AutomatonTest::describe)
                        .toList())
        .toList();
  }

  private static String describe(Regex.Match match) {
    try {
      return match.start() + "-" + match.end() + match.groups();
    } catch (SqlException e) {
      return match.start() + "-" + match.end() + e.state();
    }
  }

  private static String repeat(int times, Supplier<String> piece) {
    return Stream.generate(piece).limit(times).collect(Collectors.joining());
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
