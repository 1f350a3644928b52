package dev.lanternfish.calls.request;

import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.model.CallSite;

/**
 * What all the routes of one call site share at one owner.
 *
 * @param calls those that belong to no route, because none has sent them or theirs gave them up
 */
record SharedSite(
    CallSite callSite,
    Loop loop,
    Account account,
    SiteTally tally,
    QueueHost host,
    Calls calls,
    Standing standing,
    FailedRows failedRows,
    Stragglers stragglers,
    AuditReserve reserve,
    SiteAttachments attachments) {
  void noteAsked(Call call, long now) {
    if (call.askedIn == null) {
      call.askedIn = standing.run.periodOf(now);
      standing.run.asked(call.askedIn);
      stragglers.askedFirstAt(now);
    }
  }
}
