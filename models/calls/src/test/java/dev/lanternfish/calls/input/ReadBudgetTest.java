package dev.lanternfish.calls.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ReadBudgetTest {
  private final ReadBudget room = new ReadBudget(200);
  private final List<Integer> sizesRead = new CopyOnWriteArrayList<>();

  @Test
  void aSmallFileWaitsForOneLargeFileAndNotForAll() {
    room.read("uploads", 100, () -> true);
    room.read("uploads", 100, () -> true);
    for (int bytes : List.of(90, 90, 90, 1)) {
      Thread reader =
          Thread.startVirtualThread(() -> room.read("uploads", bytes, () -> sizesRead.add(bytes)));
      await().until(() -> reader.getState() == Thread.State.WAITING);
    }
    room.release(100);
    await().untilAsserted(() -> assertThat(sizesRead).containsExactlyInAnyOrder(90, 1));
  }
}
