package dev.lanternfish.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What real gateways say in headers and frames, beside a reply's body. */
class GatewayQuirksTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(1000);

  @Test
  void aFailureThatAsksForNoRetryIsTheRowsOnlyOnEvidence() throws Exception {
    try (Sql sql = cluster.connect()) {
      assertThatThrownBy(() -> sql.run("SELECT ai_complete('[tag:once] NORETRYROW')"))
          .hasMessageContaining("asked for no retry");
    }
    assertThat(cluster.gateway().stats().tag("once").arrivals).isBetween(3L, 10L);
  }

  @Test
  void aRefusedStreamUsesNoAttempt() throws Exception {
    // Were they attempts, one row in 64 would use up its six.
    cluster.gateway().configure(Map.of("share_reset", 0.5, "refuse_streams", true));
    try (Sql sql = cluster.connect()) {
      assertThat(sql.number("SELECT count(ai_complete('n' || n)) FROM generate_series(1, 500) n"))
          .isEqualTo(500);
    } finally {
      cluster.gateway().configure(Map.of("share_reset", 0));
    }
    assertThat(cluster.gateway().stats().failedBy).containsKey("reset");
  }
}
