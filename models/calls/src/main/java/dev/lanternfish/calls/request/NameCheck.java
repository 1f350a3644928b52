package dev.lanternfish.calls.request;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.gateway.provider.Signature;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what a guardrail or a fallback has written from being taken for a chat model's answer, on
 * one route of one site. A gateway may also have a name of its own for the model, as Azure has for
 * a deployment. So while its {@link ServedName} is open, replies under an unknown name are held
 * back, and probes ask who answers.
 */
final class NameCheck {
  private static final Logger LOG = LoggerFactory.getLogger(NameCheck.class);

  /** If so many have not agreed, replies are held back no longer. */
  private static final int MOST_PROBES = 40;

  private static final int LONGEST_NAME = 100;

  // Batches do not wait out a gateway whose live calls fail.
  private static final int MOST_FAILED_PROBES_BEFORE_BATCHES = 3;
  private static final long LONGEST_WAIT_OF_BATCHES = TimeUnit.SECONDS.toNanos(15);

  private record Held(Outcome.Answered reply, long at) {}

  /** An earlier statement's reply, which stands in for a call's request. */
  private final class Claim implements Call.Carrier {
    final Call call;
    final UnclaimedReplies.Reply reply;

    Claim(Call call, UnclaimedReplies.Reply reply) {
      this.call = call;
      this.reply = reply;
    }

    @Override
    public void release() {
      claims.remove(this);
    }

    /** A call that gets no answer goes back to its queue. */
    void end() {
      if (claims.remove(this)) {
        if (served.admits(reply.signature(), model)) {
          call.answered(reply.value(), reply.signature().name(), 0);
        } else if (isUndecided()) {
          served.unclaimed.put(call.key(), reply);
        }
        call.cameBack(this);
      }
    }
  }

  private final Model model;
  private final ServedName served;
  private final Loop loop;
  private final NameVotes votes = new NameVotes();
  private final Map<CallGroup, Held> held = new LinkedHashMap<>();
  private final SequencedSet<Claim> claims = new LinkedHashSet<>();

  /** Those of held replies, which vote only if the gateway refuses probes. */
  private final List<Signature> reserveVoters = new ArrayList<>();

  private int probes;
  private int freeProbesSent;
  private boolean hasWarned;
  private int failedProbes;
  private long batchesWaitSince = Long.MAX_VALUE;

  NameCheck(Model model, ServedName served, Loop loop) {
    this.model = model;
    this.served = served;
    this.loop = loop;
  }

  /** Says whether the request must count as open until more is known. It then ends again. */
  boolean holdsBack(CallGroup group, Outcome outcome, long now) {
    if (group.isProbe()
        || group.isInherited()
        || !(outcome instanceof Outcome.Answered reply)
        || isOwn(reply)
        || !isUndecided()) {
      return false;
    }
    votes.note(reply.signature());
    reserveVoters.add(reply.signature());
    held.put(group, new Held(reply, now));
    return true;
  }

  /** Says whether the call waits for a reply that an earlier statement paid for. */
  boolean claims(Call call, long now) {
    if (!(served.unclaimed.take(call.key(), model, now) instanceof UnclaimedReplies.Reply reply)) {
      return false;
    }
    var claim = new Claim(call, reply);
    claims.add(claim);
    votes.note(reply.signature());
    reserveVoters.add(reply.signature());
    call.departed(claim, now);
    if (!isUndecided()) {
      loop.execute(this::releaseIfDecided);
    }
    return true;
  }

  private boolean repliesWait() {
    return !held.isEmpty() || !claims.isEmpty();
  }

  /** The outcome, unless it is another's answer. */
  Outcome screen(CallGroup group, Outcome outcome) {
    if (group.isProbe()
        && repliesWait()
        && (outcome instanceof Outcome.Unexplained || outcome instanceof Outcome.BadInput)) {
      reserveVoters.forEach(votes::add);
      reserveVoters.clear();
      settle();
      loop.execute(this::releaseIfDecided);
    }
    if (!(outcome instanceof Outcome.Answered reply)) {
      failedProbes += group.isProbe() && !(outcome instanceof Outcome.Reworded) ? 1 : 0;
      return outcome;
    }
    if (group.isProbe() && (!isOwn(reply) || repliesWait())) {
      // A gateway may send long requests to another model.
      if (group.textBytes <= ProbeText.USUAL_BYTES) {
        vote(reply.signature());
      }
      loop.execute(this::releaseIfDecided);
    }
    if (isOwn(reply)) {
      return outcome;
    }
    if (!group.isProbe() || !isUndecided()) {
      return unusable(reply);
    }
    // A stand-in may see what the model does not, so such a probe is sent again.
    return group.provesSight ? new Outcome.Reworded(reply.usage()) : outcome;
  }

