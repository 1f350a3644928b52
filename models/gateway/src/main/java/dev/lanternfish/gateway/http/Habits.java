package dev.lanternfish.gateway.http;

import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a client's connections have learned about the server that they lead to. */
final class Habits {
  private static final Logger LOG = LoggerFactory.getLogger(Habits.class);
  private static final long FIRST_PING_SPACING = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long LONGEST_PING_SPACING = TimeUnit.MILLISECONDS.toNanos(640);

  private final String gateway;
  private long pingSpacing = FIRST_PING_SPACING;
  private boolean stopsAbortedCalls = true;

  Habits(String gateway) {
    this.gateway = gateway;
  }

  long pingSpacing() {
    return pingSpacing;
  }

  /** A connection that sent PINGs at that spacing was taken for a flood. */
  void toldToCalmDown(long spacing) {
    pingSpacing = Math.clamp(4 * spacing, pingSpacing, LONGEST_PING_SPACING);
    LOG.warn(
        "gateway {} closed a connection for too many frames; PINGs are now {} ms apart",
        gateway,
        TimeUnit.NANOSECONDS.toMillis(pingSpacing));
  }

  /** LiteLLM goes on with a call whose client has hung up, and keeps its slot for it. */
  void saw(Function<String, @Nullable CharSequence> headers) {
    stopsAbortedCalls &= headers.apply("x-litellm-call-id") == null;
  }

  boolean stopsAbortedCalls() {
    return stopsAbortedCalls;
  }
}
