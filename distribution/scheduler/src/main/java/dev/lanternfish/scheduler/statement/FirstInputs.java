package dev.lanternfish.scheduler.statement;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.call.FirstInput;
import dev.lanternfish.exec.call.KeptRows;
import dev.lanternfish.expr.aggregate.AggregateFunction;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Generate;
import dev.lanternfish.plan.GroupingSets;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.Recursion;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.RoundSource;
import dev.lanternfish.plan.RowIds;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.plan.ValueRows;
import dev.lanternfish.plan.Window;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the coordinator's calls under a LIMIT whose input is the same rows in every attempt. */
public final class FirstInputs {
  private FirstInputs() {}

  public static Map<ModelCall, FirstInput> of(DistributedPlan plan) {
    Map<ModelCall, FirstInput> inputs = new HashMap<>();
    for (Fragment fragment : plan.fragments()) {
      for (PlanNode node : fragment.root().descendants().toList()) {
        if (fragment.placement() == Fragment.Placement.COORDINATOR
            && node instanceof ModelCall call
            && (call.limit() != Limit.ALL || call.pace() != Pace.NONE)
            && repeats(plan, call.input())) {
          inputs.put(call, new FirstInput());
        }
      }
    }
    return Map.copyOf(inputs);
  }

  /**
   * The coordinator's LIMITs in a statement that calls models, and can be lost after its calls. A
   * query's last fragment needs no worker once it has its rows.
   */
  static Map<Limit, KeptRows> ofLimits(DistributedPlan plan) {
    Map<Limit, KeptRows> limits = new HashMap<>();
    boolean writes = plan.fragments().stream().anyMatch(fragment -> fragment.has(TableWrite.class));
    if (!plan.callSites().isEmpty()) {
      plan.fragments().stream()
          .filter(fragment -> writes || fragment.id() != plan.root().id())
          .filter(fragment -> fragment.placement() == Fragment.Placement.COORDINATOR)
          .flatMap(fragment -> fragment.root().descendants())
          .forEach(
              node -> {
                if (node instanceof Limit limit
                    && limit.count() != Limit.ALL
                    && standsAlone(plan, limit)) {
                  limits.put(limit, new KeptRows());
                }
              });
    }
    return Map.copyOf(limits);
  }

  /** Whether the rest of a replay agrees with any rows that an earlier attempt had here. */
  private static boolean standsAlone(DistributedPlan plan, PlanNode root) {
    return root.descendants()
        .allMatch(
            node ->
                switch (node) {
                  case ModelCall _, RowIds _, Recursion _, RoundSource _ -> false;
                  case Scan scan -> scan.source() instanceof ScanSource.Table;
                  case RemoteSource source ->
                      source.fragments().stream()
                          .map(plan.fragments()::get)
                          .allMatch(from -> !plan.isShared(from) && standsAlone(plan, from.root()));
                  default -> true;
                });
  }

  /** A limit can depend on the order in which its rows came. */
  private static boolean repeats(DistributedPlan plan, PlanNode root) {
    return root.descendants()
        .allMatch(
            node ->
                switch (node) {
                  case Scan scan -> scan.source() instanceof ScanSource.Table;
                  case Filter filter -> repeats(filter.condition());
                  case Project project ->
                      project.expressions().stream().allMatch(FirstInputs::repeats);
                  case Join join -> repeats(join.residual());
                  case ValueRows values ->
                      values.rows().stream().flatMap(List::stream).allMatch(FirstInputs::repeats);
                  case Aggregate aggregate -> repeats(aggregate);
                  case Window window -> repeats(window);
                  case Generate generate ->
                      generate.functions().stream()
                          .flatMap(function -> function.arguments().stream())
                          .allMatch(FirstInputs::repeats);
                  case Sort _, GroupingSets _ -> true;
                  case RemoteSource source ->
                      source.fragments().stream()
                          .allMatch(id -> repeats(plan, plan.fragments().get(id).root()));
                  default -> false;
                });
  }

  /** Of equal values, a group or a DISTINCT keeps the spelling that comes first. */
  private static boolean repeats(Aggregate aggregate) {
    return aggregate.types().stream()
            .limit(aggregate.keys().size())
            .noneMatch(SqlType::hasSpellings)
        && aggregate.calls().stream()
            .allMatch(
                call ->
                    Functions.aggregate(call.function(), call.argumentTypes()).order()
                            == AggregateFunction.RowOrder.IGNORED
                        && !(call.distinct()
                            && call.argumentTypes().stream().anyMatch(SqlType::hasSpellings)));
  }

  /** Rows that tie may come in any order, which cannot show if they are equal in every column. */
  private static boolean repeats(Window window) {
    List<SqlType> types = window.input().types();
    Set<Integer> keys = new HashSet<>(window.partitionBy());
    window.orderBy().forEach(key -> keys.add(key.column()));
    return keys.size() == types.size() && types.stream().noneMatch(SqlType::hasSpellings);
  }

  private static boolean repeats(@Nullable Expr expr) {
    return expr == null || !Functions.draws(expr);
  }
}
