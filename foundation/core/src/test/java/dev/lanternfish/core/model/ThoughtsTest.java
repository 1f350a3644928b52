package dev.lanternfish.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies to a request that holds no marker. */
class ThoughtsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "It ends with the </think> tag, which you should strip.",
        "Cut it at </think>.",
        "The closing tag (</think>) ends it.",
        "Use **</think>** to close.",
        "return re.sub(r'.*</think>', '', s)",
        "x = s.split(\"</think>\\n\")[-1]",
        "It prints:\n```\nHm.\n</think>\nHello\n```",
        "<r><reasoning type=\"a\">It is late.</reasoning><answer>refund</answer></r>",
        "<thought id=\"1\">Buy milk</thought><thought id=\"2\">Call Ann</thought>"
      })
  void anAnswerThatOnlyNamesAMarkerIsWhole(String text) {
    for (String thought : List.of("", "Hm.</think>", "<think>Hm.</think>", "Hm\n</think>\n\n")) {
      assertThat(Thoughts.ALL.without(thought + text)).isEqualTo(text);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      textBlock =
          """
          so it is 4</think>                 | 4
          It's Ana</think>                   | It's late.
          the users' name</think>            | The buyers' parcel.
          A 5" screen.</think>               | The 5" screen broke.
          A stray ` here.</think>            | A stray ` there.
          Say "late"</think>                 | "Late"
          Say `late`</think>                 | `late`
          **Late**</think>                   | **Late**
          ^it is late </think> ^             | Late.
          ^It is late. </think> ^            | late
          """)
  void quotesAndSpacesAroundAThoughtsEndDoNotKeepIt(String thought, String text) {
    assertThat(Thoughts.ALL.without(thought + text)).isEqualTo(text);
  }
}
