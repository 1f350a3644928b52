package dev.lanternfish.core.statement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.lanternfish.core.model.ModelSettings;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private static final double TURN = 1.0 / 1024;

  private long nanos;
  private final FairQueue<String> queue = new FairQueue<>(() -> nanos);

  private void offer(String id, Workload workload) {
    queue.add(
        id,
        new StatementContext(
            id, "c", workload, Instant.EPOCH, ZoneOffset.UTC, ModelSettings.DEFAULT));
    queue.setWaiting(id, true);
  }

  private void offerLarge(String id, Workload workload) {
    offer(id, workload);
    queue.charge(id, 0, 1);
  }

  private static Workload query(String user) {
    return new Workload("default", 1, user, false);
  }

  private static Workload job(int weight) {
    return new Workload("nightly", weight, "etl", true);
  }

  @Test
  void aUserGainsNothingByRunningMoreStatements() {
    offerLarge("greedy 1", query("greedy"));
    offerLarge("greedy 2", query("greedy"));
    offerLarge("ana", query("ana"));

    assertThat(serve(100)).isEqualTo(Map.of("ana", 50, "greedy 1", 25, "greedy 2", 25));
  }

  @Test
  void aJobKeepsItsFifthBesideHeadStartsAndTakesWhatIsLeft() {
    offer("job", job(1));
    offer("ana", query("ana"));
    assertThat(serve(1000).get("job")).isCloseTo(200, within(10));

    queue.setWaiting("ana", false);
    assertThat(serve(10)).isEqualTo(Map.of("job", 10));
    queue.remove("job");
    assertThat(queue.peek()).isNull();
  }

  @Test
  void aJobGetsItsGroupsShareIfThatIsOverAFifth() {
    offer("job", job(3));
    offerLarge("ana", query("ana"));

    assertThat(serve(1000).get("job")).isCloseTo(750, within(2));
  }

  @Test
  void turnsGoByWhatTheyUse() {
    offer("long rows", job(1));
    offer("short rows", job(1));

    assertThat(serve(100)).isEqualTo(Map.of("long rows", 4, "short rows", 96));
  }

  @Test
  void aSpentHeadStartComesBackWithTime() {
    offerLarge("bo", query("bo"));
    offerLarge("earlier", query("ana"));
    queue.remove("earlier");
    nanos += 100_000_000_000L;

    offer("ana", query("ana"));
    assertThat(serve(192).get("ana")).isGreaterThan(180);
    assertThat(serve(1000).get("ana")).isCloseTo(500, within(10));
  }

  @Test
  void aNewStatementGetsMostOfItsUsersShareWhenTheHeadStartIsSpent() {
    for (int scan = 0; scan < 50; scan++) {
      offerLarge("scan " + scan, query("ana"));
    }
    offer("new", query("ana"));

    assertThat(serve(50).get("new")).isEqualTo(40);
  }

  private Map<String, Integer> serve(int turns) {
    Map<String, Integer> served = new TreeMap<>();
    for (int turn = 0; turn < turns; turn++) {
      String item = requireNonNull(queue.peek());
      served.merge(item, 1, Integer::sum);
      queue.charge(item, item.equals("long rows") ? 24 * TURN : TURN, TURN);
    }
    return served;
  }
}
