package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class WordCountTest {
  private static final Pattern SPACES = Pattern.compile("[\\x00- ]");
  private static final Pattern LETTER = Pattern.compile("[a-zA-Z0-9éж]");

  @Test
  void itCountsWhatSplittingAtSpacesGives() {
    Random random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      String wide = trial % 2 == 0 ? "" : "éж語—";
      StringBuilder text = new StringBuilder();
      for (int i = random.nextInt(60); i > 0; i--) {
        String usual = "  --ab" + wide;
        text.append(
            random.nextBoolean()
                ? (char) random.nextInt(0x80)
                : usual.charAt(random.nextInt(usual.length())));
      }
      long words = SPACES.splitAsStream(text).filter(LETTER.asPredicate()).count();
      long ideographs = text.chars().filter(each -> each == '語').count();

      assertThat(WordCount.of(text.toString().getBytes(UTF_8)))
          .as("%s", text)
          .isEqualTo(words + ideographs / 4);
    }
  }
}
