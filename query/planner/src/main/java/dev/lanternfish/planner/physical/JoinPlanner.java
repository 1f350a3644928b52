package dev.lanternfish.planner.physical;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.lanternfish.expr.library.Distance;
import dev.lanternfish.plan.Fragment.Placement;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks a join's keys, which side is held in memory, and how the two sides meet.
 *
 * @param trivialBytes below this, an exchange's fixed cost outweighs the bytes
 */
record JoinPlanner(FlowBuilder flows, Estimator estimator, int workers, double trivialBytes) {

  /**
   * The most keys that are sent ahead of a join, and the most of the other side's that they are.
   */
  private static final double MOST_SIFTING_KEYS = 2_000_000;

  private static final double MOST_SIFTING_SHARE = 0.25;

  private static final double FEW_SEARCHING_ROWS = 4000;

  private record Side(Flow flow, List<Variable> keys, double bytes, double rows, double distinct) {
    Side in(Flow moved) {
      return new Side(moved, keys, bytes, rows, distinct);
    }
  }

  Flow join(Rel.Join join, Flow left, Flow right, Set<Variable> needed) {
    return join(join, left, right, needed, left.node().isPaced());
  }

  private Flow join(
      Rel.Join join, Flow leftFlow, Flow rightFlow, Set<Variable> needed, boolean leftStays) {
    Set<Variable> leftColumns = Set.copyOf(leftFlow.columns());
    Set<Variable> rightColumns = Set.copyOf(rightFlow.columns());
    List<Term> conjuncts = Logic.conjuncts(join.condition());
    JoinKind kind = join.kind();
    List<Equality> keys = new ArrayList<>();
    List<Term> residual = new ArrayList<>();
    for (Term conjunct : conjuncts) {
      Optional<Equality> key = Equality.between(conjunct, leftColumns, rightColumns);
      boolean nullMatters = join.kind() == JoinKind.MARK && !Logic.isTwoValued(conjunct);
      if (key.isEmpty() || (nullMatters && conjuncts.size() > 1)) {
        residual.add(conjunct);
      } else {
        keys.add(key.get());
        kind = nullMatters ? JoinKind.IN_MARK : kind;
      }
    }
    Set<Variable> kept = Sets.union(needed, Terms.variables(residual));
    Side left = side(join.left(), leftFlow, kept, keys.stream().map(Equality::left).toList());
    Side right = side(join.right(), rightFlow, kept, keys.stream().map(Equality::right).toList());
    JoinKind swapped = swapped(kind);
    boolean swap =
        swapped != null
            && holdsLeftForIndex(residual, left, right).orElse(left.bytes < right.bytes)
            && (kind == JoinKind.INNER || (!keys.isEmpty() && right.bytes > trivialBytes));
    List<Boolean> nullsEqual = keys.stream().map(Equality::nullsEqual).toList();
    if (leftStays) {
      return build(kind, inOneTask(left, right), nullsEqual, residual, join);
    }
    return swap
        ? build(
            requireNonNull(swapped),
            meet(swapped, right, left, nullsEqual),
            nullsEqual,
            residual,
            join)
        : build(kind, meet(kind, left, right, nullsEqual), nullsEqual, residual, join);
  }

  /** The left rows stream past the right ones, in the one task that has them. */
  Flow inOrder(Rel.Join join, Flow left, Flow right, Set<Variable> needed) {
    return join(join, left, right, needed, true);
  }

  /** An inner join with no key, which may stop at so many pairs of each left row. */
  Flow firstPartners(Rel.Join join, Flow searching, Flow right, Term count) {
    Assignment enough = Assignment.of("enough", count);
    Flow left = flows.compute(searching, Set.copyOf(searching.columns()), List.of(enough));
    Sides sides =
        meet(
            JoinKind.INNER,
            side(join.left(), left, Set.copyOf(left.columns()), List.of()),
            side(join.right(), right, Set.copyOf(right.columns()), List.of()),
            List.of());
    Flow probe = sides.probe.flow;
    List<Variable> both = sides.columns();
    return flows.start(
        new Join(
            JoinKind.INNER,
            probe.node(),
            sides.build.flow.node(),
            List.of(),
            Terms.toExpr(join.condition(), both),
            probe.column(enough.variable())),
        both,
        probe.placement(),
        probe.hashedOn());
  }

