package dev.lanternfish.gateway.http;

import io.netty.util.AsciiString;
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

  private static final String JETTY = "Jetty";

  private final String gateway;
  private long pingSpacing = FIRST_PING_SPACING;
  private boolean stopsAbortedCalls = true;
  private boolean echoesResets;
  private boolean saysContinue = true;
  private boolean hasAnsweredAfterContinue;
  private boolean mayExpectAgain = true;

  Habits(String gateway) {
    this.gateway = gateway;
  }

  long pingSpacing() {
    return pingSpacing;
  }

  /** A connection that sent PINGs at that spacing was taken for a flood. */
  void toldToCalmDown(long spacing) {
    echoesResets = true;
    pingSpacing = Math.clamp(4 * spacing, pingSpacing, LONGEST_PING_SPACING);
    LOG.warn(
        "gateway {} closed a connection for too many frames; PINGs are now {} ms apart",
        gateway,
        TimeUnit.NANOSECONDS.toMillis(pingSpacing));
  }

  /** LiteLLM goes on with a call whose client has hung up, and keeps its slot for it. */
  void saw(Function<String, @Nullable CharSequence> headers) {
    stopsAbortedCalls &= headers.apply("x-litellm-call-id") == null;
    echoesResets =
        echoesResets
            || (headers.apply("server") instanceof CharSequence name
                && AsciiString.regionMatches(name, false, 0, JETTY, 0, JETTY.length()));
  }

  /** Whether it is Jetty, or has complained as one that hides its name would. */
  boolean echoesResets() {
    return echoesResets;
  }

  /** Whether "Expect: 100-continue" draws a sign of a request's arrival, as far as is known. */
  boolean saysContinue() {
    return saysContinue;
  }

  /** Notes the reply to a request with that header, which a server need not heed. */
  void expectationEnded(boolean continued, int status) {
    if (status == 200) {
      hasAnsweredAfterContinue |= continued;
      saysContinue = continued;
      mayExpectAgain = false;
    } else if (status == 417) {
      saysContinue = false;
      mayExpectAgain = false;
    } else if (status != 429) {
      expectationFailed();
    }
  }

  /** A firewall or a front end may fail every request with that header, in any way. */
  void expectationFailed() {
    saysContinue &= hasAnsweredAfterContinue;
  }

  /** The failure may have been a row's or an outage's, so the header gets one more try. */
  void answeredWithoutExpectation() {
    saysContinue |= mayExpectAgain;
    mayExpectAgain = false;
  }

  boolean stopsAbortedCalls() {
    return stopsAbortedCalls;
  }
}
