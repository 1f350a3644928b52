package dev.lanternfish.expr.library;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.TimeWords;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import java.math.RoundingMode;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Functions about the statement itself, and those that only the binder calls. */
final class SystemFunctions {
  private static final int DIGEST_BYTES = 16;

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
    library.add("text_hash(text) bigint", row -> XxHash64.hash(row.utf8(0)));
    library.add("row_digest(any?...) bytea", SystemFunctions::digest).seesNulls();
    library.add("text_digests(bigint, text?...) bytea", SystemFunctions::textDigests).seesNulls();
    library.add(
        "text_digest_at(bytea, bigint) bytea",
        row -> Slices.wrappedBuffer(row.bytes(0), row.integer(1) * DIGEST_BYTES, DIGEST_BYTES));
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

  /** Equal only for values that are shown alike, which 1.0 and 1.00 are not. */
  private static Slice digest(Row row) {
    Hasher hash = Hashing.sha256().newHasher();
    for (int i = 0; i < row.count(); i++) {
      if (row.nullable(i) == null) {
        hash.putInt(-1);
      } else if (row.type(i).equals(SqlType.arrayOf(SqlType.REAL))) {
        // An embedding is far too slow to print.
        List<?> numbers = (List<?>) row.value(i);
        ByteBuffer bits = ByteBuffer.allocate(numbers.size() * Float.BYTES);
        numbers.forEach(
            number ->
                bits.putInt(
                    number instanceof Double real ? Float.floatToIntBits(real.floatValue()) : -1));
        hash.putInt(numbers.size()).putBytes(bits.array());
      } else {
        byte[] text =
            TextFormat.format(row.type(i), row.value(i), ZoneOffset.UTC)
                .getBytes(StandardCharsets.UTF_8);
        hash.putInt(text.length).putBytes(text);
      }
    }
    return Slices.wrappedBuffer(hash.hash().asBytes());
  }

  /** Half a SHA-256 for each text. The salt keeps a reader of them from confirming a guess. */
  private static Slice textDigests(Row row) {
    byte[] digests = new byte[(row.count() - 1) * DIGEST_BYTES];
    for (int i = 1; i < row.count(); i++) {
      if (row.nullable(i) != null) {
        Hashing.sha256()
            .newHasher()
            .putLong(row.whole(0))
            .putBytes(row.utf8(i).toByteBuffer())
            .hash()
            .writeBytesTo(digests, (i - 1) * DIGEST_BYTES, DIGEST_BYTES);
      }
    }
    return Slices.wrappedBuffer(digests);
  }

  private static Vector draws(Kernel.Batch batch) {
    long[] streams = batch.argument(0).longs();
    long[] positions = batch.argument(1).longs();
    long[] draws = new long[batch.size()];
    for (int row = 0; row < draws.length; row++) {
      draws[row] =
          Double.doubleToRawLongBits(
              new SplittableRandom(streams[row] + positions[row]).nextDouble());
    }
    return batch.result(draws);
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
