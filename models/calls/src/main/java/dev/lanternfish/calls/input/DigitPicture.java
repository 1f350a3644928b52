package dev.lanternfish.calls.input;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws digits in black on white, with a round pen. It needs no font, which a server may lack. */
final class DigitPicture {
  static final int HEIGHT = 128;

  // A digit's strokes lie in a box of 10 by 16 units, whose origin is at the top left.
  private static final int UNIT_PIXELS = 4;
  private static final int ADVANCE_PIXELS = 56;
  private static final int MARGIN_PIXELS = 32;
  private static final double PEN_RADIUS_PIXELS = 3.5;
  private static final int STEPS_OF_AN_ARC = 32;
  private static final int WHITE = 0xFF;

  private record Point(double x, double y) {}

  /** For each digit, the one path that the pen takes. */
  private static final List<List<Point>> PATHS =
      List.of(
          arc(5, 8, 4.5, 8, 0, 360),
          line(1.5, 3, 5.5, 0, 5.5, 16, 1.5, 16, 9.5, 16),
          join(arc(5, 4.3, 4.3, 4.3, 165, -35), line(0.5, 16, 9.7, 16)),
          join(arc(4.8, 3.8, 4, 3.8, 155, -100), arc(4.8, 11.8, 4.6, 4.2, 100, -155)),
          line(7.5, 16, 7.5, 0, 0, 11.5, 10, 11.5),
          join(line(9.3, 0, 1.2, 0, 1.2, 6.4), arc(4.4, 11.2, 5.4, 4.8, 95, -130)),
          join(arc(6.5, 11, 6, 11, 68, 180), arc(5, 11, 4.5, 5, 180, 540)),
          line(0, 2.5, 0, 0, 10, 0, 4, 16),
          join(arc(5, 3.7, 3.8, 3.7, -90, 270), arc(5, 11.7, 4.5, 4.3, 90, 450)),
          join(arc(3.5, 5, 6, 11, -112, 0), arc(5, 5, 4.5, 5, 0, 360)));

  final int width;

  /** In 8-bit grey, as PNG has them: each row starts with a zero, which names no filter. */
  final byte[] rows;

  DigitPicture(String digits) {
    width = 2 * MARGIN_PIXELS + digits.length() * ADVANCE_PIXELS;
    rows = new byte[HEIGHT * (1 + width)];
    for (int y = 0; y < HEIGHT; y++) {
      Arrays.fill(rows, indexOf(0, y), indexOf(width, y), (byte) WHITE);
    }
    for (int i = 0; i < digits.length(); i++) {
      int left = MARGIN_PIXELS + i * ADVANCE_PIXELS + 2 * UNIT_PIXELS;
      List<Point> path =
          PATHS.get(digits.charAt(i) - '0').stream()
              .map(at -> new Point(left + at.x * UNIT_PIXELS, MARGIN_PIXELS + at.y * UNIT_PIXELS))
              .toList();
      for (int step = 1; step < path.size(); step++) {
        draw(path.get(step - 1), path.get(step));
      }
    }
  }

  private void draw(Point from, Point to) {
    double reach = PEN_RADIUS_PIXELS + 1;
    for (int y = (int) (Math.min(from.y, to.y) - reach); y < Math.max(from.y, to.y) + reach; y++) {
      for (int x = (int) (Math.min(from.x, to.x) - reach);
          x < Math.max(from.x, to.x) + reach;
          x++) {
        // A pixel on the stroke's edge is grey, which keeps curves smooth.
        double light = Math.clamp(distance(x, y, from, to) - PEN_RADIUS_PIXELS + 0.5, 0, 1);
        int at = indexOf(x, y);
        rows[at] = (byte) Math.min(Byte.toUnsignedInt(rows[at]), (int) (light * WHITE));
      }
    }
  }

  private int indexOf(int x, int y) {
    return y * (1 + width) + 1 + x;
  }

  private static double distance(int x, int y, Point from, Point to) {
    double dx = to.x - from.x;
    double dy = to.y - from.y;
    double squared = dx * dx + dy * dy;
    double along =
        squared == 0 ? 0 : Math.clamp(((x - from.x) * dx + (y - from.y) * dy) / squared, 0, 1);
    return Math.hypot(x - from.x - along * dx, y - from.y - along * dy);
  }

  /** Through the points whose x and y are given in turn. */
  private static List<Point> line(double... coordinates) {
    return IntStream.range(0, coordinates.length / 2)
        .mapToObj(i -> new Point(coordinates[2 * i], coordinates[2 * i + 1]))
        .toList();
  }

  /** A part of an ellipse. The angles are in degrees, anticlockwise from the right. */
  private static List<Point> arc(
      double x, double y, double radiusX, double radiusY, double from, double to) {
    return IntStream.rangeClosed(0, STEPS_OF_AN_ARC)
        .mapToDouble(step -> Math.toRadians(from + (to - from) * step / STEPS_OF_AN_ARC))
        .mapToObj(angle -> new Point(x + radiusX * Math.cos(angle), y - radiusY * Math.sin(angle)))
        .toList();
  }

  private static List<Point> join(List<Point> first, List<Point> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
