package dev.lanternfish.planner.algebra;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Hashes a salt and a row's {@link RowOrigins origin} to a number from 0 to 1. */
public final class OriginDraws {
  private static final Variable SCANNED = new Variable("draw", SqlType.DOUBLE);

  private OriginDraws() {}

  /** Independent for any two rows. */
  public static Term draw(List<Variable> origin, long salt) {
    return draw(
        origin, salt, file -> RowOrigins.isUniquelyNamedFile(file) ? file : wholePath(file), false);
  }

  /** A name for a file that includes its folders. */
  public static Term wholePath(Variable file) {
    return new Term.Call("sample_path", List.of(file), SqlType.TEXT);
  }

  /**
   * Takes the keys a name and a position at a time, and each pair's draw is the next one's salt.
   */
  public static Term draw(
      List<Variable> origin, long salt, Function<Variable, Term> fileName, boolean tellsNullApart) {
    Term unnamed = new Term.Literal(SqlType.TEXT, "");
    Deque<Variable> keys = new ArrayDeque<>(origin);
    Term draw = real(salt);
    do {
      Term name =
          keys.isEmpty() || isPosition(keys.peek())
              ? unnamed
              : Logic.coalesce(nameOf(keys.remove(), fileName), unnamed);
      if (tellsNullApart && isPosition(keys.peek())) {
        Term apart = Logic.choose(Logic.isNull(keys.element()), real(1), real(0));
        draw = new Term.Call("+", List.of(draw, apart), SqlType.DOUBLE);
      }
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
   * The same rows, whose origin has one draw in place of each scan's file and position. A join then
   * copies and hashes no file's name.
   */
  public static RowOrigins.Traced drawnAtScans(RowOrigins.Traced rows, long salt) {
    List<Variable> keys = new ArrayList<>(rows.keys());
    Rel rel =
        Rels.rewrite(
            rows.rel(),
            node -> {
              List<Variable> own =
                  node instanceof Rel.Scan scan
                      ? keys.stream().filter(scan.variables()::contains).toList()
                      : List.of();
              if (own.isEmpty()) {
                return node;
              }
              Assignment draw = new Assignment(SCANNED.fresh(), draw(own, salt));
              keys.set(keys.indexOf(own.getFirst()), draw.variable());
              keys.removeAll(own);
              return new Rel.Compute(node, List.of(draw));
            });
    return new RowOrigins.Traced(rel, List.copyOf(keys));
  }

  /** Whether {@link #drawnAtScans} made this key. */
  public static boolean isDrawOfScan(Variable key) {
    return key.origin() == SCANNED;
  }

  /** The draw of such an origin. For one scan's rows it equals {@link #draw}. */
  public static Term combine(List<Variable> origin, long salt) {
    if (origin.size() == 1 && isDrawOfScan(origin.getFirst())) {
      return origin.getFirst();
    }
    if (origin.isEmpty() || origin.stream().anyMatch(RowOrigins::isFile)) {
      return draw(origin, salt);
    }
    Term hash = new Term.Call("sample_group", List.copyOf(origin), SqlType.BIGINT);
    return new Term.Call("sample_draw", List.of(hash, Terms.bigint(salt)), SqlType.DOUBLE);
  }

  private static Term real(long value) {
    return new Term.Literal(SqlType.DOUBLE, (double) value);
  }

  private static boolean isPosition(@Nullable Variable key) {
    return key != null && key.type().equals(SqlType.BIGINT);
  }

  /** A stream reads only the last part of a path, so other keys lose their slashes first. */
  private static Term nameOf(Variable key, Function<Variable, Term> fileName) {
    return RowOrigins.isFile(key)
        ? fileName.apply(key)
        : new Term.Call(
            "md5",
            List.of(new Term.Call("quote_nullable", List.of(key), SqlType.TEXT)),
            SqlType.TEXT);
  }
}
