package dev.lanternfish.expr.nearest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.library.Distance;
import io.trino.spi.block.Block;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The recall of the lists and codes, on vectors of very different shapes. */
class CandidatesTest {
  private static final SqlType TYPE = SqlType.arrayOf(SqlType.DOUBLE);
  private static final int ROWS = 6000;
  private static final int SEARCHES = 100;
  private static final int WANTED = 10;
  private static final IntPredicate ALL = Range.atLeast(0)::contains;

  private static double[] vector(Random random, int dimensions, int topic, double noise) {
    Random centre = new Random(new SplittableRandom(topic).nextLong());
    double length = 1 + random.nextDouble();
    return IntStream.range(0, dimensions)
        .mapToDouble(_ -> length * (centre.nextGaussian() + noise * random.nextGaussian()))
        .toArray();
  }

  private static Block block(int rows, Supplier<double[]> vector) {
    return Values.block(
        TYPE,
        Stream.generate(vector)
            .limit(rows)
            .map(each -> Arrays.stream(each).boxed().toList())
            .toList());
  }

  /**
   * A first sought topic beyond the table's makes the queries unlike any of its rows. The last
   * rows, which the codebook never saw, may have such topics too.
   */
  @ParameterizedTest
  @CsvSource({
    "3, 1, 100, 0, 0",
    "100, 1, 100, 0, 0",
    "64, 1, 0.1, 0, 0",
    "130, 40, 0.7, 0, 0",
    "130, 40, 0.7, 40, 0",
    "64, 50, 0.5, 50, 2000",
    "48, 2000, 0.3, 0, 0"
  })
  void itFindsTheShareAskedFor(
      int dimensions, int topics, double noise, int firstSought, int newRows) {
    Random random = new Random(dimensions);
    AtomicInteger left = new AtomicInteger(ROWS);
    Block table =
        block(
            ROWS,
            () ->
                vector(
                    random,
                    dimensions,
                    (left.decrementAndGet() < newRows ? firstSought : 0) + random.nextInt(topics),
                    noise));
    UnitVectors rows = UnitVectors.of(TYPE, table);
    UnitVectors sought =
        UnitVectors.of(
            TYPE,
            block(
                SEARCHES,
                () -> vector(random, dimensions, firstSought + random.nextInt(topics), noise)));
    Codebook learned =
        Codebook.learn(Codebook.directions(TYPE, table.getRegion(0, Codebook.sampleSize(ROWS))));
    Codebook codebook = Codebook.read(ByteBuffer.wrap(learned.toBytes()));
    Codes codes =
        Codes.read(
            codebook,
            ByteBuffer.wrap(
                Codes.of(learned, List.of(new Codes.Part(learned, rows, 0, ROWS))).toBytes()));
    for (Distance measure : List.of(Distance.COSINE, Distance.EUCLIDEAN, Distance.INNER_PRODUCT)) {
      double[][] scores = new double[SEARCHES][ROWS];
      for (int query = 0; query < SEARCHES; query++) {
        for (int row = 0; row < ROWS; row++) {
          scores[query][row] =
              (measure.isSimilarity() ? 1 : -1)
                  * measure.of(
                      sought.cosine(query, rows, row), sought.length(query), rows.length(row));
        }
      }
      for (double recall : List.of(0.7, 0.95, 0.99)) {
        // The second filter keeps one corner of the space, which is far from most queries.
        for (IntPredicate filter :
            List.<IntPredicate>of(ALL, row -> rows.cosine(0, rows, row) > 0.15)) {
          Iterator<Optional<Probe>> probes =
              new Probe.Factory(codebook, measure, recall).probes(sought, SEARCHES);
          double found =
              Arrays.stream(scores)
                  .mapToDouble(
                      exact ->
                          recall(
                              new Candidates(
                                  probes.next().orElseThrow(), codes, !filter.equals(ALL)),
                              exact,
                              filter))
                  .average()
                  .orElseThrow();
          assertThat(found).as("%s", measure).isGreaterThanOrEqualTo(recall);
        }
      }
    }
  }

  private static double recall(Candidates candidates, double[] scores, IntPredicate filter) {
    PriorityQueue<Double> best =
        new PriorityQueue<>(Collections.nCopies(WANTED, Double.NEGATIVE_INFINITY));
    int[] taken = new int[1];
    while (candidates.take(taken, 1, best.element(), filter) > 0) {
      best.add(scores[taken[0]]);
      best.remove();
    }
    double[] sorted =
        IntStream.range(0, ROWS).filter(filter).mapToDouble(row -> scores[row]).sorted().toArray();
    return (double) best.stream().filter(score -> score >= sorted[sorted.length - WANTED]).count()
        / WANTED;
  }
}
