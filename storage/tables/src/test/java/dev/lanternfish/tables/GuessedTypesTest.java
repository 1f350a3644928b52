package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A guessed type never changes what a value says. */
class GuessedTypesTest extends FileReading {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "20260102-0001",
        "2026-01-02-01",
        "2026-01-02T103000Z",
        "2026-01-02 1030",
        "2026-01-02 10:00-11:00",
        "2026.1.15",
        "2026-001",
        "12E3",
        "007.5",
        "007,5"
      })
  void anIdentifierStaysText(String id) {
    assertThat(csv("ref\n\"" + id + "\"\n")).containsExactly("ref", id);
    assertThat(read("json", file("{\"ref\": \"" + id + "\"}"))).containsExactly("ref", id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2026-01-22 10:00-05", "2026-01-22 10:00-0500"})
  void anOffsetMayFollowTheMinutes(String moment) {
    assertThat(csv("at\n" + moment)).containsExactly("at", "2026-01-22 15:00:00+00");
  }

  @ParameterizedTest
  @CsvSource({
    "2026-01-01, 20260102-0001",
    "2026-01-01, 2026-01-02-01",
    "2026-01-01 10:00, 2026-01-02 1030",
    "2026-01-01 10:00Z, 2026-01-02 10:00-11:00",
    "1.5, 007.5"
  })
  void anIdentifierBeyondTheSampleIsRefused(String first, String later) {
    assertFails(
        () -> csv("ref\n" + first + "\n" + later, "sample_rows", "1"),
        SqlState.INVALID_TEXT_REPRESENTATION,
        "line 3",
        "text_columns");
  }

  @Test
  void aListOfNumbersAmongCommasIsNotTakenForADecimal() {
    String content = "id,refs\n1,\"101,2045\"\n2,17\n";

    assertFails(
        () -> csv(content), SqlState.INVALID_TEXT_REPRESENTATION, "decimal", "text_columns");
    assertThat(csv(content, "decimal", ",")).contains("1|101.2045");
    assertThat(csv("id;lat\n1;52,5200\n")).endsWith("1|52.5200");
    assertThat(csv("id,price\n1,\"12,50\"\n")).endsWith("1|12.50");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      2026-1-2 | 2026-01-02
      2026.01.02 | 2026-01-02
      2026-Jan-02 | 2026-01-02
      Friday, January 2, 2026 | 2026-01-02
      2026-01-02T10:00-05:00 | 2026-01-02 15:00:00+00
      2026-01-02 10:00:00.5-05 | 2026-01-02 15:00:00.5+00
      2026-01-02 10:00:00 Europe/Oslo | 2026-01-02 09:00:00+00
      20260102 10:00:00 | 2026-01-02 10:00:00
      Fri, 02 Jan 2026 10:00:00 GMT | 2026-01-02 10:00:00+00
      Fri Jan 02 10:00:00 +0100 2026 | 2026-01-02 09:00:00+00
      Fri Jan  2 10:00:00 2026 | 2026-01-02 10:00:00
      January 2, 2026 at 3:04 PM | 2026-01-02 15:04:00
      1e-05 | 0.00001
      1.2E3 | 1200
      """)
  void usualSpellingsKeepTheirType(String written, String meant) {
    assertThat(csv("v\n\"" + written + "\"")).containsExactly("v", meant);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      Mon 02/03/2026 | 2026-03-02
      Mon, 02/03/2026 10:30 | 2026-03-02 10:30:00
      """)
  void theOrderOfDayAndMonthHoldsWhereverTheDateStands(String written, String meant) {
    String content = "v\n\"" + written + "\"";

    assertThat(csv(content, "date_order", "dmy")).endsWith(meant);
    assertFails(() -> csv(content), SqlState.INVALID_DATETIME_FORMAT, "date_order");
  }

  @Test
  void theOrderOfDayAndMonthHoldsInAnArray() {
    List<SqlType> types = List.of(SqlType.arrayOf(SqlType.DATE));
    List<String> notices = new ArrayList<>();

    assertThat(copy("{02/03/2026,NULL}", types, Map.of("date_order", "dmy"), notices))
        .isEqualTo(copy("{2026-03-02,NULL}", types, Map.of(), notices));
    assertFails(
        () -> copy("{02/03/2026}", types, Map.of(), notices),
        SqlState.INVALID_DATETIME_FORMAT,
        "date_order");
  }
}
