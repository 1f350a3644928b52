package dev.lanternfish.expr.library;

import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.TimeWords;
import dev.lanternfish.expr.vector.Vector;
import java.math.RoundingMode;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Functions about the statement itself, and those that only the binder calls. */
final class SystemFunctions {
  private SystemFunctions() {}

  static void declare(Library library) {
    // The number keeps two equal expressions from being taken for one.
    library.add("numbered_draw(T, int4) T", row -> row.value(0));
    // In a load, these mark what the binder took from the session, and guard a cast to a time.
    library.add("session_value(T) T", row -> row.value(0));
    library.add("without_time_word(T) T", row -> withoutTimeWord(row.value(0)));
    // A repeatable sample draws by a row's identity. A file keeps its own name when its store
    // moves.
    library.add(
        "sample_stream(text, float8) bigint",
        row ->
            Hashing.murmur3_128()
                .newHasher()
                .putUnencodedChars(row.text(0).substring(row.text(0).lastIndexOf('/') + 1))
                .putDouble(row.real(1))
                .hash()
                .asLong());
    library.add(
        "sample_path(text) text", row -> URLEncoder.encode(row.text(0), StandardCharsets.UTF_8));
    library.addKernel("sample_draw(bigint, bigint) float8", SystemFunctions::draws);
    Digests.declare(library);
    library.add("gen_random_uuid() uuid", _ -> UUID.randomUUID().toString()).volatileResult();

    library.add("pg_size_pretty(bigint) text", row -> prettySize(row.whole(0)));
    library.add(
        "pg_size_pretty(numeric) text",
        row -> {
          if (row.numeric(0).scale() > 0) {
            throw SqlException.unsupported("pg_size_pretty of a number with a fraction");
          }
          return prettySize(row.numeric(0).longValueExact());
        });
    // The second argument only carries the type.
    library
        .add(
            "reads_as(text, any) bool",
            row ->
                row.nullable(0) == null
                    ? null
                    : Errors.isValidInput(
                        () ->
                            CastKernels.cast(
                                row.text(0),
                                SqlType.TEXT,
                                row.type(1),
                                false,
                                row.batch().context())))
        .seesNulls();
    // Volatile, so that it is never folded. It never returns, so its call may declare any type.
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

  private static Vector draws(Kernel.Batch batch) {
    long[] streams = batch.argument(0).longs();
    long[] positions = batch.argument(1).longs();
    long[] draws = new long[batch.size()];
    for (int row = 0; row < draws.length; row++) {
      draws[row] = Double.doubleToRawLongBits(firstDraw(streams[row] + positions[row]));
    }
    return batch.result(draws);
  }

  /** The first double of a SplitMix64 generator, without making one for each row of a table. */
  private static double firstDraw(long seed) {
    long bits = seed + 0x9E3779B97F4A7C15L;
    bits = (bits ^ bits >>> 30) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ bits >>> 27) * 0x94D049BB133111EBL;
    return ((bits ^ bits >>> 31) >>> 11) * 0x1p-53;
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

  private static Object withoutTimeWord(Object texts) {
    if (TimeWords.occurIn(texts.toString())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "under only_new, this statement can drop a row that a later run might have kept, by a test against the clock: it casts a text such as 'today' to a time. Its file would count as loaded: to accept that, give may_drop_rows => true");
    }
    return texts;
  }
}
