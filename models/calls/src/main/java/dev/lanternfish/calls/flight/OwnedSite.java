package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.request.SiteQueue;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.calls.wire.Rounds;
import dev.lanternfish.core.SqlException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One call site of one statement at its owner.
 *
 * @param survey null unless its calls are being set aside for batches
 * @param share the statement's memory, and so the same for all its sites
 * @param rounds the statement's too
 * @param fed hears when a call joins the queue
 * @param fail ends the statement
 */
record OwnedSite(
    SiteQueue queue,
    SiteTally tally,
    StatementAnswers answers,
    SearchPages searches,
    Precedent precedent,
    @Nullable SiteSurvey survey,
    CallBudget.Share share,
    Rounds rounds,
    boolean takesOthersAnswers,
    LongConsumer fed,
    Consumer<SqlException> fail) {}
