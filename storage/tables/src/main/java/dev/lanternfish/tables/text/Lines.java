package dev.lanternfish.tables.text;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The records of a file, in order. */
public interface Lines {
  /** Null at the end, and ever after. */
  @Nullable Line next();

  /**
   * Reports end with notes in the first cell. The option {@code footer} leaves them out. It is off,
   * since such lines can be data. Give it for a report that has them. Its gain was not measured,
   * and it has no journal entry.
   */
  default Lines withoutFooter(TextOptions options) {
    boolean skips = options.skips("footer");
    return () -> {
      Line line = next();
      if (line == null || line.fields().size() > 1) {
        return line;
      }
      Line after = line;
      while (after != null && after.isTitle()) {
        after = next();
      }
      if (after != null) {
        // It is too short, and its reader says so.
        return line;
      }
      if (skips) {
        return null;
      }
      throw MalformedFile.at(
          line.number(),
          "missing data: from here on only the first field is filled; if that is a report's footer, give the option footer as 'skip'");
    };
  }

  default Lines without(Predicate<Line> dropped) {
    return () -> {
      Line line = next();
      while (line != null && dropped.test(line)) {
        line = next();
      }
      return line;
    };
  }
}
