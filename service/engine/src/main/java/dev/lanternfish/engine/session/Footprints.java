package dev.lanternfish.engine.session;

import com.google.common.collect.Sets;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.sql.ParsedStatement;
import io.airlift.slice.Slice;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Estimates of the bytes that a session's objects take in the heap. */
final class Footprints {
  /** What an entry takes beside its contents. */
  static final int ENTRY_BYTES = 256;

  private Footprints() {}

  /** The JVM stores a text in one byte a character, unless one of them needs two. */
  static long of(String text) {
    return (text.chars().allMatch(unit -> unit <= 0xFF) ? 1L : 2L) * text.length();
  }

  /** The text is there twice, whole and as the tree's literals and names. */
  static long of(ParsedStatement parsed) {
    return 2 * of(parsed.text()) + (long) CancellationCheck.OBJECT_BYTES * parsed.tokens();
  }

  static long of(List<Expr.Constant> parameters) {
    return parameters.stream().mapToLong(parameter -> ofValue(parameter.value())).sum();
  }

  /** The values that these settings do not share with the earlier ones. */
  static long ofChanges(SessionSettings earlier, SessionSettings later) {
    return Sets.difference(values(later), values(earlier)).stream()
        .mapToLong(Footprints::ofValue)
        .sum();
  }

  static long of(SessionSettings settings) {
    return values(settings).stream().mapToLong(Footprints::ofValue).sum();
  }

  private static Set<String> values(SessionSettings settings) {
    Set<String> values = Sets.newIdentityHashSet();
    values.addAll(settings.kept().values().values());
    values.addAll(settings.effective().values().values());
    return values;
  }

  private static long ofValue(@Nullable Object value) {
    return CancellationCheck.OBJECT_BYTES
        + switch (value) {
          case String text -> of(text);
          case Slice bytes -> bytes.length();
          case List<?> items -> items.stream().mapToLong(Footprints::ofValue).sum();
          case null, default -> 0;
        };
  }
}
