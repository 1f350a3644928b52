package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * One site's rows that wait, unsent, while all requests of their length fail. That may be an outage
 * or a limit that the gateway does not name. No reply tells them apart, so the rows wait until so
 * long a request is answered. Ever rarer probes try for that.
 */
final class LengthOutage {
  private static final long NONE = Long.MAX_VALUE;
  private static final long SHORTEST_PROBE_GAP = SECONDS.toNanos(2);
  private static final long LONGEST_PROBE_GAP = SECONDS.toNanos(30);

  private final Set<Call> waiting = new LinkedHashSet<>();
  private long failingFromBytes = NONE;
  private long since;
  private long nextProbeAt;

  /** Probes of this length have failed, where shorter requests were answered. */
  void probesFailed(long bytes) {
    failingFromBytes = Math.min(failingFromBytes, bytes);
  }

  boolean covers(Call call) {
    return call.textBytes() >= failingFromBytes;
  }

  /** Why the rows wait, and what their user can do about it. */
  String describe(String cause) {
    return ("texts of %d bytes or more fail, and shorter ones do not (%s); if the model cannot take"
            + " them, set its option max_input_bytes")
        .formatted(failingFromBytes, cause);
  }

  void add(Call call, long now) {
    if (waiting.isEmpty()) {
      since = now;
      probeSent(now);
    }
    waiting.add(call);
  }

  void forget(Call call) {
    if (!waiting.isEmpty()) {
      waiting.remove(call);
    }
  }

  boolean holds(Call call) {
    return waiting.contains(call);
  }

  List<Call> held() {
    return List.copyOf(waiting);
  }

  boolean holdsAny() {
    return !waiting.isEmpty();
  }

  boolean isProbeDue(long now) {
    return holdsAny() && now >= nextProbeAt;
  }

  int probeBytes() {
    return waiting.stream().mapToInt(Call::textBytes).min().orElse(0);
  }

  void sent(CallGroup group, long now) {
    if (group.isProbe() && group.textBytes >= failingFromBytes) {
      probeSent(now);
    }
  }

  private void probeSent(long now) {
    nextProbeAt = now + Math.clamp((now - since) / 4, SHORTEST_PROBE_GAP, LONGEST_PROBE_GAP);
  }

  /** The model has taken a text of this length. Returns the calls that need wait no longer. */
  List<Call> answered(long bytes) {
    if (bytes < failingFromBytes) {
      return List.of();
    }
    failingFromBytes = NONE;
    List<Call> released = List.copyOf(waiting);
    waiting.clear();
    return released;
  }
}
