package dev.lanternfish.planner.algebra;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hashes a salt and a row's {@link RowOrigins origin} to a number from 0 to 1. */
public final class OriginDraws {
  private OriginDraws() {}

  /**
   * Takes the keys a name and a position at a time, and each pair's draw is the next one's salt.
   */
  public static Term draw(List<Variable> origin, long salt) {
    Term unnamed = new Term.Literal(SqlType.TEXT, "");
    Deque<Variable> keys = new ArrayDeque<>(origin);
    Term draw = new Term.Literal(SqlType.DOUBLE, (double) salt);
    do {
      Term name =
          keys.isEmpty() || isPosition(keys.peek())
              ? unnamed
              : Logic.coalesce(nameOf(keys.remove()), unnamed);
      Term position =
          isPosition(keys.peek())
              ? Logic.coalesce(keys.remove(), Terms.bigint(-1))
              : Terms.bigint(0);
      Term stream = new Term.Call("sample_stream", List.of(name, draw), SqlType.BIGINT);
      draw = new Term.Call("sample_draw", List.of(stream, position), SqlType.DOUBLE);
    } while (!keys.isEmpty());
    return draw;
  }

  /**
   * The same for the rows of one scan. For a longer origin it gives other draws, which hash no name
   * for each row. Keys of paid answers hold those of {@link #draw}, which therefore cannot change.
   */
  public static Term quickDraw(List<Variable> origin, long salt) {
    if (origin.isEmpty() || (origin.size() == 2 && RowOrigins.isFile(origin.getFirst()))) {
      return draw(origin, salt);
    }
    Term seed = new Term.Literal(SqlType.DOUBLE, (double) salt);
    List<Term> parts =
        origin.stream()
            .<Term>map(
                key ->
                    RowOrigins.isFile(key)
                        ? new Term.Call("sample_stream", List.of(key, seed), SqlType.BIGINT)
                        : key)
            .toList();
    Term hash = new Term.Call("sample_group", parts, SqlType.BIGINT);
    return new Term.Call("sample_draw", List.of(hash, Terms.bigint(salt)), SqlType.DOUBLE);
  }

  private static boolean isPosition(@Nullable Variable key) {
    return key != null && key.type().equals(SqlType.BIGINT);
  }

  /** A stream reads only the last part of a path, so any other key is hashed whole first. */
  private static Term nameOf(Variable key) {
    return RowOrigins.isFile(key)
        ? key
        : new Term.Call(
            "md5",
            List.of(new Term.Call("quote_nullable", List.of(key), SqlType.TEXT)),
            SqlType.TEXT);
  }
}
