package dev.lanternfish.scheduler.task;

import dev.lanternfish.exec.call.Demand;
import dev.lanternfish.exec.exchange.Inlet;
import dev.lanternfish.scheduler.CoordinatorRows;

/**
 * What ties the tasks on a statement's own coordinator to its client.
 *
 * @param result takes the root fragment's rows, from one writer
 */
public record RootTies(CoordinatorRows rows, Inlet result, Demand demand, LimitHistory history) {}
