package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.OddReplies.standIn;
import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;

/** What it costs when a gateway signs replies with a name that the model does not declare. */
class UndeclaredNamesTest extends Simulated {
  @Test
  @KnownBug(value = "Z6031", failure = "the error of .* answered as \"shield\"")
  void aTextThatOnlyAnUndeclaredGuardrailAnswersFailsAlone() {
    gateway.oddly =
        request -> request.texts.contains("CUTOFF") ? standIn("shield").apply(request) : null;
    world.job(with(rows("row", 200), "CUTOFF")).finish().assertRight();
  }

  @Test
  @KnownBug(value = "Z6034", failure = "billed requests.* less than or equal to: 20")
  void probesForANameAreInsideTheBudget() {
    gateway.signs = _ -> "atlas-large";
    Run query = world.query(rows("row", 20));
    query.budget = new ModelSettings.Budget(20, Long.MAX_VALUE, Double.MAX_VALUE);
    query.finish();
    assertThat(gateway.arrivals.size()).as("billed requests").isLessThanOrEqualTo(20);
  }
}
