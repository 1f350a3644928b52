package dev.lanternfish.calls.request;

import dev.lanternfish.core.statement.StatementContext;

/** Takes a stored answer back. */
public interface Retraction {
  /**
   * @param finder the statement that found it to be doubtful
   */
  void run(StatementContext finder);
}
