package dev.lanternfish.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
    assertThat(new DenseModel(labels, table).scores(slots)).isEqualTo(sums);
  }

  @Test
  void aThousandLabelsKeepTheirLargestWeightsInBoundedRoom() throws IOException {
    byte[] ones = new byte[Features.SLOTS];
    Arrays.fill(ones, (byte) 1);
    LinearModel model =
        LinearModel.of(
            ones,
            1000,
            label -> {
              byte[] weights = ones.clone();
              weights[200_000 + label] = -100;
              return weights;
            });
    ByteArrayOutputStream stored = new ByteArrayOutputStream();
    model.writeTo(new DataOutputStream(stored));
    LinearModel read =
        LinearModel.read(1000, new DataInputStream(new ByteArrayInputStream(stored.toByteArray())));

    double[] expected = new double[1000];
    Arrays.fill(expected, 1);
    expected[999] = -49;
    assertThat(read.scores(new int[] {0, 1, 200_999, Features.SLOTS - 1})).isEqualTo(expected);
    assertThat(read.bytes()).isLessThan(18 << 20);
  }
}
