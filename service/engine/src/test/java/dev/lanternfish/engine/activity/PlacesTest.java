package dev.lanternfish.engine.activity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.engine.activity.Places.Claim;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlacesTest {
  private static final long SCAN_ROWS = 24_000_000;

  private final List<Claim> claims = new ArrayList<>();
  private final Map<String, Workload> underWay = new HashMap<>();

  private void claim(Workload workload, int placed, int waiting, double load) {
    for (int i = 0; i < placed + waiting; i++) {
      claims.add(new Claim(workload.user() + i, workload, load, SCAN_ROWS, i < placed));
    }
  }

  private static Workload user(String name) {
    return new Workload("team", 1, name, false);
  }

  private List<String> granted(int maxRunning) {
    return Places.grant(claims, underWay, _ -> maxRunning);
  }

  @Test
  void onlyAFewScansThatEachFillTheCoresRunAtOnce() {
    claim(user("ana"), 1, 8, 1);
    assertThat(granted(100)).containsExactly("ana1", "ana2", "ana3");
  }

  @Test
  void oneMuchSmallerStatementAtATimeGoesPastItsUsersScans() {
    claim(user("ana"), 4, 296, 1);
    claims.add(new Claim("x unknown", user("ana"), 0.5, 0, false));
    claims.add(new Claim("y estimate", user("ana"), 0.5, 1_000_000, false));
    claims.add(new Claim("z estimate", user("ana"), 0.5, 1_000_000, false));

    assertThat(granted(100)).containsExactly("y estimate");
    assertThat(granted(4)).isEmpty();
  }

  @Test
  void aUserGetsTheirShareOfPlacesHoweverManyOthersHold() {
    claim(user("ana"), 4, 5, 1);
    claim(new Workload("heavy", 3, "bo", false), 0, 9, 1);
    assertThat(granted(100)).containsExactly("bo0", "bo1", "bo2");
  }

  @Test
  void jobsAndStatementsThatWaitForAGatewayNeedNoCores() {
    claim(user("ana"), 4, 0, 1);
    claims.add(new Claim("calling", user("ana"), 0.001, 0, false));
    claims.add(new Claim("job", new Workload("team", 1, "ana", true), 1, 0, false));
    assertThat(granted(100)).containsExactly("calling", "job");
    assertThat(granted(4)).isEmpty();
  }

  @Test
  void aPlaceIsKeptForAJobThatMovesToAnotherCoordinator() {
    var job = new Workload("team", 1, "zoe", true);
    claim(user("zoe"), 1, 0, 0);
    claim(user("ana"), 0, 2, 0);
    underWay.put("moved", job);
    assertThat(granted(2)).isEmpty();
    assertThat(granted(3)).containsExactly("ana0");

    claims.add(new Claim("moved", job, 0, 0, false));
    assertThat(granted(2)).containsExactly("moved");
    assertThat(granted(1)).isEmpty();
  }

  @Test
  void aGroupsFreePlacesGoToTheUsersWhoRunFewest() {
    claim(user("ana"), 2, 5, 0);
    claim(user("bo"), 0, 5, 0);
    assertThat(granted(5)).containsExactly("bo0", "bo1", "ana2");
  }
}
