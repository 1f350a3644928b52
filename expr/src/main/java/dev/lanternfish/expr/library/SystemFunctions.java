package dev.lanternfish.expr.library;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.Volatility;
import dev.lanternfish.expr.function.Library;
import java.util.Arrays;
import java.util.UUID;

/** Functions about the statement itself. */
final class SystemFunctions {
  private SystemFunctions() {}

  static void declare(Library library) {
    library
        .add("gen_random_uuid() uuid", _ -> UUID.randomUUID().toString())
        .neverFails()
        .with(Volatility.VOLATILE);
    library
        .add("pg_typeof(any) text", row -> row.type(0).unbounded().toString())
        .seesNulls()
        .neverFails();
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
        .with(Volatility.VOLATILE);
  }
}
