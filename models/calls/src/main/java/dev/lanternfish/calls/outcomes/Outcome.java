package dev.lanternfish.calls.outcomes;

import dev.lanternfish.core.Json;
import dev.lanternfish.gateway.provider.Result;
import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;

/** A {@link Result} as a table keeps it. */
record Outcome(boolean failure, byte[] bytes) {
  static Outcome of(Result result) {
    return result instanceof Result.Value(byte[] value)
        ? new Outcome(false, value)
        : new Outcome(true, Json.write(result));
  }

  Result result() {
    return failure ? Json.read(bytes, Result.Failure.class) : new Result.Value(bytes);
  }

  /** Tells outcomes apart without their bytes. The lowest bit is set for a failure. */
  long digest() {
    return XxHash64.hash(Slices.wrappedBuffer(bytes)) << 1 | (failure ? 1 : 0);
  }

  static boolean isFailure(long digest) {
    return (digest & 1) == 1;
  }
}
