package dev.lanternfish.scheduler.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CrowdedWorkersTest {
  private final AtomicLong now = new AtomicLong();
  private final CrowdedWorkers crowded = new CrowdedWorkers(now::get);
  private final List<Peer> workers =
      IntStream.range(0, 10).mapToObj(i -> new Peer("worker-" + i, i, "h", i)).toList();

  @Test
  void scansLeaveCrowdedWorkersForAWhile() {
    workers.subList(0, 6).forEach(crowded::note);
    assertThat(crowded.toLeave(() -> workers)).hasSameElementsAs(workers.subList(0, 6));

    now.addAndGet(CrowdedWorkers.MEMORY.toNanos() + 1);
    assertThat(crowded.toLeave(() -> workers)).isEmpty();
  }

  @Test
  void scansStayIfTooFewOthersCanBeUsed() {
    workers.subList(0, 6).forEach(crowded::note);

    assertThat(crowded.toLeave(() -> workers.subList(0, 9))).isEmpty();
    assertThat(crowded.toLeave(() -> workers.subList(0, 1))).isEmpty();
  }
}
