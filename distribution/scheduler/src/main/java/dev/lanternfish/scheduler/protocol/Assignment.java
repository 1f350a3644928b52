package dev.lanternfish.scheduler.protocol;

import dev.lanternfish.core.StatementContext;
import dev.lanternfish.exec.memory.Reserve;
import java.util.List;

/**
 * Tasks of one statement that one node admits, starts, reports on and stops together.
 *
 * @param id unique in the cluster, so nothing of one attempt can be taken for another's
 * @param calling whether the statement calls models
 * @param slack how many rows more than are wanted a model predicate may have undecided
 */
public record Assignment(
    long id,
    StatementContext statement,
    boolean calling,
    Reserve reserve,
    long slack,
    List<TaskSpec> tasks) {}
