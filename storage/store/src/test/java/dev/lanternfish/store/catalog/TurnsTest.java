package dev.lanternfish.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.store.Sleeper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnsTest implements Sleeper {
  private final Turns turns = new Turns(this);
  private long nanos;
  private boolean hasRival = true;

  TurnsTest() {
    turns.takeIf(_ -> true);
  }

  @Override
  public long nanoTime() {
    return nanos;
  }

  @Override
  public void sleep(Duration duration) {
    nanos += duration.toNanos();
  }

  private List<Long> pausesInMillis(int commitMillis, int idleMillis) {
    List<Long> pauses = new ArrayList<>();
    for (int i = 0; i < (hasRival ? 5 : 70); i++) {
      if (hasRival) {
        turns.noteRival();
      }
      sleep(Duration.ofMillis(idleMillis));
      long asked = nanos;
      turns.awaitTurn(CatalogSnapshot.EMPTY);
      long start = nanos;
      pauses.add(Duration.ofNanos(start - asked).toMillis());
      sleep(Duration.ofMillis(commitMillis));
      turns.won(start);
    }
    return pauses;
  }

  @Test
  void aBusyWriterLeavesAGapAfterEverySecondEntry() {
    assertThat(pausesInMillis(150, 20)).containsExactly(0L, 0L, 280L, 0L, 280L);
  }

  @Test
  void aBusyWriterThatHearsOfNoRivalStillLeavesAGapNowAndThen() {
    hasRival = false;
    assertThat(pausesInMillis(150, 20)).filteredOn(pause -> pause > 0).containsExactly(280L, 280L);
  }

  @Test
  void aWriterThatLeavesGapsItselfOrHasAQuickStoreNeverWaits() {
    assertThat(pausesInMillis(150, 400)).containsOnly(0L);
    assertThat(pausesInMillis(5, 0)).containsOnly(0L);
  }
}
