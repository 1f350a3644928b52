package dev.lanternfish.calls.send;

import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.util.List;
import java.util.function.Consumer;

/** What a source would send now. It is only a proposal until {@link #sent}. */
public interface Request {
  Prompt prompt();

  TokenLoad load();

  /** How many inputs it carries. */
  int calls();

  SiteTally.Purpose purpose();

  /** Whether it asks for the flex tier. */
  boolean isFlex();

  /** False if it is charged only to the day's usage, and not to its statement. */
  boolean isBudgeted();

  /** False if it goes though the budget is spent, since paid replies wait for it. */
  boolean needsBudgetLeft();

  /** Whether its rows have another request open, and so can do without it. */
  boolean isOptional();

  /** Whether it needs a connection that carries nothing else. */
  boolean isIsolated();

  /** Whether it must be the only request that this worker has open at the gateway. */
  boolean isExclusive();

  /** Whether its model gets nothing but 429s, which then say nothing about the gateway. */
  boolean isShutOut(long now);

  /** May read the disk, so it is asked only once the request has its permit. */
  Prompt.Encoded encode();

  void sent(Handle handle, long now);

  /** A check of a pack's values that any thread may make, before the request hears its end. */
  Consumer<List<Result>> packCheck();

  void ended(Outcome outcome, long now);

  /** Its connection broke under several requests, so it says nothing about this one. */
  void lost(String cause, long now);

  /** An open request. */
  interface Handle {
    /** Hangs up. The request hears no ending. */
    void abort();

    /** Its payer is ending, and another statement still wants the answer. */
    void passTo(Account heir, SiteTally site);
  }
}
