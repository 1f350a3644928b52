package dev.lanternfish.calls.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Overflow;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupReductionTest {
  private record Asked(String text, CompletableFuture<Answer> answer) {}

  private final List<Asked> open = new ArrayList<>();

  /** Numbers that fall, each padded to a kilobyte. */
  private CompletableFuture<Answer> start(int count) {
    return GroupReduction.start(
        IntStream.range(0, count).mapToObj(i -> (count - i) + "," + " ".repeat(1000)).toList(),
        ModelFunction.AGGREGATE,
        Overflow.ERROR,
        () -> {},
        text -> {
          open.add(new Asked(text.toStringUtf8(), new CompletableFuture<>()));
          return open.getLast().answer;
        });
  }

  @Test
  void everyChunkIsAskedAboutAtOnceAndTheOrderHoldsAtEveryLevel() {
    CompletableFuture<Answer> result = start(1500);
    assertThat(open).hasSizeGreaterThan(128);

    Random random = new Random(1);
    while (!open.isEmpty()) {
      Asked asked = open.remove(random.nextInt(open.size()));
      asked.answer.complete(
          asked.text.length() > 9000
              ? new Answer.RowFailure(Answer.Reason.INPUT_TOO_LONG, "too long")
              : new Answer.Value(asked.text.replaceAll("\\s", "")));
    }

    List<String> numbers = IntStream.range(0, 1500).mapToObj(i -> (1500 - i) + ",").toList();
    assertThat(result).isCompletedWithValue(new Answer.Value(String.join("", numbers)));
  }

  @Test
  void oneFailedChunkFailsTheGroupAndWithdrawsTheOthers() {
    CompletableFuture<Answer> result = start(100);
    Answer refusal = new Answer.RowFailure(Answer.Reason.REFUSED, "no");
    open.removeLast().answer.complete(refusal);

    assertThat(result).isCompletedWithValue(refusal);
    assertThat(open).isNotEmpty().allMatch(asked -> asked.answer.isCancelled());
  }

  @Test
  void anAnswerThatWasMadeInPartsIsFoundAmongTheStoredOnes() {
    CompletableFuture<Answer> result = start(2);
    open.removeFirst().answer.complete(new Answer.RowFailure(Answer.Reason.NOT_STORED, "only"));
    while (!open.isEmpty()) {
      open.removeFirst().answer.complete(new Answer.Value("stored"));
    }
    assertThat(result).isCompletedWithValue(new Answer.Value("stored"));
  }
}
