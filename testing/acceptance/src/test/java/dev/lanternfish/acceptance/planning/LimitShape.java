package dev.lanternfish.acceptance.planning;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Operators, one on top of the other, under a LIMIT. Each takes and gives the columns {@code a}, an
 * id of {@code items}, and {@code b}, a text. Each call is about one id, so the promise's bound
 * follows from the ids alone. The model must accept every text.
 *
 * <p>No operator or ending may be removed because it makes too many calls.
 *
 * @param operators lowest first
 */
record LimitShape(List<Operator> operators, Ending ending) {
  static final int ITEMS = 240;
  static final int COUNT = 5;

  /** Which ids an operator's answers reject. */
  private enum Rejects {
    /** Its answers are values. */
    NONE("true"),
    FEW("%s %% 7 <> 3"),
    MOST("%s %% 37 = 2");

    final String passes;

    Rejects(String passes) {
      this.passes = passes;
    }

    boolean test(int id) {
      return switch (this) {
        case NONE -> false;
        case FEW -> id % 7 == 3;
        case MOST -> id % 37 != 2;
      };
    }
  }

  /** In its SQL, IN_ROWS is its input, and PASSES, DRAWS and ANSWER are calls about an id. */
  enum Operator {
    FILTER(Rejects.FEW, "SELECT a, b FROM IN_ROWS WHERE PASSES(a)"),
    RARE_FILTER(Rejects.MOST, "SELECT a, b FROM IN_ROWS WHERE PASSES(a)"),
    PROJECT(Rejects.NONE, "SELECT a, b || ANSWER(a) AS b FROM IN_ROWS"),
    EXISTS(
        Rejects.FEW,
        "SELECT a, b FROM IN_ROWS WHERE EXISTS (SELECT FROM items WHERE id = a AND PASSES(id))"),
    NOT_EXISTS(
        Rejects.FEW,
        "SELECT a, b FROM IN_ROWS WHERE NOT EXISTS (SELECT FROM items WHERE id = a AND NOT PASSES(id))"),
    RANDOM_IN(
        Rejects.FEW, "SELECT a, b FROM IN_ROWS WHERE a IN (SELECT id FROM items WHERE DRAWS(id))"),
    GROUP(Rejects.NONE, "SELECT a, max(b || ANSWER(a)) AS b FROM IN_ROWS GROUP BY a"),
    JOINED_GROUP(
        Rejects.NONE,
        "SELECT a, b || c AS b FROM IN_ROWS, LATERAL (SELECT max(ANSWER(id)) AS c FROM items WHERE id = a) g"),
    LAG(Rejects.NONE, "SELECT a, lag(ANSWER(a)) OVER (ORDER BY a) AS b FROM IN_ROWS"),
    RANK(Rejects.NONE, "SELECT a, b || rank() OVER (PARTITION BY a ORDER BY a) AS b FROM IN_ROWS"),
    JOIN(Rejects.FEW, "SELECT a, b FROM IN_ROWS JOIN items ON id = a AND PASSES(id)"),
    LEFT_JOIN(
        Rejects.FEW,
        "SELECT a, b || id AS b FROM IN_ROWS LEFT JOIN (SELECT id FROM items WHERE PASSES(id)) p ON id = a"),
    FULL_JOIN(
        Rejects.FEW,
        "SELECT a, b || id AS b FROM IN_ROWS FULL JOIN (SELECT id FROM items WHERE PASSES(id)) p ON id = a"),
    UNION_ALL(
        Rejects.FEW,
        "SELECT a, b FROM IN_ROWS UNION ALL SELECT id, 'more' FROM items WHERE PASSES(id)"),
    RARE_BRANCH(
        Rejects.MOST,
        "SELECT a, b FROM IN_ROWS UNION ALL SELECT id, 'rare' FROM items i WHERE EXISTS (SELECT FROM items WHERE id = i.id AND PASSES(id))"),
    UNION(
        Rejects.FEW,
        "SELECT a, 'either' AS b FROM (SELECT a FROM IN_ROWS UNION SELECT id FROM items WHERE PASSES(id)) s"),
    INTERSECT(
        Rejects.FEW,
        "SELECT a, 'both' AS b FROM (SELECT a FROM IN_ROWS INTERSECT SELECT id FROM items WHERE PASSES(id)) s"),
    EXCEPT(
        Rejects.NONE,
        "SELECT a, 'left' AS b FROM (SELECT a FROM IN_ROWS EXCEPT SELECT id FROM items WHERE id <= 100) s"),
    OFFSET(Rejects.NONE, "SELECT a, 'later' AS b FROM IN_ROWS ORDER BY a OFFSET 1"),
    ROW_COUNT(
        Rejects.FEW,
        "SELECT a, b FROM IN_ROWS, LATERAL (SELECT FROM items WHERE id = a AND PASSES(id) LIMIT 1 + a % 2) l");

