package dev.lanternfish.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopiedFailuresTest {
  /** Each of two copies reads so many rows, the second from {@code start} on. */
  @ParameterizedTest
  @CsvSource({"3000, 1000, 0", "100000, 0, 0", "100000, 100000, 0", "100000, 40000, 2000"})
  void rowsThatTwoCopiesReadAreFoundAcrossTasks(int rows, int start, long error) {
    var random = new SplittableRandom(1);
    long[] hashes = random.longs(start + rows).toArray();
    List<CopiedFailures> tasks = Stream.generate(() -> new CopiedFailures(4096)).limit(2).toList();
    for (int site = 0; site < 2; site++) {
      for (int row = 0; row < rows; row++) {
        var input =
            new SiteOutcomes.FailedInput(0, hashes[site * start + row], Answer.Reason.REFUSED);
        tasks.get(random.nextInt(10) / 9).add(new SiteOutcomes.CopiedFailure(site, input, 1, 0));
      }
    }

    var total = new CopiedFailures(Integer.MAX_VALUE);
    tasks.forEach(task -> task.toList().forEach(total::add));

    assertThat(total.repeatedRows().get(Answer.Reason.REFUSED))
        .isCloseTo((long) rows - start, within(error));
    assertThat(tasks).allMatch(task -> task.toList().size() <= 2 * 4096);
  }
}
