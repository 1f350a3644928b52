package dev.lanternfish.engine.batch;

import com.google.common.collect.Sets;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.Window;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Leaves out the surveys of calls that the plan would never make, because they feed or follow a
 * join whose other side has no rows.
 */
public final class NeededSurveys {
  private final DistributedPlan plan;
  private final List<Rounds.Round> rounds;
  private final Map<Join, Boolean> hasRows = new IdentityHashMap<>();

  public NeededSurveys(DistributedPlan plan, List<Rounds.Round> rounds) {
    this.plan = plan;
    this.rounds = rounds;
  }

  /**
   * The earlier rounds must have ended.
   *
   * @param run runs a part of the plan, and says whether it gave a row
   */
  public List<DistributedPlan> of(Rounds.Round round, Predicate<DistributedPlan> run) {
    var walk = new Walk(round, run);
    walk.visit(plan.root(), plan.root().root());
    return IntStream.range(0, round.surveys().size())
        .filter(i -> walk.reached.contains(round.calls().get(i)))
        .filter(i -> !isKnownEmpty(round.calls().get(i)))
        .mapToObj(round.surveys()::get)
        .toList();
  }

  private boolean isKnownEmpty(PlanNode node) {
    return switch (node) {
      case Join join ->
          !hasRows.getOrDefault(join, true)
              || switch (join.kind()) {
                case RIGHT, FULL, RIGHT_ANTI -> false;
                default -> isKnownEmpty(join.left());
              }
              || (!join.keepsUnmatchedLeft() && isKnownEmpty(join.right()));
      case RemoteSource source ->
          source.fragments().stream().allMatch(id -> isKnownEmpty(plan.fragments().get(id).root()));
      case PlanNode.SameColumns _, Project _, ModelCall _, Window _ ->
          isKnownEmpty(node.inputs().getFirst());
      default -> false;
    };
  }

  private final class Walk {
    final Set<PlanNode> reached = Sets.newIdentityHashSet();
    private final Set<PlanNode> due = Sets.newIdentityHashSet();
    private final Set<PlanNode> unanswered = Sets.newIdentityHashSet();
    private final Predicate<DistributedPlan> run;

    Walk(Rounds.Round round, Predicate<DistributedPlan> run) {
      this.run = run;
      due.addAll(round.calls());
      rounds.stream()
          .dropWhile(each -> !each.key().equals(round.key()))
          .forEach(each -> unanswered.addAll(each.calls()));
    }

    void visit(Fragment fragment, PlanNode node) {
      if (!reached.add(node)) {
        return;
      }
      switch (node) {
        case RemoteSource source ->
            source.fragments().stream()
                .map(plan.fragments()::get)
                .forEach(input -> visit(input, input.root()));
        case Join join when stopsItsLeft(fragment, join) -> visit(fragment, join.right());
        default -> node.inputs().forEach(input -> visit(fragment, input));
      }
    }

    private boolean stopsItsLeft(Fragment fragment, Join join) {
      List<PlanNode> right = Rounds.below(plan, join.right()).toList();
      if (join.keepsUnmatchedLeft()
          || Rounds.below(plan, join.left()).noneMatch(due::contains)
          || right.stream().anyMatch(node -> unanswered.contains(node) || needsCoordinator(node))) {
        return false;
      }
      // Stopping at the first row would hang up on calls that are paid for.
      PlanNode rows =
          right.stream().anyMatch(ModelCall.class::isInstance)
              ? join.right()
              : new Limit(join.right(), 0, 1);
      return !hasRows.computeIfAbsent(
          join,
          _ -> run.test(Rounds.endingAt(plan, fragment, new Project(rows, List.of()), false)));
    }

    private static boolean needsCoordinator(PlanNode node) {
      return node instanceof Scan scan && scan.source() instanceof ScanSource.Coordinator;
    }
  }
}
