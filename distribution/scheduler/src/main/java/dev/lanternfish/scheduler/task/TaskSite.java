package dev.lanternfish.scheduler.task;

import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.exec.memory.TaskMemory;
import dev.lanternfish.net.Peer;
import dev.lanternfish.scheduler.exchange.Exchanges;
import dev.lanternfish.scheduler.protocol.Assignment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * An assignment, and what its tasks can reach from this node.
 *
 * @param ties null unless this node is the statement's coordinator
 * @param idle whether the statement's client has stopped taking rows, as of the last poll
 * @param turn completes when a piece may start its calls
 */
record TaskSite(
    Assignment assignment,
    Peer coordinator,
    NodeServices node,
    Exchanges exchanges,
    @Nullable RootTies ties,
    AtomicBoolean idle,
    CompletableFuture<?> turn) {
  TaskMemory newAccount() {
    StatementContext statement = assignment.statement();
    TaskMemory account =
        node.memory()
            .account(statement.id(), statement.user(), assignment.calling(), assignment.reserve());
    account.watchClient(idle::get, assignment.fewRows());
    return account;
  }
}
