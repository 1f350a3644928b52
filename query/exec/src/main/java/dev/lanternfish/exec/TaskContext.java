package dev.lanternfish.exec;

import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.exec.memory.TaskMemory;
import java.nio.file.Path;

/**
 * What the operators of one task share.
 *
 * @param memory for state that outlives one operator, such as a join's table. It is all freed when
 *     the task ends.
 */
public record TaskContext(StatementContext statement, TaskMemory memory, Path spillDirectory) {
  public TaskContext with(TaskMemory other) {
    return new TaskContext(statement, other, spillDirectory);
  }
}
