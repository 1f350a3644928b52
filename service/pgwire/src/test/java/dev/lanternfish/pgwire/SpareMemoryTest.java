package dev.lanternfish.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpareMemoryTest {
  private static final int STEP = 10_000;

  private final SessionMemory memory = new SessionMemory(1_000_000_000);

  /** Returns how much it got. */
  private static long takeAll(SessionMemory.Charge charge) {
    long bytes = 0;
    while (charge.trySpare(bytes + STEP)) {
      bytes += STEP;
    }
    return bytes;
  }

  @Test
  void fortyIdleHoldersLeaveALatecomerAUsefulPart() {
    long held = 0;
    for (int session = 0; session < 40; session++) {
      held += takeAll(memory.charge("ana"));
    }

    assertThat(held).isLessThan(500_000_000);
    assertThat(takeAll(memory.charge("ben"))).isGreaterThan(500_000);
  }

  @Test
  void holdersThatHaveLeftCostOthersNothing() {
    SessionMemory.Charge first = memory.charge("ana");
    long alone = takeAll(first);
    first.shrinkTo(0);

    assertThat(alone).isGreaterThan(160_000_000);
    assertThat(takeAll(memory.charge("ben"))).isEqualTo(alone);
  }
}
