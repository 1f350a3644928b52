package dev.lanternfish.tables.text;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The records of a file, in order. */
public interface Lines {
  /** Null at the end, and ever after. */
  @Nullable Line next();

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
