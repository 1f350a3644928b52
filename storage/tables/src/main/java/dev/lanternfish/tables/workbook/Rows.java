package dev.lanternfish.tables.workbook;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;

/** The rows of one sheet. */
final class Rows implements AutoCloseable {
  private static final int MAX_ROWS = 1 << 24;
  private static final int MAX_COLUMNS = 16_384;
  private static final int LETTERS = 26;

  /**
   * A cell as it is stored.
   *
   * @param value empty if it has none
   */
  record Cell(String type, int style, String value) {
    static final Cell EMPTY = new Cell("n", 0, "");

    /** A formula with no result, as libraries that write workbooks leave it. */
    static final Cell UNCALCULATED = new Cell("formula", 0, "");

    boolean isNumber() {
      return type.equals("n");
    }
  }

  /**
   * @param number from 1
   */
  record Row(int number, List<Cell> cells) {
    /** Whether it has nothing but, at most, a text in its first cell. */
    boolean isNote() {
      return cells.stream().skip(1).allMatch(cell -> cell.value.isEmpty())
          && cells.stream().allMatch(cell -> cell.value.isEmpty() || !cell.isNumber());
    }
  }

  private final Xml xml;
  private final boolean needsCalculating;
  private int number;

  Rows(Workbook workbook, Workbook.Sheet sheet) throws IOException, XMLStreamException {
    xml = workbook.open(sheet.part());
    needsCalculating = workbook.needsCalculating();
  }

  @Nullable Row next() throws XMLStreamException {
    while (xml.next()) {
      if (xml.is("row")) {
        number =
            Objects.checkIndex(
                Integer.parseInt(xml.attribute("r", String.valueOf(number + 1))), MAX_ROWS);
        return new Row(number, cells());
      }
    }
    return null;
  }

  private List<Cell> cells() throws XMLStreamException {
    List<Cell> cells = new ArrayList<>();
    long characters = 0;
    for (int column = -1; xml.nextIn("row"); ) {
      if (xml.is("c")) {
        String reference = xml.attribute("r", "");
        column =
            Objects.checkIndex(reference.isEmpty() ? column + 1 : column(reference), MAX_COLUMNS);
        while (cells.size() <= column) {
          cells.add(Cell.EMPTY);
        }
        Cell cell = cell();
        cells.set(column, cell);
        characters += cell.value.length() + cell.type.length();
        Xml.requireShort(characters);
      }
    }
    return cells;
  }

  private static int column(String reference) {
    return reference
            .chars()
            .takeWhile(Character::isLetter)
            .reduce(0, (before, letter) -> before * LETTERS + letter - 'A' + 1)
        - 1;
  }

  private Cell cell() throws XMLStreamException {
    String type = xml.attribute("t", "n");
    int style = Integer.parseInt(xml.attribute("s", "0"));
    String value = null;
    boolean formula = false;
    while (xml.nextIn("c")) {
      if (xml.is("v")) {
        value = xml.unescape(xml.text());
      } else if (xml.is("is")) {
        value = xml.richText();
      } else {
        formula |= xml.is("f");
      }
    }
    // Only a formula that gives text can have an empty result.
    if (formula && (value == null || (value.isEmpty() && !type.equals("str")))) {
      return Cell.UNCALCULATED;
    }
    // XlsxWriter stores 0 for each result that it was not given.
    if (formula && needsCalculating && type.equals("n") && "0".equals(value)) {
      return Cell.UNCALCULATED;
    }
    return new Cell(type, style, value == null ? "" : value);
  }

  /** A column's name in a spreadsheet, where column 0 is A. */
  static String letters(int column) {
    return (column < LETTERS ? "" : letters(column / LETTERS - 1))
        + (char) ('A' + column % LETTERS);
  }

  @Override
  public void close() throws IOException {
    xml.close();
  }
}
