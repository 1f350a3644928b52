package dev.lanternfish.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ByteSearchTest {
  @Test
  void agreesWithStringSearch() {
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      String text = letters(random, random.nextInt(round % 2 == 0 ? 40 : 400));
      String sought = letters(random, random.nextInt(6));
      int start = random.nextInt(text.length() + 1);
      Slice withinMore =
          Slices.utf8Slice(sought + text + sought).slice(sought.length(), text.length());
      assertThat(ByteSearch.indexOf(withinMore, Slices.utf8Slice(sought), start))
          .isEqualTo(text.indexOf(sought, start));
    }
  }

  private static String letters(Random random, int count) {
    return random.ints(count, 'a', 'd').mapToObj(Character::toString).collect(Collectors.joining());
  }
}
