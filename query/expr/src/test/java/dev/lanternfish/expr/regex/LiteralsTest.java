package dev.lanternfish.expr.regex;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import io.airlift.slice.Slices;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LiteralsTest {
  private static final List<String> ATOMS = List.of("a", "a", "b", "b", "É", " ", ".", "[ab]");
  private static final List<String> COUNTS = List.of("", "", "", "", "+", "*", "?", "{2}", "{0}");
  private static final List<String> EDGES = List.of("", "", "", "", "", "\\y", "(?=a)", "(?<!b)");
  private static final List<String> TEXTS =
      IntStream.rangeClosed(0, 5)
          .mapToObj(length -> Collections.nCopies(length, List.of("a", "b", "B", "é", " ")))
          .flatMap(letters -> Lists.cartesianProduct(letters).stream())
          .map(letters -> String.join("", letters))
          .toList();

  private final Random random = new Random(64);

  /** The backtracker by itself tries every position, and knows no literal. */
  @Test
  void literalsChangeTheOutcomeForNoShortText() {
    int matching = 0;
    for (int round = 0; round < 600; round++) {
      String source = choice(0);
      String flags = pick(List.of("", "i"));
      try {
        var plain = new Backtracker(new RegexSyntax(Options.of(source, flags), false));
        Regex regex = Regex.of(source, flags);
        List<String> expected = TEXTS.stream().filter(plain::isFoundIn).toList();
        assertThat(TEXTS.stream().filter(text -> regex.isFoundIn(Slices.utf8Slice(text))).toList())
            .as("%s (%s)", source, flags)
            .isEqualTo(expected);
        matching += expected.isEmpty() ? 0 : 1;
      } catch (SqlException e) {
        assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
      }
    }
    assertThat(matching).isGreaterThan(300);
  }

  private String choice(int depth) {
    return Stream.generate(() -> sequence(depth))
        .limit(random.nextInt(3) == 0 ? 2 : 1)
        .collect(joining("|"));
  }

  private String sequence(int depth) {
    return Stream.generate(() -> pick(EDGES) + atom(depth) + pick(COUNTS))
        .limit(1 + random.nextInt(4 - 2 * depth))
        .collect(joining());
  }

  private String atom(int depth) {
    return depth == 0 && random.nextInt(4) == 0 ? "(" + choice(1) + ")" : pick(ATOMS);
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
