package dev.lanternfish.exec.call;

import static io.airlift.slice.Slices.utf8Slice;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.exec.memory.MemoryPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeptAnswersTest {
  private static final Answer REFUSAL = new Answer.RowFailure(Answer.Reason.REFUSED, "no");

  private final KeptAnswers kept = new KeptAnswers();
  private final MemoryPool pool = new MemoryPool(64 << 20);

  @Test
  void aReplayAsksOnlyWhatFailedOrDiffers() {
    FakeCaller lost =
        new FakeCaller((_, text) -> text.equals("bad") ? REFUSAL : new Answer.Value("old " + text));
    ModelCaller first = attempt(lost);
    ask(first, 0, "bad", "xy", "z").join();
    ask(first, 0, "a", "xy", "z").join();

    ModelCaller replay = attempt(new FakeCaller((_, text) -> new Answer.Value("new " + text)));

    assertThat(
            Stream.of(
                    ask(replay, 0, "a", "xy", "z"),
                    ask(replay, 0, "bad", "xy", "z"),
                    ask(replay, 0, "b", "xy", "z"),
                    ask(replay, 0, "a", "x", "yz"),
                    ask(replay, 1, "a", "xy", "z"))
                .map(answer -> ((Answer.Value) answer.join()).value()))
        .containsExactly("old a", "new bad", "new b", "new a", "new a");
  }

  private ModelCaller attempt(ModelCaller caller) {
    return kept.around(caller, pool.account("q", true).reserve());
  }

  private static CompletableFuture<Answer> ask(
      ModelCaller caller, int site, String text, String... labels) {
    return caller.ask(
        new CallSite(site, ModelFunction.CLASSIFY, CallOperatorTest.MODEL),
        List.of(utf8Slice(text), List.of(labels)),
        0);
  }
}
