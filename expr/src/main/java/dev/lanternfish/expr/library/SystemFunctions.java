package dev.lanternfish.expr.library;

import com.google.common.math.LongMath;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.function.Library;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Functions about the statement itself. */
final class SystemFunctions {
  private SystemFunctions() {}

  static void declare(Library library) {
    library.add("gen_random_uuid() uuid", _ -> UUID.randomUUID().toString()).volatileResult();
    library.add("pg_typeof(any) text", row -> row.type(0).unbounded().toString()).seesNulls();
    library.add("pg_size_pretty(bigint) text", row -> prettySize(row.whole(0)));
    // Volatile, so that it is never folded. Its call may declare any type, since it returns
    // nothing.
    library
        .add(
            "raise_error(text, text) text",
            row -> {
              SqlState state =
                  Arrays.stream(SqlState.values())
                      .filter(known -> known.code().equals(row.text(0)))
                      .findFirst()
                      .orElse(SqlState.DATA_EXCEPTION);
              throw new SqlException(state, row.text(1));
            })
        .volatileResult();
  }

  /** Moves to the next unit where the figure would reach 10,240, as PostgreSQL does. */
  private static String prettySize(long bytes) {
    List<String> units = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
    for (int unit = 0; ; unit++) {
      long figure = LongMath.divide(bytes, 1L << 10 * unit, RoundingMode.HALF_UP);
      if ((-10_240 < figure && figure < 10_240) || unit == units.size() - 1) {
        return figure + " " + units.get(unit);
      }
    }
  }
}
