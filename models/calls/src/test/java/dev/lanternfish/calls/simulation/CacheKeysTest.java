package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.calls.simulation.Service.Arrival;
import dev.lanternfish.core.model.Quota;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The values of {@code prompt_cache_key}, as the gateway sees them. */
class CacheKeysTest extends Simulated {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noKeyIsUsedTooOftenAndFewMoreAreMadeThanThatTakes(int workers) {
    int rate = 10 * workers;
    start(workers, workers, new Quota(rate, 0, 0, 0));
    withLongInstruction(rate * 150).finish().assertRight();
    Map<String, List<Arrival>> byKey =
        gateway.arrivals.stream().collect(groupingBy(request -> request.cacheKey));
    assertThat(byKey.size()).isLessThan(rate * 60 / 14 * 5 / 4);
    for (List<Arrival> uses : byKey.values()) {
      for (int i = 15; i < uses.size(); i++) {
        assertThat(uses.get(i).at - uses.get(i - 15).at).isGreaterThan(Timeline.nanos(60));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 403, 422, 500})
  void aGatewayThatBeginsToFailEveryKeyCostsNoRow(int status) {
    gateway.rule =
        request -> request.cacheKey.isEmpty() || gateway.arrivals.size() < 20 ? 200 : status;
    withLongInstruction(200).finish().assertRight();
  }

  private Run withLongInstruction(int rows) {
    Run job = world.job(rows("row", rows));
    job.arguments = List.of("instructions", "Be brief. ".repeat(250));
    job.cachePrice = true;
    return job;
  }
}
