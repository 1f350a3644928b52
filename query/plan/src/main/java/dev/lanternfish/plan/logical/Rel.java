package dev.lanternfish.plan.logical;

import com.google.common.math.LongMath;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.Window.BoundKind;
import dev.lanternfish.plan.Window.Exclusion;
import dev.lanternfish.plan.Window.Unit;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A relation. Each node keeps the variables of its inputs and may add more, except for {@link
 * Aggregate}, {@link SetOperation} and {@link Recursive}, which put out only their own. Nothing
 * needs projecting away: the planner drops what is unused. Any term may hold model calls and
 * subqueries.
 */
public sealed interface Rel {
  /** What a query without FROM selects from. */
  Rel ONE_ROW = new Rows(List.of(), List.of(List.of()));

  /** A node with one input. */
  sealed interface Unary extends Rel {
    Rel input();
  }

  /**
   * Each variable is the source's column at the same index of {@code positions}, where a negative
   * one is hidden.
   */
  record Scan(ScanSource source, List<Variable> variables, List<Integer> positions)
      implements Rel {}

  /**
   * One reading of shared rows.
   *
   * @param columns for each variable, the query's column that it is
   * @param arguments for each of the query's parameters, the outer variable that it stands for
   */
  record Shared(
      SharedQuery query, List<Variable> variables, List<Variable> columns, List<Term> arguments)
      implements Rel {
    public Shared of(SharedQuery other) {
      return new Shared(other, variables, columns, arguments);
    }
  }

  /**
   * As {@link dev.lanternfish.plan.Recursion}. Both queries have an output for each variable.
   *
   * @param round has no value. It is an outer variable of whatever in the step differs from round
   *     to round.
   */
  record Recursive(Query start, Query step, List<Variable> variables, Variable round, Repeat repeat)
      implements Rel {
    public boolean distinct() {
      return repeat == Repeat.UNION;
    }
  }

  enum Repeat {
    UNION_ALL,
    UNION,
    /** As {@link dev.lanternfish.plan.Recursion#eachRow}. Only the planner uses it. */
    EACH_ROW
  }

  /** In the step of a {@link Recursive}, its columns at these positions in the round before. */
  record LastRound(Term round, List<Variable> variables, List<Integer> positions) implements Rel {}

  /**
   * Nothing above that could fail, or call a model, may be evaluated for a row that the input
   * leaves out.
   *
   * @param secret whether it stands on a view whose tables the user may not read
   * @param counted what counting has shown of its rows, or null if they may not be counted
   */
  record Barrier(Rel input, boolean secret, @Nullable RowCount counted) implements Unary {
    public Barrier(Rel input, boolean secret) {
      this(input, secret, null);
    }
  }

  /** Bounds on a number of rows. They only guide estimates. */
  record RowCount(long least, long most) {
    public static final RowCount UNKNOWN = new RowCount(0, Long.MAX_VALUE);
  }

  /** As {@link dev.lanternfish.plan.RowIds}. */
  record Numbered(Rel input, Variable id) implements Unary {}

  /** A VALUES list. */
  record Rows(List<Variable> variables, List<List<Term>> rows) implements Rel {}

  record Filter(Rel input, Term condition) implements Unary {}

  /** Adds variables. The assignments do not see each other. */
  record Compute(Rel input, List<Assignment> assignments) implements Unary {}

  /** GROUP BY, or with no calls DISTINCT. With no keys it gives one row even for an empty input. */
  record Aggregate(Rel input, List<Assignment> keys, List<AggregateValue> calls) implements Unary {
    public List<Term> keyValues() {
      return keys.stream().map(Assignment::value).toList();
    }
  }

  /**
   * As {@link dev.lanternfish.plan.AggregateCall}. {@code ai_agg} is not one: it is a model call on
   * an {@code array_agg} filtered to texts that are not NULL.
   */
  record AggregateValue(
      Variable variable,
      String function,
      List<Term> arguments,
      boolean distinct,
      @Nullable Term filter,
      List<Ordering> orderBy) {
    public AggregateValue withOrder(List<Ordering> keys) {
      return new AggregateValue(variable, function, arguments, distinct, filter, keys);
    }
  }

  /**
   * As {@link dev.lanternfish.plan.GroupingSets}. GROUPING SETS is an {@link Aggregate} directly
   * above this node, keyed by its keys' variables and the set's index. The planner sees to it that
   * an empty set has its row even for an empty input.
   *
   * @param sets each a list of indexes into {@code keys}
   */
  record Expand(Rel input, List<Assignment> keys, List<List<Integer>> sets, Variable setIndex)
      implements Unary {}

  /**
   * A join, which is lateral if the right side uses variables of the left.
   *
   * @param mark the variable that a MARK join adds, else null
   */
  record Join(JoinKind kind, Rel left, Rel right, Term condition, @Nullable Variable mark)
      implements Rel {
    public Join(JoinKind kind, Rel left, Rel right, Term condition) {
      this(kind, left, right, condition, null);
    }
  }

  /**
   * The order holds through any Compute, Filter, Generate and Limit above.
   *
   * @param presorted as in {@link dev.lanternfish.plan.Sort}; only the planner sets it
   */
  record Sort(Rel input, List<Ordering> orderBy, int presorted) implements Unary {
    public Sort(Rel input, List<Ordering> orderBy) {
      this(input, orderBy, 0);
    }
  }

  /**
   * A filter that may leave out the rows of a partition that follow the first {@code count} to
   * pass. Only the planner makes it, of a model predicate.
   *
   * @param count an integer that is the same in all rows of a partition. At least one row is kept.
   * @param withTies whether it also keeps the rows that tie with those
   */
  record FirstPassing(
      Rel input,
      Term condition,
      List<Term> partitionBy,
      List<Ordering> orderBy,
      Term count,
      boolean withTies)
      implements Unary {
    public OptionalLong constantCount() {
      return count instanceof Term.Literal(_, Long rows)
          ? OptionalLong.of(rows)
          : OptionalLong.empty();
    }
  }

