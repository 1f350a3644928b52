package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a file is parted into fields and rows when no option says. */
class CsvShapeTest extends FileReading {
  @Test
  void commasPartAFileWhereverItsHeadIsCut() {
    String line = "auth0|cfcd2084,u0@example.com\n";
    for (int shift = 0; shift < line.length(); shift += 3) {
      String content = "x".repeat(shift) + line.repeat(3_000);

      assertThat(copyCsv(content, 2).getLast()).isEqualTo("[auth0|cfcd2084, u0@example.com]");
      assertThat(csv(content, "header", "false").getLast())
          .isEqualTo("auth0|cfcd2084|u0@example.com");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "It crashes:\n\tat a\n\tat b\n\tat c\n\tat d\nHelp",
        "item | price\ntea | 3\ncake | 4"
      })
  void theLinesOfAQuotedTextDoNotChooseTheDelimiter(String body) {
    String rows = ("1,\"" + body + "\"\n").repeat(20);

    assertThat(copyCsv(rows, 2)).hasSize(20).containsOnly("[1, " + body + "]");
    assertThat(csv(rows, "header", "false")).hasSize(21).endsWith("1|" + body);
    assertThat(csv("Tickets\n\nid,body\n" + rows + "The end\n", "footer", "skip"))
        .hasSize(21)
        .endsWith("1|" + body);
  }

  @Test
  void commasThatPartEveryLineAlikeAreNotTakenForText() {
    assertFails(
        () -> copyCsv("id,body\n1,hello\n2,bye\n", 1, "header", "true"),
        SqlState.BAD_COPY_FILE_FORMAT,
        "delimiter");
    assertFails(
        () -> copyCsv("id,body\n1,hello\n2,a,b\n", 1, "header", "true"),
        SqlState.BAD_COPY_FILE_FORMAT,
        "line");
    assertFails(() -> copyCsv("1,a;b,x\n2,c;d,y\n", 2), SqlState.BAD_COPY_FILE_FORMAT, "delimiter");

    assertThat(copyCsv("1,5;2,5\n", 2)).containsExactly("[1,5, 2,5]");
    assertThat(copyCsv("Lee, Bo;Oslo, Norway\n", 2)).containsExactly("[Lee, Bo, Oslo, Norway]");
    assertThat(copyCsv("amount\n12,50\n", 1, "header", "true")).containsExactly("[12,50]");
  }

  @Test
  void twoDelimitersThatFitTheHeaderAndEveryRowNeedTheOption() {
    String content = "name;amount, EUR\nAna;12,50\nBo;3,10\n";

    assertFails(() -> csv(content), SqlState.BAD_COPY_FILE_FORMAT, "delimiter");
    assertThat(csv(content, "delimiter", ";")).endsWith("Bo|3.10");
  }

  @Test
  void skippedLinesDoNotChooseTheDelimiter() {
    assertThat(csv("a,b\n".repeat(5) + "id;word\n1;a\n", "skip", "5"))
        .containsExactly("id|word", "1|a");
  }

  @Test
  void aColumnsNameAboveANullIsNotTakenForATitle() {
    String content = "tags\n\na|b\nc|d\n";

    assertFails(() -> csv(content), SqlState.BAD_COPY_FILE_FORMAT, "delimiter");
    assertThat(csv(content, "delimiter", ",")).containsExactly("tags", "NULL", "a|b", "c|d");
    assertThat(csv("Staff\n\nname;city\nAna;Oslo\n")).containsExactly("name|city", "Ana|Oslo");
  }

  @Test
  void aStrayLineBreakDoesNotPartARowOfTheTextFormat() {
    assertFails(
        () -> copyCsv("x\na\rb\n", 1, "format", "text"),
        SqlState.BAD_COPY_FILE_FORMAT,
        "line 2",
        "line break");
    assertThat(copyCsv("x\ry\r", 1, "format", "text")).containsExactly("[x]", "[y]");
    assertThat(copyCsv("x\r\ny\n", 1, "format", "text")).containsExactly("[x]", "[y]");
  }

  @Test
  void rowsOfNullsAreNotDroppedWithoutAWord() {
    String two = "id,word\n1,a\n,\n2,b\n";

    assertThat(csv("word\na\n\nb\n\n")).containsExactly("word", "a", "NULL", "b", "NULL");
    assertThat(csv("word\na\n\nb\n", "empty_rows", "skip")).containsExactly("word", "a", "b");
    assertFails(() -> csv(two), SqlState.BAD_COPY_FILE_FORMAT, "line 3", "empty_rows");
    assertThat(csv(two, "empty_rows", "keep"))
        .containsExactly("id|word", "1|a", "NULL|NULL", "2|b");
    assertThat(csv(two, "empty_rows", "skip")).containsExactly("id|word", "1|a", "2|b");
  }