  private void vote(Signature probe) {
    if (served.isOpen(model)) {
      probes++;
      votes.add(probe);
      settle();
    }
  }

  private void settle() {
    if (served.isOpen(model) && votes.winner() instanceof String name) {
      served.agree(name);
    }
  }

  /** Vectors have a check of their own, which outlasts the worker. */
  private boolean isOwn(Outcome.Answered reply) {
    if (model.kind() != Model.Kind.CHAT) {
      return true;
    }
    served.observe(reply.signature(), model);
    return served.admits(reply.signature(), model);
  }

  private boolean isUndecided() {
    return served.isOpen(model) && probes < MOST_PROBES;
  }

  /**
   * A batch's lines cannot vote, since a stand-in may write all of them. So its calls wait until
   * probes have shown the name, and this says whether they still do.
   */
  boolean awaitsName(long now) {
    batchesWaitSince = Math.min(batchesWaitSince, now);
    return batchesWait();
  }

  private boolean batchesWait() {
    return batchesWaitSince != Long.MAX_VALUE
        && model.kind() == Model.Kind.CHAT
        && isUndecided()
        && !served.hasGoneUnnamed()
        && failedProbes < MOST_FAILED_PROBES_BEFORE_BATCHES
        && loop.nanos() - batchesWaitSince < LONGEST_WAIT_OF_BATCHES;
  }

  /** At least how many more probes the held replies, or batches, wait for. */
  int probesWanted() {
    if (repliesWait() ? !isUndecided() : !batchesWait()) {
      return 0;
    }
    // Most gateways use the model's own name, which one reply shows.
    return !repliesWait() && probes == 0 ? 1 : Math.min(votes.missing(), MOST_PROBES - probes);
  }

  /** A probe that it wants is outside the budget, which may have room only for the rows. */
  void exemptFromBudget(CallGroup probe) {
    probe.isFree = probesWanted() > 0 && freeProbesSent < MOST_PROBES;
    probe.freesReplies = probe.isFree && repliesWait();
  }

  void sent(CallGroup group) {
    freeProbesSent += group.isFree && !group.provesSight ? 1 : 0;
  }

  /** Another site's replies can decide it too. */
  void releaseIfDecided() {
    if (!isUndecided()) {
      endClaims();
    }
    while (!held.isEmpty() && !isUndecided()) {
      CallGroup group = held.keySet().iterator().next();
      if (held.remove(group) instanceof Held(Outcome.Answered reply, long at)) {
        group.ended(reply, at);
      }
    }
  }

  private void endClaims() {
    while (!claims.isEmpty()) {
      claims.getFirst().end();
    }
  }

  /** Leaves the held replies to a later statement, and their calls without an answer. */
  void abortHeld() {
    held.forEach(
        (group, waiting) -> {
          if (group.parts.size() == 1
              && group.check == null
              && !Replies.isCutShort(group, waiting.reply())
              && waiting.reply().results().getFirst() instanceof Result.Value value) {
            served.unclaimed.put(
                group.calls.getFirst().key(),
                new UnclaimedReplies.Reply(
                    model, waiting.reply().signature(), value, waiting.at()));
          }
        });
    endClaims();
    List.copyOf(held.keySet()).forEach(CallGroup::abort);
  }

  void closed(CallGroup group) {
    if (repliesWait()) {
      held.remove(group);
    } else {
      reserveVoters.clear();
    }
  }

  private Outcome unusable(Outcome.Answered reply) {
    String name =
        Ascii.truncate(
            CharMatcher.javaIsoControl().removeFrom(reply.signature().name()), LONGEST_NAME, "...");
    String remark =
        reply.signature().names(model)
            ? "that is not its usual name there, and no tokens were counted, as with a guardrail"
            : "if that is the same model, add the name to its option served_as, and if it is a guardrail, to guardrails";
    String message =
        "gateway \"%s\" answered as \"%s\" for model \"%s\"; %s"
            .formatted(model.gateway().name(), name, model.name(), remark);
    if (!hasWarned) {
      hasWarned = true;
      LOG.warn("A reply is not used: {}", message);
    }
    return new Outcome.Unusable(
        new Result.Failure(Answer.Reason.ATTEMPTS_USED_UP, message),
        !reply.signature().countsNothing(),
        reply.usage());
  }
}
