package dev.lanternfish.calls.flight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.Spool;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallBudgetTest {
  @Test
  void hundredsOfStatementsLeaveRoomForOneMore(@TempDir Path directory) {
    try (Spool spool = new Spool(directory)) {
      CallBudget room = new CallBudget(100 << 20, spool);
      List<CallBudget.Share> crowd = Stream.generate(() -> room.new Share()).limit(300).toList();
      for (int round = 0; round < 1000; round++) {
        crowd.stream().filter(each -> each.admits(1000, 0)).forEach(each -> each.hold(1000));
      }

      assertThat(room.new Share().admits(1000, 0)).isTrue();
    }
  }
}
