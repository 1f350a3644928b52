package dev.lanternfish.scheduler.task;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.tables.spi.PageSink;
import io.trino.spi.Page;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Writes its input to data files, and then puts out a row for each file. */
final class WriteOperator implements Operator {
  /** A writer that is refused memory ends its files, so this is the least that a file buffers. */
  static final long MINIMUM_BYTES = 8 << 20;

  private final PageSink sink;
  private final Reservation memory;
  private final LongAdder writtenRows;
  private boolean inputEnded;
  private boolean finished;

  WriteOperator(PageSink sink, Reservation memory, LongAdder writtenRows) {
    this.sink = sink;
    this.memory = memory;
    this.writtenRows = writtenRows;
  }

  @Override
  public boolean needsInput() {
    return true;
  }

  @Override
  public void addInput(Page page) {
    sink.append(page);
    writtenRows.add(page.getPositionCount());
    if (!memory.tryResize(sink.retainedBytes())) {
      sink.flush();
      memory.forceResize(sink.retainedBytes());
    }
  }

  @Override
  public void finish() {
    inputEnded = true;
  }

  @Override
  public @Nullable Page getOutput() {
    if (!inputEnded) {
      return null;
    }
    finished = true;
    return Values.page(
        TableWrite.COLUMNS.stream().map(Column::type).toList(),
        sink.finish().stream().map(file -> List.of(file.rows(), file.description())).toList());
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public void close() {
    sink.close();
  }
}
