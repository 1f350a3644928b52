package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.request.SiteQueue;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.core.SqlException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * One call site of one statement at its owner.
 *
 * @param share the statement's memory, and so the same for all its sites
 * @param fed hears when a call joins the queue
 * @param fail ends the statement
 */
record OwnedSite(
    SiteQueue queue,
    SiteTally tally,
    StatementAnswers answers,
    Precedent precedent,
    Room.Share share,
    boolean takesOthersAnswers,
    LongConsumer fed,
    Consumer<SqlException> fail) {}