  /**
   * An index helps to find each row's nearest only among held rows. So the searched side is held
   * even if it is the larger, unless so few rows search it that trying every pair is quicker.
   */
  private static Optional<Boolean> holdsLeftForIndex(List<Term> residual, Side left, Side right) {
    if (!residual.isEmpty()
        && residual.getLast() instanceof Term.Call(String name, List<Term> given, _)
        && name.equals(Distance.AMONG_BEST)
        && given.size() > 5
        && !given.get(3).equals(Terms.bigint(0))
        && given.getFirst().arguments().size() == 2) {
      Term owner = given.getFirst().arguments().get(given.get(4).equals(Logic.TRUE) ? 0 : 1);
      boolean rightOwns = Terms.uses(owner, right.flow.columns());
      return Optional.of(rightOwns)
          .filter(_ -> (rightOwns ? right : left).rows > FEW_SEARCHING_ROWS);
    }
    return Optional.empty();
  }

  private Side side(Rel rel, Flow flow, Set<Variable> kept, List<Term> keys) {
    Operands operands = flows.operands(flow, kept, keys);
    Estimate estimate = estimator.of(rel);
    return new Side(
        operands.flow(),
        operands.variables(keys),
        estimate.bytes(operands.flow().columns()),
        estimate.rows(),
        estimate.distinct(keys));
  }

  private static @Nullable JoinKind swapped(JoinKind kind) {
    return switch (kind) {
      case INNER, FULL -> kind;
      case LEFT -> JoinKind.RIGHT;
      case SEMI -> JoinKind.RIGHT_SEMI;
      case ANTI -> JoinKind.RIGHT_ANTI;
      default -> null;
    };
  }

  /** The streamed side and the held one, in one fragment. */
  private record Sides(Side probe, Side build) {
    List<Variable> columns() {
      return Stream.concat(probe.flow.columns().stream(), build.flow.columns().stream()).toList();
    }
  }

  private Sides meet(JoinKind kind, Side probe, Side build, List<Boolean> nullsEqual) {
    boolean hashable = !probe.keys.isEmpty() && kind != JoinKind.IN_MARK;
    if (!probe.flow.isDistributed()
        && (!hashable || !build.flow.isDistributed() || build.bytes <= Estimate.MAX_HELD_BYTES)) {
      return inOneTask(probe, build);
    }
    // With a copy of the build side in each task, no task knows which of its rows found no partner.
    boolean canBroadcast =
        !EnumSet.of(JoinKind.RIGHT, JoinKind.FULL, JoinKind.RIGHT_SEMI, JoinKind.RIGHT_ANTI)
            .contains(kind);
    boolean small =
        build.bytes <= trivialBytes
            || (build.bytes <= Estimate.MAX_HELD_BYTES
                && build.bytes * (workers - 1) <= probe.bytes
                && hashedKeys(probe).isEmpty());
    if (canBroadcast && (small || !hashable)) {
      return new Sides(
          probe, build.in(flows.send(build.flow, Partitioning.BROADCAST, Placement.WORKERS)));
    }
    if (!hashable) {
      return inOneTask(probe.in(flows.gather(probe.flow)), build);
    }
    return isWorthSifting(kind, probe, build)
        ? hashBoth(sift(probe, build, nullsEqual))
        : hashBoth(new Sides(probe, build));
  }

  private boolean isWorthSifting(JoinKind kind, Side probe, Side build) {
    return EnumSet.of(JoinKind.RIGHT, JoinKind.RIGHT_SEMI, JoinKind.RIGHT_ANTI).contains(kind)
        && probe.flow.isDistributed()
        && probe.flow.hasScan()
        && build.rows <= Math.min(MOST_SIFTING_KEYS, probe.distinct * MOST_SIFTING_SHARE)
        && build.rows * workers <= probe.rows
        && build.bytes <= Estimate.MAX_HELD_BYTES;
  }

