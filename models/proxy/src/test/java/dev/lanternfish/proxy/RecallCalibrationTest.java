package dev.lanternfish.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.proxy.RecallCalibration.Match;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecallCalibrationTest {
  private static final int SALTS = 2000;
  private static final int PARTNERS = 200;

  /** Each row has one match. A tenth have no likeness to their partners, and so any rank. */
  private static long[] ranks(int rows) {
    var random = new SplittableRandom(1);
    return LongStream.range(0, rows)
        .map(row -> 1 + (row % 10 == 0 ? random.nextInt(PARTNERS) : random.nextInt(3)))
        .sorted()
        .toArray();
  }

  private static RecallCalibration.Source<Long> drawn(long[] ranks, int salt) {
    double[] draws = new SplittableRandom(salt).doubles(ranks.length).toArray();
    return (from, to) ->
        IntStream.range(0, ranks.length)
            .filter(row -> from <= draws[row] && draws[row] < to)
            .mapToObj(row -> new Match<>(draws[row], ranks[row]))
            .toList();
  }

  private static double recallAt(long depth, long[] ranks) {
    return (double) LongStream.of(ranks).filter(rank -> rank <= depth).count() / ranks.length;
  }

  @ParameterizedTest
  @CsvSource({"0.95, 1000", "0.95, 13000", "0.99, 3000"})
  void recallHoldsWhereAFixedDepthFails(double recall, int rows) {
    long[] ranks = ranks(rows);
    var calibration = new RecallCalibration(recall, rows);

    List<Long> depths =
        IntStream.range(0, SALTS)
            .mapToObj(
                salt ->
                    calibration.sample((long) rows * PARTNERS, drawn(ranks, salt)).orElseThrow())
            .map(sample -> calibration.depth(sample.stream().map(Match::value).toList()))
            .toList();

    assertThat(recallAt(20, ranks)).isLessThan(recall);
    assertThat(
            depths.stream().filter(depth -> recallAt(depth, ranks) >= recall).count()
                / (double) SALTS)
        .as("often enough, and not by asking about every pair")
        .isBetween(0.935, 0.995);
  }

  @Test
  void itGivesUpAtHalfOfThePairs() {
    List<Double> ends = new ArrayList<>();

    var sample =
        new RecallCalibration(0.95, 1000)
            .sample(
                100_000,
                (from, to) -> {
                  assertThat(from).isEqualTo(ends.isEmpty() ? 0 : ends.getLast());
                  ends.add(to);
                  return List.of(new Match<>(from, 1L));
                });

    assertThat(sample).isEmpty();
    assertThat(ends.getLast()).isEqualTo(0.5);
  }
}
