package dev.lanternfish.scheduler.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.scheduler.protocol.TaskMethods.NextSplit;
import dev.lanternfish.tables.spi.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitsAheadTest {
  private final List<CompletableFuture<NextSplit>> requests = new ArrayList<>();
  private long nanos;
  private final SplitsAhead splits =
      new SplitsAhead(
          () -> {
            requests.add(new CompletableFuture<>());
            return requests.getLast();
          },
          split -> split.file().bytes() < 100,
          2,
          () -> nanos);

  private static Split split(long bytes) {
    return Split.whole(new ScanSource.File("file", bytes, 0), 1);
  }

  private CompletableFuture<NextSplit> secondAfter(NextSplit first, long millis) {
    var _ = splits.get();
    requests.getFirst().complete(first);
    nanos += millis * 1_000_000;
    return splits.get();
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 99, 1, 2",
    "1000, 99, 500, 0",
    "1000, 0, 1, 0",
    "10, 99, 500, 32",
    "10, 5, 500, 5"
  })
  void onlySpareSplitsThatAreQuickOrSmallAreTakenAhead(
      long bytes, int spare, long millis, int ahead) {
    var _ = secondAfter(new NextSplit(split(bytes), spare), millis);

    assertThat(requests).hasSize(2 + ahead);
  }

  @Test
  void anEndThatOvertakesASplitDoesNotLoseIt() {
    CompletableFuture<NextSplit> second = secondAfter(new NextSplit(split(1000), 9), 1);

    requests.get(3).complete(new NextSplit(split(2000)));
    requests.get(1).complete(new NextSplit(null));
    requests.get(2).complete(new NextSplit(null));

    assertThat(second.join().split()).isEqualTo(split(2000));
  }
}
