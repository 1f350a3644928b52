package dev.lanternfish.calls.outcomes;

import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.gateway.provider.Result;
import java.util.Arrays;

/** An entry of a {@link CentralTable}: a call's result, and how the first row came by it. */
public record SourcedResult(Result result, Frame.Source source) {
  private static final Frame.Source[] SOURCES = Frame.Source.values();

  /** The source is the last byte. */
  static SourcedResult of(Outcome outcome) {
    int last = outcome.bytes().length - 1;
    return new SourcedResult(
        new Outcome(outcome.failure(), Arrays.copyOf(outcome.bytes(), last)).result(),
        SOURCES[outcome.bytes()[last]]);
  }

  Outcome outcome() {
    Outcome plain = Outcome.of(result);
    byte[] bytes = Arrays.copyOf(plain.bytes(), plain.bytes().length + 1);
    bytes[bytes.length - 1] = (byte) source.ordinal();
    return new Outcome(plain.failure(), bytes);
  }
}
