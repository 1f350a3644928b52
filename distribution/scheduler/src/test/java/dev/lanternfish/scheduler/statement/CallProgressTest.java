package dev.lanternfish.scheduler.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.lanternfish.exec.call.RowCount;
import dev.lanternfish.exec.call.RowCount.Seen;
import dev.lanternfish.scheduler.protocol.Funnel;
import org.junit.jupiter.api.Test;

/** Estimates for inputs that are too large to be read ahead. */
class CallProgressTest {
  private final CallProgress progress = new CallProgress(1);

  @Test
  void unreadRowsAreTakenToPassAFilterAsOftenAsThoseRead() {
    var tasks = new Funnel(new Seen(1000, 0), 100, new Seen(60, 0), 60, 50);
    assertThat(progress.measure(10_000, 2000, 200, tasks)).isCloseTo(0.25, within(1e-9));
    assertThat(progress.measure(10_000, 3000, 300, Funnel.NONE))
        .as("between two pieces")
        .isCloseTo(0.3, within(1e-9));
  }

  @Test
  void aLongRunOfDroppedRowsSaysNothingOfTheRest() {
    var scanned = new RowCount();
    RowCount.Meter meter = scanned.newMeter();
    meter.add(1, true);
    meter.add(5000, false);
    meter.add(4000, false);
    meter.add(99, true);
    var tasks = new Funnel(scanned.seen(), 100, new Seen(100, 0), 100, 100);
    assertThat(progress.measure(10_000, 0, 0, tasks)).isCloseTo(0.1, within(1e-9));
  }

  @Test
  void aResumedStageWhoseRowsMultiplyGoesByItsFinishedPieces() {
    assertThat(progress.measure(1000, 100, 5000, Funnel.NONE)).isCloseTo(0.1, within(1e-9));
  }
}
