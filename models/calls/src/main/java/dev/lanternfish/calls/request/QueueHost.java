package dev.lanternfish.calls.request;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.gateway.provider.Prompt;
import java.util.function.Consumer;

/** What a site's queue needs of its statement's other parts. */
public interface QueueHost {
  /** Whether its open requests are all that the statement waits for here. */
  boolean hasRunDry(long now);

  /** False while a new answer could not be kept. */
  boolean mayBuy();

  /** Finds out whether the question has been answered before, for any statement. */
  void findEarlierAnswers(Prompt prompt, Consumer<Boolean> found);

  /** Finds out whether it had answers at a time when a row that failed could leave no mark. */
  void mayHaveUnmarkedFailures(Prompt prompt, Consumer<Boolean> found);

  void fail(SqlException error);
}