  @Test
  void aSpreadsheetsEmptyRowsAreSkipped() {
    assertThat(csv("id,word\r\n1,a\r\n,\r\n2,b\r\n")).containsExactly("id|word", "1|a", "2|b");
    assertThat(csv("id,word,,\n1,a,,\n,,,\n")).containsExactly("id|word", "1|a");
  }

  @Test
  void linesMayEndAsPythonEndsThemOnWindows() {
    assertThat(csv("id,word\r\r\n1,\"a\r\nb\"\r\r\n2,c\r\r\n"))
        .containsExactly("id|word", "1|a\r\nb", "2|c");
    assertThat(copyCsv("a\r\r\nb\r\r\n", 1)).containsExactly("[a]", "[b]");
  }

  @Test
  @KnownBug(value = "Z6012", failure = "error for a cut file.* Expecting actual not to be null")
  void aFileThatIsCutInItsLastFieldIsRefused() {
    String whole = "id,amount\n1,1200\n2,3400\n";
    String cut = whole.substring(0, whole.length() - 3);

    assertThat(catchThrowable(() -> csv(cut))).as("the error for a cut file").isNotNull();
  }

  @Test
  void aWordIsNotTakenForTheMarkOfATarArchive() {
    assertThat(copyCsv("x".repeat(255) + "ajustar el pedido\n", 1)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {";", "\t"})
  void aCommaInALongTitleOrNoteDoesNotOutweighASmallTable(String delimiter) {
    String table = "city;open\r\nOslo;12\r\nBern;7\r\n".replace(";", delimiter);
    String note = "These numbers are provisional, and may change until the month is closed\r\n";
    String[] rows = {"city|open", "Oslo|12", "Bern|7"};

    assertThat(csv(note + "\r\n" + table)).containsExactly(rows);
    assertThat(csv(table + "\r\n" + note, "footer", "skip")).containsExactly(rows);
    assertFails(() -> csv(table + "\r\n" + note), SqlState.BAD_COPY_FILE_FORMAT, "footer");
  }

  @Test
  void ofTwoDelimitersThatPartAsManyLinesTheOneWhoseLinesAdjoinIsTaken() {
    assertThat(csv("Sales, May\n\nname;amount\nAna;12,50\nBo;3,10\n"))
        .containsExactly("name|amount", "Ana|12.50", "Bo|3.10");
    assertThat(csv("Open tickets; all teams and regions\n\nid,body\n1,a;b\n"))
        .containsExactly("id|body", "1|a;b");
  }

  @ParameterizedTest
  @ValueSource(strings = {";", "\t", "|"})
  void aColumnOfTextIsReadWholeIfOnlyItsLongTextsHaveADelimiter(String delimiter) {
    String review = "It came late" + delimiter + " the box was open and the cable was missing";
    String rows = "ok\n\nfine\ngood\n" + review + "\n";

    assertThat(csv("Body\n" + rows)).containsExactly("body", "ok", "NULL", "fine", "good", review);
    assertThat(csv("Body\n" + rows.repeat(200))).hasSize(1_001).endsWith(review);
  }

  @Test
  void aRowOfNullsThatIsSpelledOutIsData() {
    assertThat(csv("id,word\r\n1,a\r\nNULL,NULL\r\n,\r\n2,b\r\n", "null", "NULL"))
        .containsExactly("id|word", "1|a", "NULL|NULL", "2|b");
  }

  @Test
  void oneLongLineDoesNotChooseTheDelimiterOfAColumnOfText() {
    String review = "It came late; the box was open and the cable was missing";

    assertThat(csv("body\nok\nfine\n" + review)).containsExactly("body", "ok", "fine", review);
  }

  @ParameterizedTest
  @ValueSource(strings = {";", "|", "\t"})
  void theTextsOfOneColumnKeepADelimiterAtTheirEnds(String end) {
    assertThat(csv("body\nSELECT 1@\n@\nCOMMIT@@\nb@\nhello\nc@\n".replace("@", end)))
        .containsExactly(
            "body", "SELECT 1" + end, end, "COMMIT" + end + end, "b" + end, "hello", "c" + end);
    assertThat(csv("body@\na@\nb@\n".replace("@", end))).containsExactly("body", "a", "b");
  }

  @Test
  void missingValuesThatPythonWroteAreNotDropped() {
    assertThat(csv("\uFEFFn\n1\n\"\"\n3\n")).containsExactly("n", "1", "NULL", "3");
    assertThat(csv("n\r\n1\r\n\"\"\r\n\r\n3\r\n")).containsExactly("n", "1", "NULL", "3");
    assertFails(() -> csv("\uFEFFa,b\n1,2\n,\n3,4\n"), SqlState.BAD_COPY_FILE_FORMAT, "empty_rows");
  }
}
