package dev.lanternfish.expr.library;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.function.Library;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * How alike two texts are: the cosine of their embeddings, plus that of their runs of three and
 * four letters. Each text becomes a sketch once, and a pair then takes one product of bytes, which
 * every machine computes alike.
 *
 * <pre>
 * the text's hash | two scales | the runs, hashed to a byte for each slot | the embedding, in bytes
 * </pre>
 */
public final class Likeness {
  /** Takes a text and its embedding, either of which may be NULL. */
  public static final String SKETCH = "likeness_sketch";

  /** Takes two sketches. A hash of the two texts breaks ties. */
  public static final String BETWEEN = "likeness_between";

  /** The rest of a longer text is not read. */
  public static final int MOST_CHARACTERS = 2000;

  private static final int SLOTS = 1024;
  private static final int RUNS_SCALE = Long.BYTES;
  private static final int EMBEDDING_SCALE = RUNS_SCALE + Float.BYTES;
  private static final int RUNS = EMBEDDING_SCALE + Float.BYTES;
  private static final int EMBEDDING = RUNS + SLOTS;
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  private static final double TIE_BREAK = 1e-9;
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}\\p{N}]+");

  private Likeness() {}

  static void declare(Library library) {
    library
        .add(
            SKETCH + "(text, float4[]) bytea",
            row ->
                sketch(
                    row.nullable(0) == null ? "" : row.text(0),
                    row.nullable(1) == null ? List.of() : row.array(1)))
        .seesNulls();
    library.add(BETWEEN + "(bytea, bytea) float8", row -> between(row.utf8(0), row.utf8(1)));
  }

  static Slice sketch(String text, List<?> embedding) {
    Slice sketch = Slices.allocate(EMBEDDING + embedding.size());
    sketch.setLong(0, XxHash64.hash(Slices.utf8Slice(text)));
    sketch.setFloat(RUNS_SCALE, quantize(runs(text), sketch, RUNS));
    double[] numbers =
        embedding.stream()
            .mapToDouble(each -> each instanceof Double number ? number : 0)
            .toArray();
    sketch.setFloat(EMBEDDING_SCALE, quantize(numbers, sketch, EMBEDDING));
    return sketch;
  }

  /** Each distinct run adds 1 or -1 to its slot, so that collisions cancel on average. */
  private static double[] runs(String text) {
    double[] slots = new double[SLOTS];
    Set<Long> seen = new HashSet<>();
    String start = text.substring(0, Math.min(text.length(), MOST_CHARACTERS));
    for (Matcher words = WORD.matcher(start.toLowerCase(Locale.ROOT)); words.find(); ) {
      String word = " " + words.group() + " ";
      long lastFour = 0;
      for (int i = 0; i < word.length(); i++) {
        lastFour = lastFour << Character.SIZE | word.charAt(i);
        for (int length = 3; length <= Math.min(4, i + 1); length++) {
          long hash = XxHash64.hash(lastFour << (4 - length) * Character.SIZE);
          if (seen.add(hash)) {
            slots[Math.floorMod(hash, SLOTS)] += Long.signum(hash);
          }
        }
      }
    }
    return slots;
  }

  /** Writes a byte for each number, and returns the factor that gives them a length of 1. */
  private static float quantize(double[] numbers, Slice sketch, int offset) {
    double largest = Arrays.stream(numbers).map(Math::abs).max().orElse(0);
    long squares = 0;
    for (int i = 0; i < numbers.length; i++) {
      long level = Math.round(numbers[i] / largest * Byte.MAX_VALUE);
      sketch.setByte(offset + i, (int) level);
      squares += level * level;
    }
    return squares == 0 ? 0 : (float) (1 / Math.sqrt((double) squares));
  }

  static double between(Slice a, Slice b) {
    if (Math.min(a.length(), b.length()) < EMBEDDING) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, BETWEEN + " takes results of " + SKETCH);
    }
    return cosine(a, b, RUNS_SCALE, RUNS, SLOTS)
        + cosine(a, b, EMBEDDING_SCALE, EMBEDDING, Math.min(a.length(), b.length()) - EMBEDDING)
        + TIE_BREAK * new SplittableRandom(a.getLong(0) + b.getLong(0)).nextDouble();
  }

  private static double cosine(Slice a, Slice b, int scale, int offset, int count) {
    byte[] first = a.byteArray();
    byte[] second = b.byteArray();
    int firstStart = a.byteArrayOffset() + offset;
    int secondStart = b.byteArrayOffset() + offset;
    IntVector sums = IntVector.zero(IntVector.SPECIES_PREFERRED);
    int i = 0;
    for (; i < BYTES.loopBound(count); i += BYTES.length()) {
      // Shifts take each lane apart into its halves. Two products of bytes fit in a short.
      ShortVector x = ByteVector.fromArray(BYTES, first, firstStart + i).reinterpretAsShorts();
      ShortVector y = ByteVector.fromArray(BYTES, second, secondStart + i).reinterpretAsShorts();
      ShortVector low =
          x.lanewise(LSHL, 8).lanewise(ASHR, 8).mul(y.lanewise(LSHL, 8).lanewise(ASHR, 8));
      IntVector products =
          x.lanewise(ASHR, 8).mul(y.lanewise(ASHR, 8)).add(low).reinterpretAsInts();
      sums =
          sums.add(products.lanewise(ASHR, 16)).add(products.lanewise(LSHL, 16).lanewise(ASHR, 16));
    }
    int sum = sums.reduceLanes(ADD);
    for (; i < count; i++) {
      sum += first[firstStart + i] * second[secondStart + i];
    }
    return (double) a.getFloat(scale) * b.getFloat(scale) * sum;
  }
}