    private final Rejects rejects;
    private final String sql;

    Operator(Rejects rejects, String sql) {
      this.rejects = rejects;
      this.sql = sql;
    }
  }

  enum Ending {
    UNORDERED("", 0),
    ASCENDING(" ORDER BY a", 0),
    NULLS_FIRST(" ORDER BY a DESC", 0),
    LATER_PAGE(" ORDER BY a", 60),
    /** The order of {@code a}, by a key that could fail. */
    QUOTIENT(" ORDER BY -1000000 / a", 0);

    final String order;
    final int offset;

    Ending(String order, int offset) {
      this.order = order;
      this.offset = offset;
    }
  }

  private static final Pattern CALL = Pattern.compile("(PASSES|DRAWS|ANSWER)\\((\\w+)\\)");

  static Stream<LimitShape> ofDepth(int depth) {
    return Lists.cartesianProduct(Collections.nCopies(depth, List.of(Operator.values()))).stream()
        .flatMap(stack -> Stream.of(Ending.values()).map(ending -> new LimitShape(stack, ending)));
  }

  /** What the gateway counts one operator's calls under. */
  static String tag(String run, int level) {
    return run + "x" + level;
  }

  String limited(String run) {
    return rows(run, true) + " LIMIT %d OFFSET %d".formatted(COUNT, ending.offset);
  }

  /** All its rows, with the model's answers computed by plain SQL. */
  String plain(String run) {
    return rows(run, false);
  }

  private String rows(String run, boolean asks) {
    String rows = "SELECT id AS a, 'item' AS b FROM items";
    for (int level = 0; level < operators.size(); level++) {
      Operator operator = operators.get(level);
      String tag = tag(run, level);
      rows =
          CALL.matcher(operator.sql)
              .replaceAll(call -> spell(call, operator.rejects, tag, asks))
              .replace("IN_ROWS", "(" + rows + ") r");
    }
    return "SELECT a, b FROM (" + rows + ") r" + ending.order;
  }

  private static String spell(MatchResult call, Rejects rejects, String tag, boolean asks) {
    String text = "'[tag:%s] ' || %s".formatted(tag, call.group(2));
    if (call.group(1).equals("ANSWER")) {
      return asks
          ? "ai_complete(%s)".formatted(text)
          : "('A' || left(encode(sha256(convert_to(%s, 'UTF8')), 'hex'), 16))".formatted(text);
    }
    String model = call.group(1).equals("DRAWS") ? LimitedQueries.WARM : "";
    String answer = asks ? "ai_filter(%s, 'Is it?'%s)".formatted(text, model) : "true";
    return "(%s = (%s))".formatted(answer, rejects.passes.formatted(call.group(2)));
  }

  /**
   * The most calls that the promise allows one operator. Where it is in doubt, this is generous.
   *
   * @param last the id of the last row, if the LIMIT was reached and that row has one
   */
  long mostCalls(int level, OptionalInt last, int slack) {
    if (operators.get(level).rejects == Rejects.NONE) {
      return (long) COUNT + slack;
    }
    if (isSortedByAnswers(last)) {
      return ITEMS;
    }
    long rejected =
        IntStream.rangeClosed(1, ITEMS)
            .filter(id -> mayBeMet(id, last))
            .filter(id -> operators.stream().anyMatch(each -> each.rejects.test(id)))
            .count();
    long neighbours =
        operators.stream().filter(each -> each == Operator.LAG || each == Operator.OFFSET).count();
    return rejected + neighbours + ending.offset + COUNT + slack;
  }

  private boolean mayBeMet(int id, OptionalInt last) {
    if (last.isEmpty() || ending == Ending.UNORDERED) {
      return true;
    }
    // These two need a row that sorts after the last.
    return ending == Ending.NULLS_FIRST
        ? id >= last.getAsInt()
            || operators.contains(Operator.LAG)
            || operators.contains(Operator.OFFSET)
        : id <= last.getAsInt();
  }

  /**
   * Whether answers decide which rows of a full join have a NULL key, and the LIMIT reaches those.
   */
  private boolean isSortedByAnswers(OptionalInt last) {
    return (ending == Ending.NULLS_FIRST || last.isEmpty())
        && operators.subList(0, Math.max(0, operators.lastIndexOf(Operator.FULL_JOIN))).stream()
            .anyMatch(below -> below.rejects != Rejects.NONE);
  }
}
