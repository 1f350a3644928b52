package dev.lanternfish.scheduler.protocol;

import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.exec.memory.Reserve;
import dev.lanternfish.tables.schema.ScannedSchema;
import java.util.List;

/**
 * Tasks of one statement that one node admits, starts, reports on and stops together.
 *
 * @param id unique in the cluster, so nothing of one attempt can be taken for another's
 * @param calling whether the statement calls models
 * @param epoch that of the statement's table of outcomes
 * @param fewRows whether its result is too small for its client to hold it up
 * @param slack how many rows more than are wanted a model predicate may have undecided
 * @param turns the order in which the scans start if there is no room for them all at once
 * @param schemas those of the tables that the tasks scan
 */
public record Assignment(
    long id,
    StatementContext statement,
    boolean calling,
    long epoch,
    Reserve reserve,
    boolean fewRows,
    long slack,
    List<TaskSpec> tasks,
    List<Turn> turns,
    List<ScannedSchema> schemas) {
  /**
   * A task's place in that order.
   *
   * @param untilSent whether it lasts until the task's rows have been sent, or only until the scan
   *     ends. A reader that is slow then keeps later scans from piling up their pages.
   */
  public record Turn(int fragment, boolean untilSent) {}
}