  /**
   * A count of {@link Long#MAX_VALUE} is LIMIT ALL.
   *
   * @param passesDemand as in {@link dev.lanternfish.plan.Limit}; only the planner sets it
   */
  record Limit(Rel input, long offset, long count, boolean passesDemand) implements Unary {
    public Limit(Rel input, long offset, long count) {
      this(input, offset, count, false);
    }

    public boolean keepsAll() {
      return offset == 0 && count == Long.MAX_VALUE;
    }

    public long rowsRead() {
      return LongMath.saturatedAdd(offset, count);
    }
  }

  /**
   * Lets the calls below stop once the nodes above have all the rows that they keep, where that
   * number is not a constant. It may be left out.
   *
   * @param position numbers the rows
   * @param lacking how many of the rows that follow by that number are wanted, at least
   * @param wanted {@code number <= count}, true for every row that is kept and for the first
   */
  record Cutoff(Rel input, Term position, Term lacking, Term wanted) implements Unary {}

  record Window(Rel input, List<Term> partitionBy, List<Ordering> orderBy, List<WindowValue> calls)
      implements Unary {}

  /**
   * @param peerOrder the order in which it sees the rows that tie in the window's own. They stay
   *     peers.
   */
  record WindowValue(
      Variable variable,
      String function,
      List<Term> arguments,
      @Nullable Term filter,
      Frame frame,
      List<Ordering> peerOrder) {
    public WindowValue(
        Variable variable,
        String function,
        List<Term> arguments,
        @Nullable Term filter,
        Frame frame) {
      this(variable, function, arguments, filter, frame, List.of());
    }

    public WindowValue withPeerOrder(List<Ordering> order) {
      return new WindowValue(variable, function, arguments, filter, frame, order);
    }
  }

  record Frame(Unit unit, Bound start, Bound end, Exclusion exclusion) {
    public static final Frame DEFAULT =
        new Frame(
            Unit.RANGE,
            new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
            new Bound(BoundKind.CURRENT_ROW, null),
            Exclusion.NO_OTHERS);
  }

  /** The offset is as in {@link dev.lanternfish.plan.Window.Bound}. */
  record Bound(BoundKind kind, @Nullable Term offset) {}

  /** As {@link dev.lanternfish.plan.Generate}. In FROM, its input is {@link #ONE_ROW}. */
  record Generate(Rel input, List<Generator> functions, @Nullable Variable ordinal, boolean outer)
      implements Unary {}

  record Generator(String function, List<Term> arguments, List<Variable> variables) {}

  /**
   * Each branch has one output for each variable, of its type. EXCEPT and INTERSECT have two
   * branches.
   */
  record SetOperation(SetKind kind, List<Query> branches, List<Variable> variables) implements Rel {
    /** What each variable is in one branch. */
    public Map<Variable, Term> columnsOf(Query branch) {
      return IntStream.range(0, variables.size())
          .boxed()
          .collect(Collectors.toMap(variables::get, branch.outputs()::get));
    }
  }

  enum SetKind {
    UNION_ALL,
    UNION,
    INTERSECT_ALL,
    INTERSECT,
    EXCEPT_ALL,
    EXCEPT
  }

  /**
   * As {@link dev.lanternfish.plan.ModelCall}. Only the planner makes it, from the calls in terms.
   */
  record Calls(Rel input, List<CallStep> steps, long limit, Pace pace) implements Unary {
    /** Whether a LIMIT above stops them. */
    public boolean isStopped() {
      return limit != Long.MAX_VALUE || pace != Pace.NONE;
    }
  }

  /** As {@link dev.lanternfish.plan.TrialNode}. Only the planner makes these. */
  sealed interface OfTrials extends Unary {}

  /** As {@link dev.lanternfish.plan.TryCandidates}. */
  record TryCandidates(Rel input, List<Term> ties, Variable trial) implements OfTrials {}

  /** As {@link dev.lanternfish.plan.KeepCandidates}. */
  record KeepCandidates(Rel input, Term trial, Term test, Pace pace) implements OfTrials {}

  /** As {@link dev.lanternfish.plan.TryPartners}. */
  record TryPartners(
      Rel input,
      Term owner,
      Term size,
      Term wanted,
      @Nullable List<Term> sharedBy,
      Variable number,
      Variable trial)
      implements OfTrials {}

  /**
   * As {@link dev.lanternfish.plan.SumUpPartners}. No node above may use the variables of the
   * trials that it closes.
   */
  record SumUpPartners(
      Rel input, Term trial, Term test, Variable passes, Variable last, List<AggregateValue> calls)
      implements OfTrials {}

  record CallStep(List<CallValue> calls, @Nullable Term keep) {}

  /**
   * As {@link dev.lanternfish.plan.Ask}, except that a call that every row needs has the guard
   * true.
   *
   * @param written as in {@link Term.ModelAnswer}
   * @param rowKey the parts of a random call's {@link dev.lanternfish.core.model.RowKey}
   */
  record CallValue(
      CallSite site,
      Term guard,
      List<Term> arguments,
      Variable answer,
      Variable error,
      int written,
      List<Term> rowKey) {
    public CallValue at(CallSite other) {
      return new CallValue(other, guard, arguments, answer, error, written, rowKey);
    }

    public CallValue withEarlierKey(Term key) {
      return new CallValue(
          site.withEarlierKeys(),
          guard,
          arguments,
          answer,
          error,
          written,
          List.of(rowKey.getFirst(), key));
    }
  }
}
