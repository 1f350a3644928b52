package dev.lanternfish.sql.bind;

import com.google.common.collect.Maps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.value.TimeWords;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression.UntypedLiteral;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The literals whose value depends on the session's time zone or clock. PostgreSQL reads those of a
 * view or a default once, when it is defined. We store text, so we write their values into it.
 */
final class TimeLiterals {
  private static final Set<Kind> READ_THE_CLOCK = Set.of(Kind.DATE, Kind.TIME, Kind.TIMESTAMP);

  private final Map<Term, UntypedLiteral> written = Maps.newIdentityHashMap();
  private final Map<UntypedLiteral, String> values =
      new TreeMap<>(Comparator.comparingInt(UntypedLiteral::start));
  private boolean recording;

  /** Notes literals from here on. Other statements than definitions have no use for that. */
  void record() {
    recording = true;
  }

  void noteWritten(Term untyped, UntypedLiteral literal) {
    if (recording) {
      written.put(untyped, literal);
    }
  }

  void noteRead(Term untyped, Term.Literal typed, ZoneId zone) {
    UntypedLiteral literal = written.get(untyped);
    if (literal == null || literal.text() == null || typed.value() == null) {
      return;
    }
    SqlType type = typed.type();
    Kind kind = (type.kind() == Kind.ARRAY ? type.elementType() : type).kind();
    if (kind == Kind.TIMESTAMPTZ
        || (READ_THE_CLOCK.contains(kind) && TimeWords.occurIn(literal.text()))) {
      String value = TextFormat.format(type, typed.value(), zone);
      if (!values.computeIfAbsent(literal, _ -> value).equals(value)) {
        throw SqlException.unsupported("storing a literal that is read as two kinds of time");
      }
    }
  }

  /** The text that was bound, with each such literal replaced by its value. */
  String settle(String sql) {
    StringBuilder settled = new StringBuilder();
    int copied = 0;
    for (var entry : values.entrySet()) {
      settled.append(sql, copied, entry.getKey().start());
      settled.append('\'').append(entry.getValue()).append('\'');
      copied = entry.getKey().end();
    }
    return settled.append(sql, copied, sql.length()).toString();
  }
}
