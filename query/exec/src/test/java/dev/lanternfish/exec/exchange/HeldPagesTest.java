package dev.lanternfish.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.TestTask;
import dev.lanternfish.exec.memory.MemoryPool;
import io.trino.spi.Page;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeldPagesTest {
  @TempDir private Path directory;

  private final MemoryPool pool = new MemoryPool(1 << 20);

  @Test
  void eachReaderGetsEveryPageInOrderWhetherOrNotItFitsInMemory() {
    HeldPages held = held();
    Outlet early = held.open();
    Outlet late = held.open();
    for (long page = 0; page < 100; page++) {
      held.add(page(page));
      assertThat(first(early.poll())).isEqualTo(page);
      assertThat(early.poll()).isNull();
    }
    assertThat(early.isDrained()).isFalse();
    held.finishWriter();
    assertThat(early.isDrained()).isTrue();
    early.finishReader();

    assertThat(pool.usedBytes()).isBetween(1L, 1L << 20);
    for (long page = 0; page < 100; page++) {
      assertThat(first(late.poll())).isEqualTo(page);
    }
    late.finishReader();
    assertThat(pool.usedBytes()).isZero();
    assertThat(held.isAbandoned()).isTrue();
  }

  @Test
  void writersWaitForTheFurthestReaderAndNotForTheSlowest() {
    HeldPages held = held();
    Outlet reading = held.open();
    held.open();
    held.add(page(0));
    held.add(page(1));
    CompletableFuture<?> room = held.room();
    assertThat(room).isNotDone();
    reading.poll();
    assertThat(room).isDone();
    assertThat(held.room()).isDone();
  }

  private HeldPages held() {
    return new HeldPages(
        new TaskContext(
            TestTask.statement("q", ModelSettings.DEFAULT), pool.account("q", false), directory),
        1);
  }

  private static Page page(long value) {
    return new Page(Values.block(SqlType.BIGINT, Collections.nCopies(10_000, value)));
  }

  private static Object first(Page page) {
    return Values.read(SqlType.BIGINT, page.getBlock(0), 0);
  }
}
