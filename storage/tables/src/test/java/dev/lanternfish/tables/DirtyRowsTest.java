package dev.lanternfish.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under ON_ERROR ignore, a dirty value neither drops nor changes another row. */
class DirtyRowsTest extends FileReading {
  private List<String> load(String type, String values, Map<String, String> more) {
    var options = new HashMap<>(Map.of("format", "csv", "delimiter", ";", "on_error", "ignore"));
    options.putAll(more);
    return copy(
        values.replace(' ', '\n'),
        List.of(type.equals("date") ? SqlType.DATE : SqlType.NUMERIC),
        options,
        new ArrayList<>());
  }

  private List<String> load(String type, String values) {
    return load(type, values, Map.of());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      numeric | 7.25 12,5 8.25                   | decimal
      numeric | 1,5 1.250,50                     | decimal
      numeric | 1.250 n.a. 2.500                 | decimal
      numeric | 1.250 1.250.000                  | decimal
      date    | 01/02/2026 31/12/2025 01/13/2026 | date_order
      date    | 01/13/2026 31/12/2025 01/02/2026 | date_order
      date    | 01/01/2026 02/01/2026 99/99/9999 | date_order
      date    | 01/01/2026 02/01/2026 31/02/2026 | date_order
      date    | 2026-01-01 01/13/26              | date_order
      """)
  void aDoubtAboutTheWholeColumnFailsTheLoad(String type, String values, String option) {
    assertThatThrownBy(() -> load(type, values)).hasMessageContaining("option " + option);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      numeric | 7,25 n.a. . 8,5                           | 7.25 8.5
      numeric | 1,5 01.02.2026 10.0.0.1                   | 1.5
      date    | 99/99/9999 01/02/2026 00/00/00 01/13/2026 | 2026-01-02 2026-01-13
      date    | 31/12/2025?? 01/02/2026 01/13/2026        | 2026-01-02 2026-01-13
      """)
  void aValueThatNoConventionExplainsIsLeftOut(String type, String values, String kept) {
    assertThat(load(type, values)).isEqualTo(load(type, kept));
  }

  @Test
  void anAmbiguousOffsetCostsOnlyItsRow() {
    assertThat(
            copy(
                "2026-01-02 03:00+00\n2026-01-02 03:00 GMT+2",
                List.of(SqlType.TIMESTAMPTZ),
                Map.of("format", "csv", "on_error", "ignore"),
                new ArrayList<>()))
        .hasSize(1);
  }

  @Test
  void anOptionSettlesWhichRowsAreDirty() {
    assertThat(load("date", "31/12/2025 01/02/2026", Map.of("date_order", "mdy")))
        .isEqualTo(load("date", "2026-01-02"));
    assertThat(load("numeric", "7.25 12,5", Map.of("decimal", "."))).containsExactly("[7.25]");
  }

  @Test
  void aLoneZeroStartsNoGroupOfThousands() {
    assertThat(load("numeric", "1.125 0.125 -0.500 0,125", Map.of("decimal", ",")))
        .containsExactly("[1125]", "[0.125]");
    assertThat(load("numeric", "1,125 0,125", Map.of("decimal", "."))).containsExactly("[1125]");
  }

  @Test
  void generatedDatesLoadAsWithoutTheDirtyOneOrNotAtAll() {
    var random = new Random(3031);
    List<String> dirt =
        Splitter.on(' ')
            .splitToList(
                "soon 99/99/9999 13/13/2026 00/45/2026 30/02/2026 02/30/2026 31/12/2025 12/31/2025");
    int loaded = 0;
    for (int round = 0; round < 300; round++) {
      var format = DateTimeFormatter.ofPattern(random.nextBoolean() ? "MM/dd/yyyy" : "dd/MM/yyyy");
      List<String> values =
          new ArrayList<>(
              random
                  .ints(30, 20_500, 21_000)
                  .mapToObj(LocalDate::ofEpochDay)
                  .map(format::format)
                  .toList());
      List<String> clean = load("date", String.join(" ", values));
      values.add(random.nextInt(3), dirt.get(random.nextInt(dirt.size())));
      try {
        assertThat(load("date", String.join(" ", values)))
            .as("%s", values)
            .containsSubsequence(clean);
        loaded++;
      } catch (SqlException e) {
        assertThat(e).hasMessageContaining("date_order");
      }
    }
    assertThat(loaded).isGreaterThan(225);
  }
}
