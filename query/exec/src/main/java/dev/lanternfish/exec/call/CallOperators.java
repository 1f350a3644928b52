package dev.lanternfish.exec.call;

import com.google.common.base.Suppliers;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.pipeline.OperatorPlanner;
import dev.lanternfish.exec.pipeline.TaskPlanner;
import dev.lanternfish.plan.GroupGate;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.TrialNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Plans a {@link ModelCall}: a bounded buffer ends the local pipeline, and a call pipeline starts.
 */
public final class CallOperators implements OperatorPlanner {
  private static final int MOST_DRIVERS = 4;

  private final CallEnvironment environment;

  private final GateFailures gateFailures;

  public CallOperators(CallEnvironment environment) {
    this(environment, new GateFailures());
  }

  public CallOperators(CallEnvironment environment, GateFailures gateFailures) {
    this.gateFailures = gateFailures;
    this.environment = environment;
  }

  @Override
  public Optional<Pipeline> plan(PlanNode node, TaskPlanner planner) {
    if (!(node instanceof ModelCall call)) {
      return Optional.empty();
    }
    ClientDemand demand = environment.demand().apply(call);
    Pipeline input = planner.plan(call.input());
    if (demand.rows() == Limit.ALL && isLimited(call.input())) {
      input.then(LimitBuffer.MINIMUM_BYTES, context -> new LimitBuffer(context.memory()));
    }
    Intake.Factory intake = planIntake(call, input);
    // Rows in a buffer would be hidden from the node below that counts those under way.
    boolean counted = call.input().isPaced() || call.input() instanceof GroupGate;

    GateFailures.Listener gate =
        call.input() instanceof GroupGate below
            ? gateFailures.of(below)
            : TrialNode.openerOf(call).map(gateFailures::of).orElse(null);
    boolean paced = call.pace() != Pace.NONE;
    boolean bounded = paced || call.limit() != Limit.ALL || demand.rows() != Limit.ALL;
    // A proxy answers faster than any quota would, so one driver's core would set the pace.
    int drivers =
        call.hasProxy() && !counted && !bounded && !call.keepOrder()
            ? Math.clamp(planner.drivers() / 2, 1, MOST_DRIVERS)
            : 1;
    Pipeline pipeline = counted ? input : planner.buffer(input, drivers);
    for (ModelCall phase : bounded ? phases(call) : List.of(call)) {
      Intake.Factory own = intake;
      intake = Intake.PLAIN;
      pipeline.then(
          CallOperator.MINIMUM_BYTES,
          context ->
              new CallOperator(
                  context,
                  phase,
                  paced ? new ClientDemand(0) : demand,
                  gate,
                  own,
                  environment,
                  drivers));
    }
    return Optional.of(drivers == 1 ? pipeline : planner.gather(pipeline));
  }

  /** Chooses the order in which the input's rows start, in this attempt and in a replay. */
  private Intake.Factory planIntake(ModelCall call, Pipeline input) {
    FirstInput first = environment.firstInputs().get(call);
    if (first == null) {
      return Intake.PLAIN;
    }
    SearchOrder order = environment.searchOrder();
    boolean learns = order.mayLearn() && SearchOrder.questionOf(call).isPresent();
    Supplier<FirstInput.Attempt> attempt = Suppliers.memoize(first::start);
    input.then(
        context ->
            new SameRowsFirst(attempt.get(), !learns, call.input().types(), context.memory()));
    return learns
        ? (route, task) -> new LearnedOrder(call, order, attempt.get(), route::firstTexts, task)
        : Intake.PLAIN;
  }

  private static boolean isLimited(PlanNode node) {
    return node instanceof Project project
        ? isLimited(project.input())
        : node instanceof Limit limit && limit.count() != Limit.ALL && !limit.passesDemand();
  }

  /**
   * Predicates may look at a few more rows than are wanted, but later steps must pay only for the
   * rows that leave. So they get an operator each.
   */
  private static List<ModelCall> phases(ModelCall call) {
    List<ModelCall.Step> steps = call.steps();
    int cut = steps.size();
    while (cut > 0 && steps.get(cut - 1).keep() == null) {
      cut--;
    }
    if (cut == 0 || cut == steps.size()) {
      return List.of(call);
    }
    List<ModelCall.Step> later = steps.subList(cut, steps.size());
    int columns =
        call.wideTypes().size() - 2 * later.stream().mapToInt(step -> step.asks().size()).sum();
    ModelCall predicates =
        new ModelCall(
            call.input(),
            steps.subList(0, cut),
            IntStream.range(0, columns).boxed().toList(),
            call.keepOrder(),
            call.limit(),
            call.pace());
    return List.of(
        predicates,
        new ModelCall(
            predicates, later, call.outputs(), call.keepOrder(), call.limit(), call.pace()));
  }
}
