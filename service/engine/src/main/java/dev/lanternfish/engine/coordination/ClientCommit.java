package dev.lanternfish.engine.coordination;

import dev.lanternfish.core.SqlException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A {@link StoppableCommit} to the catalog. Before the client is told 08007, every coordinator is
 * told to settle it.
 */
public final class ClientCommit {
  private final LostCommits lost;
  private final StoppableCommit stoppable;

  /**
   * @param leave takes the end of a commit that is left running
   */
  public ClientCommit(
      LostCommits lost, Runnable checkNotStopped, Consumer<CompletableFuture<?>> leave) {
    this.lost = lost;
    stoppable =
        new StoppableCommit(
            checkNotStopped,
            (end, inDoubt) -> {
              if (inDoubt) {
                lost.doubtNextEntry();
              }
              leave.accept(end);
            });
  }

  /**
   * @param commit takes a check, which it must run for each entry before it sends that
   * @throws SqlException 08007 if it was stopped while an entry may have been on its way
   */
  public <T> T run(Function<Runnable, T> commit) {
    try {
      return stoppable.run(commit);
    } catch (SqlException e) {
      if (StoppableCommit.isUnknown(e)) {
        lost.announce();
      }
      throw e;
    }
  }
}
