package dev.lanternfish.fakemodel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lanternfish.core.attachment.MediaType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.InflaterInputStream;

/**
 * Reads one line of dark digits from the pixels of a picture: each blot counts as the digit of a
 * coarse font that it looks most like. It opens only 8-bit grey pictures without filters, as a PNG
 * or inside a PDF.
 */
final class DigitReader {
  private static final int MOST_BYTES = 1 << 20;
  private static final int PNG_WIDTH_AT = 16;
  private static final Pattern PDF_IMAGE =
      Pattern.compile("(?s)/Subtype/Image.*?/Width (\\d{1,4}).*?stream\n");

  private static final int COLUMNS = 5;
  private static final List<String> FONT =
      """
      .###. .##.. .###. .###. ...#. ##### ..##. ##### .###. .###.
      #...# #.#.. #...# #...# ..##. #.... .#... #...# #...# #...#
      #...# ..#.. ....# ...#. .#.#. ####. ####. ...#. #...# #...#
      #...# ..#.. ...#. ..##. .#.#. ....# #...# ...#. .###. #...#
      #...# ..#.. ..#.. ....# ##### ....# #...# ..#.. #...# .####
      #...# ..#.. .#... #...# ...#. ....# #...# ..#.. #...# ...#.
      .###. ##### ##### .###. ...#. ####. .###. ..#.. .###. .##..
      """
          .lines()
          .toList();

  private final int width;
  private final int height;

  /** Each starts with the number of its filter. */
  private final byte[] rows;

  private DigitReader(int width, byte[] rows) {
    this.width = width;
    this.rows = rows;
    height = rows.length / (1 + width);
  }

  /** Empty if it cannot open the file, or sees nothing in it. */
  static Optional<String> read(Media media) {
    byte[] file = media.content();
    String text = new String(file, ISO_8859_1);
    Matcher image = PDF_IMAGE.matcher(text);
    if (media.type() == MediaType.PDF && image.find()) {
      return read(file, image.end(), Integer.parseInt(image.group(1)));
    }
    int pixels = text.indexOf("IDAT");
    return media.type() == MediaType.PNG && pixels > PNG_WIDTH_AT
        ? read(file, pixels + "IDAT".length(), ByteBuffer.wrap(file).getInt(PNG_WIDTH_AT))
        : Optional.empty();
  }

  private static Optional<String> read(byte[] file, int start, int width) {
    try (var rows =
        new InflaterInputStream(new ByteArrayInputStream(file, start, file.length - start))) {
      return Optional.of(
              new DigitReader(Math.clamp(width, 0, MOST_BYTES), rows.readNBytes(MOST_BYTES))
                  .digits())
          .filter(digits -> !digits.isEmpty());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private String digits() {
    StringBuilder digits = new StringBuilder();
    int left = 0;
    for (int x = 0; x <= width; x++) {
      if (x == width || ink(x, x + 1, 0, height) == 0) {
        if (x > left) {
          digits.append(digitBetween(left, x));
        }
        left = x + 1;
      }
    }
    return digits.toString();
  }

  private int digitBetween(int left, int right) {
    var inked =
        IntStream.range(0, height).filter(y -> ink(left, right, y, y + 1) > 0).summaryStatistics();
    int top = inked.getMin();
    int tall = inked.getMax() + 1 - top;
    double[] cells = new double[FONT.size() * COLUMNS];
    for (int cell = 0; cell < cells.length; cell++) {
      int column = cell % COLUMNS;
      int line = cell / COLUMNS;
      cells[cell] =
          ink(
              left + (right - left) * column / COLUMNS,
              left + (right - left) * (column + 1) / COLUMNS,
              top + tall * line / FONT.size(),
              top + tall * (line + 1) / FONT.size());
    }
    return IntStream.range(0, 10)
        .boxed()
        .min(Comparator.comparingDouble(digit -> difference(cells, digit)))
        .orElseThrow();
  }

  private static double difference(double[] cells, int digit) {
    double sum = 0;
    for (int cell = 0; cell < cells.length; cell++) {
      char dot = FONT.get(cell / COLUMNS).charAt(digit * (COLUMNS + 1) + cell % COLUMNS);
      sum += Math.abs(cells[cell] - (dot == '#' ? 1 : 0));
    }
    return sum;
  }

  /** The share of a rectangle's pixels that are dark. */
  private double ink(int left, int right, int top, int bottom) {
    int dark = 0;
    for (int y = top; y < bottom; y++) {
      for (int x = left; x < right; x++) {
        dark += Byte.toUnsignedInt(rows[y * (1 + width) + 1 + x]) < 0x80 ? 1 : 0;
      }
    }
    return (double) dark / Math.max(1, (right - left) * (bottom - top));
  }
}
