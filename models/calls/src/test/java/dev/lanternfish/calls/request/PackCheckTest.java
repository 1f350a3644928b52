package dev.lanternfish.calls.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Agreement;
import dev.lanternfish.core.model.AnswerShape;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackCheckTest {
  private static final int SEEDS = 100;
  private static final int ROWS = 100_000;
  private static final int PACK = 16;
  private static final AnswerShape LABEL = new AnswerShape.Label(List.of());

  /**
   * @param noise the share of any answers that are drawn afresh
   * @param harm the share of packed answers that are wrong, from row {@code onset}
   */
  @ParameterizedTest
  @CsvSource({
    "0,    0,    0,     0,  0,   0,   750",
    "0.05, 0,    0,     0,  12,  0,   3000",
    "0,    0.10, 0,     99, 100, 5,   300",
    "0,    0.02, 0,     97, 100, 100, 1000",
    "0.05, 0.10, 0,     99, 100, 20,  600",
    "0,    0.10, 50000, 99, 100, 900, 1000"
  })
  void rejectsHarmAndNotNoise(
      double noise, double harm, int onset, int least, int most, int mostWrong, int mostSingles) {
    int rejections = 0;
    long wrong = 0;
    long singles = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      PackCheck check = new PackCheck(PACK);
      long packedRows = 0;
      for (int row = 0; row < ROWS && !check.isRejected(); row += PACK) {
        boolean trusted = check.isTrusted(Agreement.PACKING_TOLERANCE);
        packedRows += trusted ? PACK : 0;
        int spotChecks = trusted ? check.spotChecks(PACK, packedRows) : PACK;
        for (int i = 0; i < PACK; i++) {
          boolean harmed = row >= onset && random.nextDouble() < harm;
          if (i < spotChecks) {
            byte[] packed = harmed ? new byte[] {9} : answer(noise, random);
            SpotCheck spotCheck = new SpotCheck(check, LABEL, List.of(packed), 0);
            do {
              singles++;
            } while (!spotCheck.endsWith(answer(noise, random)));
          } else if (harmed) {
            wrong++;
          }
        }
      }
      rejections += check.isRejected() ? 1 : 0;
    }
    assertThat(rejections).isBetween(least, most);
    assertThat(wrong / SEEDS).as("wrong answers used").isLessThanOrEqualTo(mostWrong);
    assertThat(singles / SEEDS).isLessThanOrEqualTo(mostSingles);
  }

  @Test
  void swappedSummariesAndLeakedNumbersAreSuspect() {
    List<byte[]> texts =
        utf8(
            "My parcel never arrived in Leeds.",
            "I was billed twice for order 4417.",
            "The app crashes when I log in.",
            "Please change my delivery address.",
            "荷物が届きません",
            "二重に請求されました");

    assertThat(
            suspects(
                texts,
                "Parcel lost.",
                "Billed twice, 4417.",
                "App crashes.",
                "New address.",
                "荷物が未着",
                "二重の請求"))
        .isEqualTo("{}");
    assertThat(
            suspects(
                texts,
                "App crashes.",
                "Billed twice.",
                "Parcel lost.",
                "New address for 4417.",
                "二重の請求",
                "荷物が未着"))
        .isEqualTo("{0, 2, 3, 4, 5}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"urgent": false, "order": "A-17", "summary": "The parcel to Leeds has been lost."}  | true
          {"urgent": true, "order": "A-17", "summary": "A parcel never arrived in Leeds."}     | false
          {"urgent": false, "order": null, "summary": "A parcel never arrived in Leeds."}      | false
          {"urgent": false, "order": "A-18", "summary": "A parcel never arrived in Leeds."}    | false
          {"urgent": false, "order": "A-17", "summary": "The app crashes when they log in."}   | false
          """)
  void documentsAgreeFieldByField(String single, boolean agrees) {
    List<byte[]> pack =
        utf8(
            "{\"urgent\": false, \"order\": \"A-17\", \"summary\": \"A parcel never arrived in Leeds.\"}",
            "{\"urgent\": false, \"order\": \"B-9\", \"summary\": \"The app crashes at each login.\"}");
    SpotCheck spotCheck =
        new SpotCheck(new PackCheck(PACK), new AnswerShape.Fields(List.of()), pack, 0);
    // An audit that finds a difference asks for a second single answer.
    assertThat(spotCheck.endsWith(single.getBytes(UTF_8))).isEqualTo(agrees);
  }

  private static String suspects(List<byte[]> texts, String... answers) {
    return new WordOverlap(utf8(answers), texts).suspects().toString();
  }

  private static List<byte[]> utf8(String... texts) {
    return Stream.of(texts).map(text -> text.getBytes(UTF_8)).toList();
  }

  private static byte[] answer(double noise, Random random) {
    return new byte[] {(byte) (random.nextDouble() < noise ? random.nextInt(4) : 0)};
  }
}
