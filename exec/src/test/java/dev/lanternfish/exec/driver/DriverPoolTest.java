package dev.lanternfish.exec.driver;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.TestTask;
import dev.lanternfish.exec.memory.MemoryPool;
import dev.lanternfish.exec.pipeline.Pipeline;
import dev.lanternfish.exec.stream.PagesSource;
import io.trino.spi.Page;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DriverPoolTest {
  /** Each page takes longer than a time slice, so pages count slices. */
  private static DriverGroup slices(String statement, int drivers, long each, AtomicLong taken) {
    Pipeline pipeline =
        new Pipeline(drivers)
            .then(
                _ ->
                    new PagesSource(
                        LongStream.range(0, each)
                            .peek(_ -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(11)))
                            .peek(_ -> taken.incrementAndGet())
                            .mapToObj(_ -> new Page(1))
                            .iterator()));
    return new DriverGroup(
        List.of(pipeline),
        0,
        new TaskContext(
            TestTask.statement(statement, ModelSettings.DEFAULT),
            new MemoryPool(0).account(statement, false),
            Path.of("unused")));
  }

  @Test
  void timeIsSharedByStatementAndNotByDriver() throws Exception {
    try (DriverPool pool = new DriverPool(1)) {
      AtomicLong largeSlices = new AtomicLong();
      DriverGroup large = slices("large", 50, Long.MAX_VALUE, largeSlices);
      DriverGroup small = slices("small", 1, 20, new AtomicLong());
      small.start(pool);
      large.start(pool);
      small.done().get(60, SECONDS);
      large.done().cancel(false);
      // Turns by driver would give it 1,000.
      assertThat(largeSlices.get()).isLessThan(300);
    }
  }
}
