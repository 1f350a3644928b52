package dev.lanternfish.scheduler.task;

import dev.lanternfish.exec.call.ClientDemand;
import dev.lanternfish.exec.exchange.Inlet;
import dev.lanternfish.scheduler.CoordinatorRows;
import org.jspecify.annotations.Nullable;

/**
 * What ties the tasks on a statement's own coordinator to its client.
 *
 * @param result takes the root fragment's rows, from one writer; null for a piece
 */
public record RootTies(
    CoordinatorRows rows, @Nullable Inlet result, ClientDemand demand, LimitHistory history) {}
