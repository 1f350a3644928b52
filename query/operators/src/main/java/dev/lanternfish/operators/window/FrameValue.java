package dev.lanternfish.operators.window;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** first_value, last_value and nth_value. */
record FrameValue(Window.Function call, CurrentRow row, Frames frames) implements WindowFunction {
  @Override
  public long lastRowNeeded() {
    return frames.lastRowNeeded();
  }

  @Override
  public boolean prepare() {
    return frames.seek();
  }

  @Override
  public @Nullable Object value() {
    List<Frames.Span> frame = frames.spans();
    Object wanted =
        switch (call.function()) {
          case "first_value" -> 1L;
          case "last_value" -> Math.max(1, frame.stream().mapToLong(Frames.Span::size).sum());
          default -> row.value(call.arguments().getLast());
        };
    if (!(wanted instanceof Long place)) {
      return null;
    }
    if (place <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION,
          "argument of nth_value must be greater than zero");
    }
    long skip = place - 1;
    for (Frames.Span span : frame) {
      if (skip < span.size()) {
        return row.rows().value(call.arguments().getFirst(), span.start() + skip);
      }
      skip -= span.size();
    }
    return null;
  }
}
