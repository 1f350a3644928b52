package dev.lanternfish.calls.send;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue<String> queue = new FairQueue<>();

  @Test
  void aUserGainsNothingByRunningMoreStatements() {
    queue.offer("greedy 1", false, false, "greedy", "1");
    queue.offer("greedy 2", false, false, "greedy", "2");
    queue.offer("ana", false, false, "ana", "3");

    assertThat(serve(100)).isEqualTo(Map.of("ana", 50, "greedy 1", 25, "greedy 2", 25));
  }

  @Test
  void aJobKeepsItsFloorAndTakesWhatIsLeft() {
    queue.offer("job", true, false, "etl", "1");
    assertThat(serve(10)).isEqualTo(Map.of("job", 10));

    queue.offer("ana", false, false, "ana", "2");
    assertThat(queue.peek()).isEqualTo("ana");
    assertThat(serve(100)).isEqualTo(Map.of("ana", 80, "job", 20));

    queue.drop("ana");
    assertThat(serve(10)).isEqualTo(Map.of("job", 10));
    queue.drop("job");
    assertThat(queue.peek()).isNull();
  }

  @Test
  void turnsGoByTheQuotaUsed() {
    queue.offer("long rows", true, false, "etl", "1");
    queue.offer("short rows", true, false, "etl", "2");

    assertThat(serve(100)).isEqualTo(Map.of("long rows", 4, "short rows", 96));
  }

  private Map<String, Integer> serve(int turns) {
    Map<String, Integer> served = new TreeMap<>();
    for (int turn = 0; turn < turns; turn++) {
      String source = requireNonNull(queue.peek());
      served.merge(source, 1, Integer::sum);
      queue.served(source, source.equals("long rows") ? 24 : 1);
    }
    return served;
  }
}
