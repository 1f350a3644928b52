package dev.lanternfish.tables.text;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.LargeStep;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lines whose first few thousand can be studied before they are read. */
public final class Lookahead implements Lines {
  private static final int MAX_LINES = 10_000;
  private static final int MAX_CHARACTERS = 2 << 20;

  private final Deque<Line> ahead = new ArrayDeque<>();
  private final Lines rest;

  public Lookahead(Lines lines) {
    rest = lines;
    try (var step = new LargeStep()) {
      for (long characters = 0, fields = 0;
          ahead.size() < MAX_LINES && characters < MAX_CHARACTERS; ) {
        Line line = lines.next();
        if (line == null) {
          break;
        }
        ahead.add(line);
        characters += line.characters();
        fields += line.fields().size();
        step.expect(2 * fields * CancellationCheck.OBJECT_BYTES);
      }
    }
  }

  /** The lines ahead that have not been read. */
  public List<Line> sample() {
    return List.copyOf(ahead);
  }

  public void skipThrough(long lineNumber) {
    ahead.removeIf(line -> line.number() <= lineNumber);
  }

  @Override
  public @Nullable Line next() {
    return ahead.isEmpty() ? rest.next() : ahead.remove();
  }
}
