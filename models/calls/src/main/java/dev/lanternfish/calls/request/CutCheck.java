package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.gateway.provider.Outcome;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a text that the server has cut from one whose cached start it has not counted, on one route
 * of one site. The two get the same reply. So that reply is held back until the size of the context
 * is known: from another reply's count, or from a probe that no cache can hold.
 */
final class CutCheck {
  /** With so many bytes for each token wanted, a probe has more words than that. */
  private static final int PROBE_BYTES_PER_TOKEN = 8;

  private static final long PAUSE_AFTER_FAILURE = SECONDS.toNanos(1);

  private record Held(Outcome.Answered reply, long leastTokens, long at) {}

  private final Loop loop;
  private final Monitor monitor;
  private final Map<CallGroup, Held> held = new LinkedHashMap<>();

  /** The context holds at least so many tokens. */
  private long contextTokens;

  /** Whether a probe was cut, so that it holds no more. */
  private boolean cuts;

  private boolean isProbeOpen;
  private long nextProbeAt = Long.MIN_VALUE;

  CutCheck(Loop loop, Monitor monitor) {
    this.loop = loop;
    this.monitor = monitor;
  }

  /** Says whether the request must count as open until more is known. It then ends again. */
  boolean holdsBack(CallGroup group, Outcome outcome, long now) {
    if (group.isProbe()
        || group.isInherited()
        || !(outcome instanceof Outcome.Answered reply)
        || !(reply.undercount() instanceof Outcome.Undercount doubt)
        || isDecided(doubt.leastTokens())) {
      return false;
    }
    held.put(group, new Held(reply, doubt.leastTokens(), now));
    return true;
  }

  private boolean isDecided(long leastTokens) {
    return cuts || leastTokens <= contextTokens;
  }

  /** The outcome, with its answer put back if its text is known to fit. */
  Outcome screen(CallGroup group, Outcome outcome) {
    if (!(outcome instanceof Outcome.Answered reply)) {
      return outcome;
    }
    if (reply.usage().reported() && group.attached == null) {
      holds(reply.usage().inputTokens());
    }
    Outcome.Answered judged = reply.within(contextTokens);
    return judged.undercount() != null && judged.results().size() > 1
        ? new Outcome.BadPack(judged.usage())
        : judged;
  }

  long contextTokens() {
    return contextTokens;
  }

  private void holds(long tokens) {
    if (tokens > contextTokens) {
      contextTokens = tokens;
      if (!held.isEmpty()) {
        loop.execute(this::releaseDecided);
      }
    }
  }

  boolean isProbeDue(long now) {
    return !held.isEmpty() && !cuts && !isProbeOpen && now >= nextProbeAt;
  }

  /** One that is long enough to decide all the held replies. */
  CallGroup probe(Probes wording) {
    long tokens = held.values().stream().mapToLong(Held::leastTokens).max().orElseThrow();
    return wording.uncachable(Math.toIntExact(tokens * PROBE_BYTES_PER_TOKEN));
  }

  void sent(CallGroup group) {
    isProbeOpen |= group.measuresContext;
  }

  void probed(CallGroup probe, Outcome outcome, long now) {
    long wanted = probe.textBytes / PROBE_BYTES_PER_TOKEN;
    switch (outcome) {
      // Such a gateway does not really count, so no cut can show.
      case Outcome.Answered reply
          when reply.usage().inputTokens() < Outcome.Undercount.SMALLEST_CONTEXT ->
          holds(Long.MAX_VALUE);
      case Outcome.Answered reply when reply.usage().inputTokens() < wanted -> {
        cuts = true;
        loop.execute(this::releaseDecided);
      }
      case Outcome.Answered _ -> holds(wanted);
      // A server that refuses what is too long cuts nothing.
      case Outcome.BadInput bad when bad.failure().reason() == Answer.Reason.INPUT_TOO_LONG ->
          holds(wanted);
      case Outcome.Reworded _ -> {}
      default -> {
        nextProbeAt = now + PAUSE_AFTER_FAILURE;
        monitor.rowsTurnedAway(
            "it counts too few tokens of long texts, and fails the probes that would show whether"
                + " it cuts them; set the model's max_input_bytes",
            now);
      }
    }
  }

  private void releaseDecided() {
    for (CallGroup group : List.copyOf(held.keySet())) {
      if (held.get(group) instanceof Held(Outcome.Answered reply, long leastTokens, long at)
          && isDecided(leastTokens)) {
        held.remove(group);
        group.ended(reply, at);
      }
    }
  }

  /** Gives the held replies up, so that their calls are sent again. */
  void abortHeld() {
    List.copyOf(held.keySet()).forEach(CallGroup::abort);
  }

  void closed(CallGroup group) {
    isProbeOpen &= !group.measuresContext;
    if (!held.isEmpty()) {
      held.remove(group);
    }
  }
}
