package dev.lanternfish.expr.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TextMatcherTest {
  private static boolean matches(String text, String query, String language) {
    var matcher = new TextMatcher(TextQuery.parse(query, language));
    matcher.read(text);
    return matcher.matches();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          A late FEE, again     | fee LATE            | true  | true
          A late FEE, again     | fee refund          | false | false
          A late FEE, again     | "late fee"          | true  | true
          A late FEE, again     | “fee late”          | false | false
          A late FEE, again     | "fee late           | false | false
          A late FEE, again     | fee -again          | false | false
          A late FEE, again     | fee - again         | true  | true
          A late FEE, again     | fee -"again late"   | true  | true
          A late FEE, again     | -refund             | true  | true
          A late FEE, again     | fee OR card lost    | false | false
          A late FEE, again     | card OR fee late    | true  | true
          A late FEE, again     | card OR -lost       | true  | true
          A late FEE, again     | card or fee         | false | false
          A late FEE, again     | OR fee OR           | true  | true
          A late FEE, again     | ag*                 | true  | true
          A late FEE, again     | "late f"* "a l*"    | true  | true
          A late FEE, again     | gain*               | false | false
          A late FEE, again     | * - "" ?            | false | false
          Refunded twice        | refunds             | false | true
          To be or not to be    | "not to be"         | true  | true
          My e-mail             | e-mail              | true  | true
          Mail me an e          | e-mail              | false | false
          Anyone there?         | any*                | true  | true
          Still running         | runni*              | true  | true
          A good run            | runni*              | false | false
          A notification        | notifi*             | true  | true
          So happy              | happy*              | true  | true
          The bank’s fault      | bank's              | true  | true
          The bank’s fault      | bank                | false | true
          ΟΔΟΣ                  | οδος                | true  | true
          我在东京              | 东京                | true  | true
          It cost 1,200.50      | 200                 | false | false
          """)
  void aQueryMeansWhatItDoesOnTheWeb(String text, String query, boolean simple, boolean english) {
    assertThat(matches(text, query, "simple")).isEqualTo(simple);
    assertThat(matches(text, query, "english")).isEqualTo(english);
  }

  @Test
  void noQueryIsMalformedAndEachWordFindsItself() {
    var random = new Random(1);
    int[] letters = "\"-* OR'’.:aeisyYİßς1_😀𐐀\u0301\u200d".codePoints().toArray();
    var words = new Words();
    for (int i = 0; i < 20_000; i++) {
      int[] drawn = random.ints(12, 0, letters.length).map(nth -> letters[nth]).toArray();
      String text = new String(drawn, 0, random.nextInt(drawn.length));
      assertThat(TextQuery.parse(text, "english").terms()).hasSizeLessThanOrEqualTo(text.length());
      for (words.start(text); words.next(); ) {
        assertThat(Language.ENGLISH.newStemmer().apply(words.word()).codePointAt(0))
            .as(text)
            .isEqualTo(words.initial());
      }
      words.start(text);
      assertThat(matches(text, '"' + text.replace('"', ' ') + '"', "english"))
          .as(text)
          .isEqualTo(words.next());
    }
  }

  @Test
  void invisibleMarksAndTheFormOfAccentsChangeNoWordOrQuery() {
    var random = new Random(2);
    int[] letters = "  \"-*aeOR1.éÜñйệ한がカ葛ย❤".codePoints().toArray();
    int[] marks =
        "\u00ad\u200c\u200d\u200e\u202a\u202c\u2060\u2066\ufeff\ufe0f\u034f\u3164\udb40\udd00"
            .codePoints()
            .toArray();
    for (int i = 0; i < 5000; i++) {
      int[] drawn = random.ints(10, 0, letters.length).map(nth -> letters[nth]).toArray();
      String plain = new String(drawn, 0, drawn.length);
      var marked = new StringBuilder();
      (random.nextBoolean() ? plain : Normalizer.normalize(plain, Normalizer.Form.NFD))
          .codePoints()
          .forEach(
              letter -> {
                if (random.nextInt(3) == 0) {
                  marked.appendCodePoint(marks[random.nextInt(marks.length)]);
                }
                marked.appendCodePoint(letter);
              });
      assertThat(wordsOf(marked.toString())).as(plain).isEqualTo(wordsOf(plain));
      assertThat(TextQuery.parse(marked.toString(), "english"))
          .as(plain)
          .isEqualTo(TextQuery.parse(plain, "english"));
    }
    assertThat(wordsOf("late\u200bfee cafe\u0301")).containsExactly("late", "fee", "café");
  }

  @Test
  void aLetterWithMillionsOfMarksIsOneWord() {
    assertThat(wordsOf("a" + "\u0301\u0316".repeat(2_000_000) + " fee")).hasSize(2).endsWith("fee");
  }

  private static List<String> wordsOf(String text) {
    List<String> found = new ArrayList<>();
    var words = new Words();
    for (words.start(text); words.next(); ) {
      found.add(words.word());
    }
    return found;
  }

  @Test
  void foldingKeepsEachLettersWidth() {
    assertThat(
            IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .filter(
                    letter ->
                        Character.charCount(letter)
                            != Character.charCount(
                                Character.toLowerCase(Character.toUpperCase(letter)))))
        .isEmpty();
  }

  @Test
  void overAThousandTermsAreRefused() {
    assertThat(matches("a", "a ".repeat(1000), "simple")).isTrue();
    assertThatThrownBy(() -> TextQuery.parse("a-".repeat(1001), "simple"))
        .hasMessageContaining("at most 1,000 terms");
  }
}
