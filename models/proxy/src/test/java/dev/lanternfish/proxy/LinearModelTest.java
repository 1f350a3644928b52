package dev.lanternfish.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinearModelTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 7, 8, 21})
  void scoresAreThePlainSumsEvenOfExtremeWeights(int labels) {
    Random random = new Random(labels);
    byte[] table = new byte[Features.SLOTS * (labels + 1)];
    random.nextBytes(table);
    for (int start = 0; start < table.length; start += labels + 1) {
      table[start] = Byte.MAX_VALUE;
      table[start + 1] = -Byte.MAX_VALUE;
    }
    int[] slots =
        IntStream.concat(random.ints(1000, 0, Features.SLOTS), IntStream.of(Features.SLOTS - 1))
            .toArray();

    double[] sums = new double[labels];
    Arrays.setAll(
        sums,
        label ->
            Arrays.stream(slots).map(slot -> table[slot * (labels + 1) + label + 1]).sum()
                / Math.sqrt(Byte.MAX_VALUE * slots.length));
    assertThat(new LinearModel(labels, table).scores(slots)).isEqualTo(sums);
  }
}
