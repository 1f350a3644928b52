package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonExportsTest extends FileReading {
  private static final String ROWS =
      ("{\"id\": 1, \"body\": \"" + "x".repeat(1_000) + "\"},\n").repeat(36_000)
          + "{\"id\": 2, \"late\": 1.5}";

  @Test
  void anObjectAroundALargeArrayGivesTheArraysRows() {
    ScanSource source =
        open(
            "json",
            file(
                "{\"count\": 1, \"data\": {\"Tickets\": ["
                    + ROWS
                    + "]}, \"tags\": [1], \"next\": null}"));
    assertThat(source.columns()).extracting(Column::name).containsExactly("id", "body", "late");
    assertThat(warehouse.read(source).size()).isEqualTo(36_001);
  }

  @Test
  void oneOfSeveralArraysMustBeNamed() {
    Path file = file("{\"tickets\": [" + ROWS + "], \"users\": [{\"name\": \"ana\"}]}");
    assertFails(() -> read("json", file), SqlState.PROGRAM_LIMIT_EXCEEDED, "records");
    assertThat(read("json", file, "records", "users")).containsExactly("name", "ana");
    assertFails(
        () -> read("json", file, "records", "groups"), SqlState.BAD_COPY_FILE_FORMAT, "records");
  }

  @Test
  void aSmallObjectIsARowUnlessItsArrayIsNamed() {
    Path pages =
        file(
            "{\"a\": {\"b\": [{\"id\": 1}]}} {\"a\": {\"b\": []}} {\"a\": {\"b\": [{\"id\": 2}]}}");
    assertThat(read("json", pages)).hasSize(4).startsWith("a");
    assertThat(read("json", pages, "records", "/a/b")).containsExactly("id", "1", "2");
  }

  @Test
  void aKeyThatFirstAppearsLateIsAColumn() {
    Path file = file("{\"id\": 1}\n".repeat(11_500) + "{\"id\": 2, \"day\": \"2 Jan 2026\"}");
    assertThat(read("json", file)).startsWith("id|day", "1|NULL").endsWith("2|2026-01-02");
  }

  @Test
  void aKeyThatTheSkimMissedFailsOnlyAScanOfAllColumns() {
    var found = (ScanSource.Files) open("json", file("{\"a\": 1, \"b\": 2, \"late\": [3]}"));
    ScanSource missed = found.withColumns(found.columns().subList(0, 2));
    assertThat(warehouse.read(new Scan(missed, List.of(1), null))).containsExactly(List.of(2L));
    assertFails(() -> warehouse.read(missed), SqlState.BAD_COPY_FILE_FORMAT, "late", "sample_rows");
  }

  @Test
  void aColumnOfAnyOneOfManyFilesIsFound() throws IOException {
    for (int page = 100; page < 200; page++) {
      Files.writeString(directory.resolve(page + ".csv"), page == 198 ? "id,late\n1,2" : "id\n1");
    }
    assertThat(read("csv", directory, "sample_rows", "1")).hasSize(101).contains("1|2");
  }
}
