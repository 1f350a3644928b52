package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.wire.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One site's rows that wait, unsent, while all requests of their length fail. Ever rarer probes
 * show when that ends.
 */
final class SizeWaits {
  private static final long REVIEW_EVERY = SECONDS.toNanos(1);
  private static final long SHORTEST_PROBE_GAP = SECONDS.toNanos(2);
  private static final long LONGEST_PROBE_GAP = SECONDS.toNanos(30);

  interface Host {
    /** Notes that the row has waited until now, and says whether it must go on waiting. */
    boolean keepsWaiting(Call call, FailureCause cause, long now);

    void release(Call call);

    void reviewed();
  }

  private final Loop loop;
  private final Host host;
  private final Map<Call, FailureCause> waiting = new LinkedHashMap<>();
  private boolean reviewing;
  private long since;
  private long nextProbeAt;
  private int probeBytes;

  SizeWaits(Loop loop, Host host) {
    this.loop = loop;
    this.host = host;
  }

  void add(Call call, FailureCause cause) {
    waiting.put(call, cause);
    if (!reviewing) {
      reviewing = true;
      since = loop.nanos();
      nextProbeAt = since + SHORTEST_PROBE_GAP;
      loop.schedule(this::review, REVIEW_EVERY);
    }
  }

  void forget(Call call) {
    if (!waiting.isEmpty()) {
      waiting.remove(call);
    }
  }

  /** How long a probe that is due should be, or 0. */
  int probeBytes() {
    return probeBytes;
  }

  void probeEnded(long bytes) {
    probeBytes = bytes >= probeBytes ? 0 : probeBytes;
  }

  private void review() {
    long now = loop.nanos();
    int waited = waiting.size();
    for (Call call : List.copyOf(waiting.keySet())) {
      if (waiting.get(call) instanceof FailureCause cause && !host.keepsWaiting(call, cause, now)) {
        waiting.remove(call);
        host.release(call);
      }
    }
    reviewing = !waiting.isEmpty();
    if (!reviewing) {
      probeBytes = 0;
    } else {
      loop.schedule(this::review, REVIEW_EVERY);
      if (waiting.size() < waited) {
        // The spell may be over for all, and one answer to the longest would show it.
        since = now;
        nextProbeAt = now + SHORTEST_PROBE_GAP;
        probeBytes = waiting.keySet().stream().mapToInt(Call::textBytes).max().orElse(0);
      } else if (now >= nextProbeAt) {
        nextProbeAt = now + Math.clamp((now - since) / 4, SHORTEST_PROBE_GAP, LONGEST_PROBE_GAP);
        probeBytes = waiting.keySet().stream().mapToInt(Call::textBytes).min().orElse(0);
      }
    }
    host.reviewed();
  }
}
