package dev.lanternfish.engine.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PipelinedReadTest {
  private final PipelinedRead read = new PipelinedRead();

  /** Whether each of an Execute's two reads is spared. */
  private List<Boolean> execute() {
    List<Boolean> spared = new ArrayList<>();
    read.execute(() -> spared.addAll(List.of(read.take(), read.take())));
    return spared;
  }

  @Test
  void onlyTheFirstReadOfTheFirstExecuteIsSpared() {
    read.parse(true, read::noteRead);
    assertThat(read.take()).isFalse();
    assertThat(execute()).containsExactly(true, false);
    assertThat(execute()).containsOnly(false);
  }

  @Test
  void anExecuteThatCameAfterTheReadBeganMakesItsOwn() {
    read.parse(false, read::noteRead);
    assertThat(execute()).containsOnly(false);
  }

  @Test
  void soDoesOneWhoseParseReadNothing() {
    read.parse(true, read::noteRead);
    read.parse(true, () -> {});
    read.noteRead();
    assertThat(execute()).containsOnly(false);
  }

  @Test
  void soDoesOneThatComesAfterAnotherWasSkippedOrReadNothing() {
    read.parse(true, read::noteRead);
    read.forget();
    assertThat(execute()).containsOnly(false);
    read.parse(true, read::noteRead);
    read.execute(() -> {});
    assertThat(execute()).containsOnly(false);
  }
}
