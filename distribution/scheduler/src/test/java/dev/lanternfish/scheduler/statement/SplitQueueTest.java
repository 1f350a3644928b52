package dev.lanternfish.scheduler.statement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lanternfish.net.Peer;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.SplitGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SplitQueueTest {
  private final Random random = new Random(1);
  private final List<Split> splits =
      IntStream.range(0, 4_000)
          .mapToObj(i -> Split.whole(new ScanSource.File("s3://lake/" + i, 1, 0), 1))
          .toList();

  private static List<Peer> workers(int count) {
    return IntStream.range(0, count).mapToObj(i -> new Peer("worker-" + i, i, "h", i)).toList();
  }

  /** Who reads each split, when the workers ask in a new order in each round. */
  private Map<Split, Peer> scan(List<Peer> workers) {
    List<Peer> order = new ArrayList<>(workers);
    Collections.shuffle(order, random);
    SplitQueue queue = new SplitQueue(splits, order);
    Map<Split, Peer> readers = new HashMap<>();
    while (!queue.isEmpty()) {
      Collections.shuffle(order, random);
      for (Peer worker : order) {
        if (queue.poll(worker) instanceof Split split) {
          assertThat(readers.put(split, worker)).isNull();
        }
      }
    }
    assertThat(readers).hasSameSizeAs(splits);
    return readers;
  }

  @Test
  void groupsAreListedInOrderAsReadersGetToThem() {
    List<List<Split>> listed = new ArrayList<>();
    List<SplitGroup> groups =
        Lists.partition(splits, 1000).stream()
            .map(
                part ->
                    new SplitGroup(
                        part.size(),
                        0,
                        0,
                        () -> {
                          listed.add(part);
                          return part;
                        }))
            .toList();
    Peer reader = workers(1).getFirst();
    List<Split> wanted = List.of(splits.get(5), splits.get(2500), splits.get(2501));

    SplitQueue queue = SplitQueue.inOrder(groups, reader);
    queue.keepFilesOf(wanted);

    for (Split split : wanted) {
      while (queue.dueGroup() instanceof SplitGroup due) {
        List<Split> part = due.splits().get();
        // Two readers may have waited for one group.
        queue.add(due, part);
        queue.add(due, part);
      }
      assertThat(queue.poll(reader)).isEqualTo(split);
      assertThat(listed.getLast()).contains(split);
      assertThat(queue.isEmpty()).isFalse();
    }
    assertThat(queue.size()).isEqualTo(1000);
  }

  @Test
  void mostFilesGoToTheSameWorkerAgainEvenAfterOneHasLeft() {
    Map<Split, Peer> first = scan(workers(80));
    Map<Split, Peer> second = scan(workers(79));

    assertThat(splits.stream().filter(split -> first.get(split).equals(second.get(split))).count())
        .isGreaterThan(3_600);
  }

  @Test
  void aSmallScanTakesTheSameFewWorkersOfALargeCluster() {
    List<Peer> chosen = SplitQueue.worthwhile(splits, workers(400));

    assertThat(chosen).hasSize(64);
    assertThat(SplitQueue.worthwhile(splits.reversed(), workers(400).reversed()))
        .isEqualTo(chosen.reversed());
  }

  @Test
  void manyRowsOrBytesAreWorthMoreWorkers() {
    Split narrow = Split.whole(new ScanSource.File("s3://lake/narrow", 1, 0), 100_000_000);
    Split wide = Split.whole(new ScanSource.File("s3://lake/wide", 100L << 30, 0), 1);

    assertThat(SplitQueue.worthwhile(List.of(narrow), workers(400))).hasSize(200);
    assertThat(SplitQueue.worthwhile(List.of(wide), workers(400))).hasSize(400);
  }

  @Test
  void oneWorkerGetsEverySplitIfNoOtherAsks() {
    assertThat(all(new SplitQueue(splits, workers(8)), workers(1).getFirst()))
        .containsExactlyInAnyOrderElementsOf(splits);
  }

  @Test
  void withOneHomeAnotherReaderGetsThemInOrder() {
    assertThat(all(new SplitQueue(splits, workers(1)), workers(2).getLast())).isEqualTo(splits);
  }

  private static List<Split> all(SplitQueue queue, Peer reader) {
    return Stream.generate(() -> queue.poll(reader)).takeWhile(Objects::nonNull).toList();
  }
}
