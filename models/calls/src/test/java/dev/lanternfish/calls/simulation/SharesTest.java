package dev.lanternfish.calls.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.HeadStart;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The quota's shares, as the gateway counts them. */
class SharesTest extends Simulated {
  private int quota = 1000;

  /** A statement that outlasts the test. Its texts begin with its user's name. */
  private Run endless(String user, String group, int weight, boolean job) {
    String prefix = user + " " + world.runs.size() + " ";
    List<String> texts =
        Lists.transform(ContiguousSet.closedOpen(0, 1_000_000).asList(), row -> prefix + row);
    Run run = job ? world.job(texts) : world.query(texts);
    run.user = user;
    run.group = group;
    run.weight = weight;
    run.window = Math.max(quota, 400);
    return run;
  }

  private double now() {
    return world.time.seconds();
  }

  private long requests(String prefix, double from, double to) {
    return gateway.arrivals.stream()
        .filter(each -> each.at >= Timeline.nanos(from) && each.at < Timeline.nanos(to))
        .filter(each -> each.texts.getFirst().startsWith(prefix))
        .count();
  }

  private void spendHeadStarts(String... users) {
    for (String user : users) {
      while (requests(user, 0, now()) < HeadStart.CALLS * 1.2) {
        world.time.run(1);
        assertThat(now()).isLessThan(1000);
      }
    }
  }

  /** In each 10 s of the next 13, each user has this share of the whole quota, within 5 points. */
  private void assertShares(Map<String, Double> shares) {
    double start = now();
    world.time.run(13);
    for (double from = start; from + 10 <= now(); from += 0.5) {
      for (var share : shares.entrySet()) {
        assertThat(requests(share.getKey(), from, from + 10) / (10.0 * quota))
            .as("the share of %s from %.1f s", share.getKey(), from)
            .isCloseTo(share.getValue(), within(0.05));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 1000", "8, 50"})
  void groupsShareByWeightAndUseWhatAnIdleOneLeaves(int workers, int requestsPerSecond) {
    quota = requestsPerSecond;
    start(workers, new Quota(quota, 0, 0, 0));
    Run job = endless("etl", "nightly", 6, true).start();
    endless("ana", "analysts", 3, false).start();
    endless("bo", "analysts", 3, false).start();
    endless("cy", "default", 1, false).start();
    spendHeadStarts("ana", "bo", "cy");
    assertShares(Map.of("etl", 0.6, "ana", 0.15, "bo", 0.15, "cy", 0.1));

    job.cancel();
    assertShares(Map.of("ana", 0.375, "bo", 0.375, "cy", 0.25, "", 1.0));

    endless("etl", "nightly", 6, true).start();
    assertShares(Map.of("etl", 0.6, "ana", 0.15, "bo", 0.15, "cy", 0.1));
  }

  @Test
  void aUserWhoSplitsTheirWorkGetsOneHeadStartAndOneShare() {
    endless("etl", "default", 1, true).start();
    for (int part = 0; part < 100; part++) {
      endless("ana", "default", 1, false).with(run -> run.window = 20).start();
    }
    world.time.run(6);
    assertShares(Map.of("etl", 0.5, "ana", 0.5));
  }

  @Test
  void jobsKeepAFifthBesideManyUsersOfAHeavierGroup() {
    endless("etl", "default", 1, true).start();
    for (int user = 0; user < 30; user++) {
      endless("user" + user, "heavy", 100, false).with(run -> run.window = 100).start();
    }
    world.time.run(1);
    assertShares(Map.of("etl", 0.2, "user", 0.8));
  }
}