  /**
   * Where a small build side cannot be broadcast, its keys can be. Then only the streamed rows that
   * have one of them are sent on, and their scan can skip the rest.
   *
   * <pre>
   * hash(big) RIGHT SEMI hash(small)  becomes  hash(big SEMI broadcast(keys of small)) RIGHT SEMI hash(small)
   * </pre>
   */
  private Sides sift(Side probe, Side build, List<Boolean> nullsEqual) {
    Supplier<Flow> held = flows.share(build.flow);
    Flow keys =
        flows.send(
            flows.compute(held.get(), Set.copyOf(build.keys), List.of()),
            Partitioning.BROADCAST,
            Placement.WORKERS);
    PlanNode sifted =
        new Join(
            JoinKind.SEMI,
            probe.flow.node(),
            keys.node(),
            keys(new Sides(probe, build.in(keys)), nullsEqual),
            null);
    return new Sides(
        probe.in(flows.then(probe.flow, sifted, probe.flow.columns())), build.in(held.get()));
  }

  private Sides hashBoth(Sides sides) {
    Side probe = sides.probe;
    Side build = sides.build;
    List<Integer> hashed =
        Stream.of(
                hashedKeys(probe),
                hashedKeys(build),
                IntStream.range(0, probe.keys.size()).boxed().toList())
            .filter(keys -> !keys.isEmpty())
            .findFirst()
            .orElseThrow();
    return new Sides(hashBy(probe, hashed), hashBy(build, hashed));
  }

  private Sides inOneTask(Side probe, Side build) {
    boolean together =
        probe.flow.placement() == build.flow.placement()
            && !(probe.flow.hasScan() && build.flow.hasScan());
    return new Sides(
        probe,
        together
            ? build
            : build.in(flows.send(build.flow, Partitioning.GATHER, probe.flow.placement())));
  }

  /** Which of the side's keys its rows are already hashed by, in the hash's order, or none. */
  private static List<Integer> hashedKeys(Side side) {
    List<Integer> keys = new ArrayList<>();
    for (Set<Variable> equal : side.flow.hashedOn()) {
      keys.add(Iterables.indexOf(side.keys, equal::contains));
    }
    return keys.contains(-1) ? List.of() : keys;
  }

  private Side hashBy(Side side, List<Integer> keys) {
    return hashedKeys(side).equals(keys)
        ? side
        : side.in(flows.hash(side.flow, keys.stream().map(side.keys::get).toList()));
  }

  private static List<Join.Key> keys(Sides sides, List<Boolean> nullsEqual) {
    return IntStream.range(0, nullsEqual.size())
        .mapToObj(
            i ->
                new Join.Key(
                    sides.probe.flow.column(sides.probe.keys.get(i)),
                    sides.build.flow.column(sides.build.keys.get(i)),
                    nullsEqual.get(i)))
        .toList();
  }

  private Flow build(
      JoinKind kind, Sides sides, List<Boolean> nullsEqual, List<Term> residual, Rel.Join join) {
    Flow probe = sides.probe.flow;
    Flow build = sides.build.flow;
    List<Join.Key> keys = keys(sides, nullsEqual);
    List<Variable> both = sides.columns();
    PlanNode node =
        new Join(
            kind,
            probe.node(),
            build.node(),
            keys,
            residual.isEmpty() ? null : Terms.toExpr(Logic.and(residual), both));
    List<Variable> columns =
        switch (kind) {
          case INNER, LEFT, RIGHT, FULL, SINGLE -> both;
          case RIGHT_SEMI, RIGHT_ANTI -> build.columns();
          case SEMI, ANTI, MARK, IN_MARK ->
              Stream.concat(probe.columns().stream(), Rels.defined(join).stream()).toList();
        };
    List<Set<Variable>> hashedOn =
        switch (kind) {
          case FULL -> List.of();
          case RIGHT, RIGHT_SEMI, RIGHT_ANTI -> build.hashedOn();
          default -> probe.hashedOn();
        };
    List<Assignment> equalKeys =
        IntStream.range(0, kind == JoinKind.INNER ? keys.size() : 0)
            .mapToObj(i -> new Assignment(sides.build.keys.get(i), sides.probe.keys.get(i)))
            .toList();
    return flows.start(node, columns, probe.placement(), hashedOn).withAliases(equalKeys);
  }
}
