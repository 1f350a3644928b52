package dev.lanternfish.exec;

import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.exec.page.SpillFile;
import java.util.ArrayList;
import java.util.List;

/**
 * What one operator gets from its task. All that it hands out is freed when the operator closes.
 */
public final class OperatorContext implements AutoCloseable {
  private final TaskContext task;
  private final int driver;
  private final Reservation memory;
  private final List<SpillFile> spillFiles = new ArrayList<>();

  /**
   * @param minimumBytes what the reservation can always grow to; admission has set it aside
   */
  public OperatorContext(TaskContext task, int driver, long minimumBytes) {
    this.task = task;
    this.driver = driver;
    this.memory = task.memory().reserve(minimumBytes);
  }

  public TaskContext task() {
    return task;
  }

  public StatementContext statement() {
    return task.statement();
  }

  /** Which of its pipeline's drivers this operator belongs to, from 0. */
  public int driver() {
    return driver;
  }

  public Reservation memory() {
    return memory;
  }

  public SpillFile newSpillFile() {
    SpillFile file = SpillFile.create(task.spillDirectory(), task.memory());
    spillFiles.add(file);
    return file;
  }

  @Override
  public void close() {
    memory.close();
    spillFiles.forEach(SpillFile::close);
  }
}
