package dev.lanternfish.exec.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.memory.MemoryPool;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class SameRowsFirstTest {
  private final MemoryPool pool = new MemoryPool(64 << 20);
  private final FirstInput first = new FirstInput();

  @Test
  void eachAttemptBeginsAsTheLastDidAndHasEveryRowAsOftenAsItsInput() {
    SameRowsFirst lost = attempt();
    assertThat(feed(lost, "b", "a", null)).containsExactly("b", "a", null);

    SameRowsFirst alsoLost = attempt();
    feed(lost, "too late");
    assertThat(feed(alsoLost, "c", "a")).containsExactly("b", "a", null, "c");

    SameRowsFirst last = attempt();
    assertThat(feed(last, "a", "d", null, "a", "c", "b", null))
        .containsExactly("b", "a", null, "c", "d", "a", null);
    last.finish();
    assertThat(last.isFinished()).isTrue();
  }

  @Test
  void anInputThatLacksAnEarlierRowIsAnError() {
    feed(attempt(), "a");
    SameRowsFirst replay = attempt();
    feed(replay, "b");

    assertThatThrownBy(replay::finish).isInstanceOf(SqlException.class);
  }

  private SameRowsFirst attempt() {
    return new SameRowsFirst(
        first.start(), true, List.of(SqlType.TEXT), pool.account("q", true).reserve());
  }

  private static List<Object> feed(SameRowsFirst operator, String... texts) {
    operator.addInput(new Page(Values.block(SqlType.TEXT, Arrays.asList(texts))));
    List<Object> rows = new ArrayList<>();
    for (Page page = operator.getOutput(); page != null; page = operator.getOutput()) {
      rows.addAll(Values.readAll(SqlType.TEXT, page.getBlock(0)));
    }
    return rows;
  }
}
