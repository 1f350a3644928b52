package dev.lanternfish.calls.owner;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.provider.Prompt;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The owner's end of a lane. It outlives a lapse of the statement's lease, which its site does not.
 */
final class Inlet {
  final int lane;
  final StatementContext statement;
  final CallSite callSite;
  final Map<Integer, Waiter> waiters = new HashMap<>();
  private final AskerLink link;
  private @Nullable Question question;
  private @Nullable Prompt prompt;
  private @Nullable Site site;
  private int heldFrames;
  private long heldInBatch;

  Inlet(Frame.Open open, AskerLink link) {
    this.lane = open.lane();
    this.statement = open.statement();
    this.callSite = open.site();
    this.link = link;
  }

  void use(Question question) {
    this.question = question;
    prompt = null;
  }

  Site site(Owner owner) {
    if (site == null || site.tenant.account.hasEnded()) {
      site = owner.site(statement, callSite);
      site.inlets.add(this);
    }
    return site;
  }

  Prompt prompt(Site site) {
    if (prompt == null) {
      prompt = site.prompt(requireNonNull(question));
    }
    return prompt;
  }

  void send(Frame.ToAsker frame) {
    if (heldInBatch != link.batch()) {
      heldInBatch = link.batch();
      heldFrames = 0;
    }
    link.send(frame, ++heldFrames, waiters.size());
  }

  void fail(SqlException error) {
    withdrawAll();
    send(new Frame.Failed(lane, error));
  }

  /** The asker tries again, slowly, in case the statement lives on. */
  void returnAll() {
    List.copyOf(waiters.values()).forEach(waiter -> waiter.giveBack(true));
  }

  void close() {
    withdrawAll();
    if (site != null) {
      site.inlets.remove(this);
    }
  }

  private void withdrawAll() {
    List.copyOf(waiters.values()).forEach(Waiter::withdraw);
  }
}
