package dev.lanternfish.expr.library;

import com.google.common.base.Ascii;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.value.Errors;
import io.airlift.slice.Slice;
import java.util.Arrays;

/** The ways in which queries turn a text into a number, to sample rows or to split them evenly. */
final class Bucketing {
  private static final int[] MIX_TURNS = {4, 6, 8, 16, 19, 4};
  private static final int[] FINAL_TURNS = {14, 11, 25, 16, 4, 14, 24};
  private static final int BLOCK = 3 * Integer.BYTES;

  private Bucketing() {}

  static void declare(Library library) {
    library.addKernel("hashtext(text) int4", Loops.measure(Bucketing::hash));
    // The binder calls these for text::bit(n)::integer and text::bit(n)::bigint.
    library.add(
        "bits_as_int4(text, int4) int4",
        row -> (long) (int) bits(row, SqlType.INTEGER, Integer.SIZE));
    library.add("bits_as_int8(text, int4) int8", row -> bits(row, SqlType.BIGINT, Long.SIZE));
  }

  /**
   * The first bits of a bit string, which is binary, or hexadecimal after an x. Zeros follow it.
   */
  private static long bits(Row row, SqlType type, int size) {
    String text = row.text(0);
    int count = row.integer(1);
    int width = text.regionMatches(true, 0, "x", 0, 1) ? 4 : 1;
    String digits = width == 4 || text.regionMatches(true, 0, "b", 0, 1) ? text.substring(1) : text;
    if (!digits.chars().allMatch(c -> c <= Ascii.MAX && Character.digit(c, 1 << width) >= 0)) {
      throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid digit in a bit string");
    }
    if (count > size) {
      throw Errors.outOfRange(type);
    }
    long value = 0;
    for (int bit = 0; bit < count; bit++) {
      int digit =
          bit / width < digits.length() ? Character.digit(digits.charAt(bit / width), 16) : 0;
      value = (value << 1) | ((digit >> (width - 1 - bit % width)) & 1);
    }
    return value;
  }

  /** Bob Jenkins' lookup3, with PostgreSQL's seed and its placing of the last bytes. */
  private static long hash(Slice text) {
    int[] state = new int[3];
    Arrays.fill(state, 0x9e3779b9 + text.length() + 3_923_095);
    int whole = text.length() - text.length() % BLOCK;
    for (int i = 0; i < text.length(); i++) {
      int place = i % BLOCK;
      boolean lastWord = i >= whole && place >= 2 * Integer.BYTES;
      state[place / Integer.BYTES] +=
          text.getUnsignedByte(i) << (Byte.SIZE * (place % Integer.BYTES + (lastWord ? 1 : 0)));
      if (place == BLOCK - 1) {
        mix(state);
      }
    }
    for (int step = 0; step < FINAL_TURNS.length; step++) {
      int other = state[(step + 1) % 3];
      int target = (step + 2) % 3;
      state[target] = (state[target] ^ other) - Integer.rotateLeft(other, FINAL_TURNS[step]);
    }
    return state[2];
  }

  private static void mix(int[] state) {
    for (int step = 0; step < MIX_TURNS.length; step++) {
      int other = (step + 2) % 3;
      state[step % 3] =
          (state[step % 3] - state[other]) ^ Integer.rotateLeft(state[other], MIX_TURNS[step]);
      state[other] += state[(step + 1) % 3];
    }
  }
}
