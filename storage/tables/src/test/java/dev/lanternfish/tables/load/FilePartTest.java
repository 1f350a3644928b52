package dev.lanternfish.tables.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.tables.text.TextOptions;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FilePartTest {
  @ParameterizedTest
  @CsvSource({
    "sheet, North, NORTH, true",
    "sheet, North, South, false",
    "records, eu, /eu, true",
    "records, eu, EU, false",
    "records, a/b, /a~1b, true",
    "records, a/b, /a/b, false"
  })
  void twoSpellingsAreOnePartIfTheyReadTheSameRows(
      String option, String first, String second, boolean same) {
    assertThat(of(option, first).equals(of(option, second))).isEqualTo(same);
    assertThat(of(option, first)).isNotEqualTo(FilePart.WHOLE);
  }

  private static String of(String option, String value) {
    return FilePart.of(
        new Loads.Call("csv", "/drop", new TextOptions(Map.of(option, value), ZoneOffset.UTC)));
  }
}
