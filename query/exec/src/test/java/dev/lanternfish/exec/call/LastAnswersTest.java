package dev.lanternfish.exec.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The {@link Inbox} of an operator that has nothing left to ask. */
@Timeout(20)
class LastAnswersTest {
  private final Inbox inbox = new Inbox();
  private final List<WaitingRow> rows = LongStream.range(0, 100).mapToObj(WaitingRow::new).toList();

  LastAnswersTest() {
    inbox.expect(rows.size());
    inbox.noteAllAsked();
  }

  @Test
  void answersLeaveTogetherAndTheLastDoesNotWait() {
    List<Integer> taken = new ArrayList<>();
    for (WaitingRow row : rows) {
      answer(row);
      taken.add(inbox.take(100, Long.MAX_VALUE).size());
    }
    assertThat(taken.stream().mapToInt(count -> count).sum()).isEqualTo(100);
    assertThat(taken).filteredOn(count -> count > 0).hasSizeLessThan(20);
  }

  @Test
  void anAnswerDoesNotWaitForAStraggler() throws Exception {
    answer(rows.getFirst());
    inbox.ready().get();
    assertThat(inbox.take(100, Long.MAX_VALUE)).containsExactly(rows.getFirst());
  }

  private void answer(WaitingRow row) {
    row.answers = new Answer[1];
    row.openCalls = 1;
    inbox.listener(0).answered(List.of(row), List.of(new Answer.Value("a")));
  }
}
