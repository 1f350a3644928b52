package dev.lanternfish.planner.load;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The nodes from a leaf up to the top of its query, through any WITH queries. Their levels count
 * from the leaf's 0.
 */
record Trail(Rel leaf, List<Link> links) {
  /** A node, and by which of its inputs the trail enters it. */
  record Link(Rel node, int input) {
    /** Whether a row needs no partner from the node's other input. */
    boolean keepsUnmatched() {
      return switch (node) {
        case Rel.Join join when input == 0 -> join.kind().keepsEveryLeftRow();
        case Rel.Join join -> join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.FULL;
        case Rel.SetOperation set ->
            switch (set.kind()) {
              case UNION, UNION_ALL -> true;
              case EXCEPT, EXCEPT_ALL -> input == 0;
              case INTERSECT, INTERSECT_ALL -> false;
            };
        default -> input == 0;
      };
    }

    boolean isUnion() {
      return node instanceof Rel.SetOperation set
          && (set.kind() == Rel.SetKind.UNION || set.kind() == Rel.SetKind.UNION_ALL);
    }
  }

  /** Rows, and the tags of the files that each comes from, with commas between them. */
  record Traced(Rel rel, Variable tags) {}

  static final Term COMMA = new Term.Literal(SqlType.TEXT, ",");

  Trail then(Rel node, int input) {
    return new Trail(leaf, append(links, new Link(node, input)));
  }

  int top() {
    return links.size();
  }

  Link link(int level) {
    return links.get(level - 1);
  }

  Rel node(int level) {
    return level == 0 ? leaf : link(level).node;
  }

  /** The level at which another trail with the same top joins this one. */
  int meeting(Trail other) {
    int depth = 0;
    while (link(top() - depth).input == other.link(other.top() - depth).input) {
      depth++;
    }
    return top() - depth;
  }

  /**
   * The rows of a level, given those of the leaf.
   *
   * @param adapt is applied to each node on the way
   */
  Traced trace(Traced start, int level, UnaryOperator<Rel> adapt) {
    Traced rows = start;
    for (Link link : links.subList(0, level)) {
      rows = through(adapt.apply(link.node), link.input, rows);
    }
    return rows;
  }

  private static Traced through(Rel node, int input, Traced rows) {
    return switch (node) {
      case Rel.Aggregate groups -> group(rows, groups.keys(), groups.calls());
      case Rel.Unary _ -> new Traced(Rels.withInput(node, rows.rel), rows.tags);
      case Rel.Join join ->
          new Traced(
              input == 0
                  ? Rels.rejoin(join, rows.rel, join.right())
                  : Rels.rejoin(join, join.left(), rows.rel),
              rows.tags);
      case Rel.Shared reader ->
          new Traced(
              Rels.compute(rows.rel, Assignment.zip(reader.variables(), reader.columns())),
              rows.tags);
      case Rel.SetOperation set when set.kind() == Rel.SetKind.UNION_ALL -> {
        Variable tags = rows.tags.fresh();
        List<Query> branches = new ArrayList<>(Lists.transform(set.branches(), Trail::untagged));
        branches.set(input, tagged(set.branches().get(input), rows));
        yield new Traced(
            new Rel.SetOperation(set.kind(), branches, append(set.variables(), tags)), tags);
      }
      case Rel.SetOperation set -> byValues(set, set.branches().get(input), rows);
      case Rel.Recursive recursive -> throughRounds(recursive, input, rows);
      case Rel.Scan _, Rel.Rows _, Rel.LastRound _ ->
          throw new IllegalArgumentException("a leaf has no input");
    };
  }

  private static Traced group(Traced rows, List<Assignment> keys, List<Rel.AggregateValue> calls) {
    Variable tags = rows.tags.fresh();
    var all =
        new Rel.AggregateValue(
            tags, "string_agg", List.of(rows.tags, COMMA), true, null, List.of());
    return new Traced(new Rel.Aggregate(rows.rel, keys, append(calls, all)), tags);
  }

  /** A row of the result comes from all the branch's rows that equal it. */
  private static Traced byValues(Rel.SetOperation set, Query branch, Traced rows) {
    List<Assignment> keys =
        branch.outputs().stream().map(output -> Assignment.of("key", output)).toList();
    Rel groups = Rels.copy(group(rows, keys, List.of()).rel, new HashMap<>());
    List<Variable> columns = Rels.defined(groups);
    List<Term> equal =
        Streams.zip(set.variables().stream(), columns.stream(), Logic::notDistinct).toList();
    return new Traced(
        new Rel.Join(JoinKind.LEFT, set, groups, Logic.and(equal)), columns.getLast());
  }

  /** The files of a first round's row pass on to the rows that follow from it. */
  private static Traced throughRounds(Rel.Recursive recursive, int input, Traced rows) {
    Query step = input == 0 ? untagged(recursive.step()) : tagged(recursive.step(), rows);
    if (input == 0
        && toLastRound(step.rel(), recursive.round()).orElse(null) instanceof Trail trail) {
      var last = (Rel.LastRound) trail.leaf;
      Variable earlier = rows.tags.fresh();
      Rel wider =
          new Rel.LastRound(
              last.round(),
              append(last.variables(), earlier),
              append(last.positions(), recursive.variables().size()));
      Traced next = trail.trace(new Traced(wider, earlier), trail.top(), node -> node);
      step = tagged(recursive.step(), next);
    }
    Variable tags = rows.tags.fresh();
    return new Traced(
        new Rel.Recursive(
            input == 0 ? tagged(recursive.start(), rows) : untagged(recursive.start()),
            step,
            append(recursive.variables(), tags),
            recursive.round(),
            recursive.repeat()),
        tags);
  }

  private static Optional<Trail> toLastRound(Rel rel, Variable round) {
    if (rel instanceof Rel.LastRound last && last.round().equals(round)) {
      return Optional.of(new Trail(rel, List.of()));
    }
    List<Rel> inputs = Rels.inputs(rel);
    return IntStream.range(0, inputs.size())
        .boxed()
        .flatMap(i -> toLastRound(inputs.get(i), round).map(trail -> trail.then(rel, i)).stream())
        .findFirst();
  }

  private static Query tagged(Query branch, Traced rows) {
    return new Query(rows.rel, append(branch.outputs(), rows.tags));
  }

  private static Query untagged(Query branch) {
    return new Query(branch.rel(), append(branch.outputs(), Terms.nullOf(SqlType.TEXT)));
  }

  static <T> List<T> append(List<? extends T> first, T last) {
    return ImmutableList.<T>builder().addAll(first).add(last).build();
  }
}
