package dev.lanternfish.engine.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.lanternfish.planner.estimate.SampleRates;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SampleDesignTest {
  private static final long SIZE = 1_000_000_000;

  @Test
  void eachStratumGrowsUntilItHasItsHitsOrReachesTheLimit() {
    var design = new SampleDesign(403, 1_000_000);
    Map<Long, Double> shares = Map.of(1L, 0.9, 2L, 0.005, 3L, 0.0);
    shares.keySet().forEach(stratum -> design.add(stratum, SIZE, 1));

    int rounds = 0;
    while (design.ratesToTry().orElse(null) instanceof SampleRates rates) {
      design.grow(
          Maps.transformEntries(
              rates.byStratum(),
              (stratum, rate) -> rate * SIZE * shares.getOrDefault(stratum, 0.0) / 403));
      rounds++;
    }

    assertThat(design.rates().byStratum().values().stream().map(rate -> Math.round(rate * SIZE)))
        .containsExactly(553L, 84_630L, 1_006_520L);
    assertThat(design.stoppedShort()).isOne();
    assertThat(rounds).isEqualTo(7);
  }

  @Test
  void smallStrataAreDrawnWholeAndNeedNoRound() {
    var design = new SampleDesign(403, 1_000_000);
    design.add(null, 500, 2);
    design.add(null, 7, 3);

    assertThat(design.rates().otherwise()).isOne();
    assertThat(design.ratesToTry()).isEmpty();
    assertThat(design.rows(403)).isEqualTo(2 * 403 + 3 * 7);
  }
}
