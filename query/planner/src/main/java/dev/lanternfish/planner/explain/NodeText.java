package dev.lanternfish.planner.explain;

import static java.util.stream.Collectors.joining;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.AggregateCall;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.Concatenation;
import dev.lanternfish.plan.Cutoff;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.FirstMatch;
import dev.lanternfish.plan.FirstRows;
import dev.lanternfish.plan.Generate;
import dev.lanternfish.plan.GroupGate;
import dev.lanternfish.plan.GroupingSets;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.KeepCandidates;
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
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.SumUpPartners;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.plan.TextIndex;
import dev.lanternfish.plan.TopK;
import dev.lanternfish.plan.TryCandidates;
import dev.lanternfish.plan.TryPartners;
import dev.lanternfish.plan.ValueRows;
import dev.lanternfish.plan.Window;
import dev.lanternfish.planner.physical.Annotations;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes single plan nodes. */
record NodeText(Annotations annotations, ZoneId zone) {
  static String count(double value) {
    return String.format(Locale.ROOT, "%.0f", value);
  }

  ExprText over(PlanNode node) {
    return new ExprText(annotations.columnNames(node), zone);
  }

  private static String indexesOf(Filter filter) {
    return filter.input() instanceof Scan scan
        ? TextIndex.filtering(filter.condition(), scan)
            .map(TextIndex::name)
            .distinct()
            .map(", by index %s"::formatted)
            .collect(joining())
        : "";
  }

  /** The node's heading, and then any lines of detail. */
  List<String> lines(PlanNode node) {
    ExprText in = over(node.inputs().isEmpty() ? node : node.inputs().getFirst());
    List<String> out = annotations.columnNames(node);
    return switch (node) {
      case ModelCall call -> modelCall(call, in);
      case Scan scan ->
          List.of("Scan " + scan.source().name() + " (" + String.join(", ", out) + ")");
      case ValueRows _ -> List.of("Values (" + String.join(", ", out) + ")");
      case Filter filter when filter.isBarrier() -> List.of("Barrier");
      case Filter filter -> List.of("Filter " + in.of(filter.condition()) + indexesOf(filter));
      case Project project ->
          List.of(
              "Project "
                  + IntStream.range(0, out.size())
                      .mapToObj(i -> named(out.get(i), in.of(project.expressions().get(i))))
                      .collect(joining(", ")));
      case Cutoff _ -> List.of("Limit by a computed count");
      case Limit limit ->
          List.of(
              "Limit "
                  + (limit.count() == Limit.ALL ? "ALL" : limit.count())
                  + (limit.offset() > 0 ? " offset " + limit.offset() : ""));
      case Sort sort ->
          List.of(
              "Sort by "
                  + in.order(sort.keys())
                  + clause(
                      ", already in order by ",
                      in.order(sort.keys().subList(0, sort.presorted()))));
      case GroupGate gate ->
          List.of(
              "Gate by "
                  + in.columns(gate.keys())
                  + clause(" with ties on ", in.columns(gate.ties())));
      case FirstRows first ->
          List.of(
              "FirstRows until "
                  + (GroupGate.below(first).count() == null ? first.count() : "enough")
                  + " of a group pass"
                  + manner(false, first.pace()));
      case FirstMatch match -> List.of("FirstMatch" + manner(match.keepOrder(), match.pace()));
      case TryCandidates _ -> List.of("Try candidates");
      case KeepCandidates kept ->
          List.of(
              "Keep candidates where "
                  + in.columns(List.of(kept.test()))
                  + manner(false, kept.pace()));
      case TryPartners tried ->
          List.of("Try partners until " + in.columns(List.of(tried.wanted())) + " pass");
      case SumUpPartners sums ->
          List.of(
              "Sum up partners where "
                  + in.columns(List.of(sums.test()))
                  + clause(
                      ": ",
                      sums.calls().stream().map(AggregateCall::function).collect(joining(", "))));
      case TopK top -> List.of("Top " + top.count() + " by " + in.order(top.keys()));
      case Aggregate aggregate -> List.of(aggregate(aggregate, in));
      case GroupingSets sets ->
          List.of(
              "GroupingSets "
                  + sets.sets().stream()
                      .map(set -> "(" + in.columns(set) + ")")
                      .collect(joining(", ")));
      case Join join -> List.of(join(join, in));
      case Window window ->
          List.of(
              "Window "
                  + window.functions().stream()
                      .map(
                          function ->
                              function.function() + "(" + in.columns(function.arguments()) + ")")
                      .collect(joining(", "))
                  + clause(" partition by ", in.columns(window.partitionBy()))
                  + clause(" order by ", in.order(window.orderBy())));
      case Generate generate ->
          List.of(
              "Generate "
                  + generate.functions().stream()
                      .map(
                          function ->
                              function.function() + "(" + in.list(function.arguments()) + ")")
                      .collect(joining(", ")));
      case Concatenation _ -> List.of("Union, one branch after another");
      case RowIds _ -> List.of("Number the rows");
      case Recursion recursion when recursion.eachRow() -> List.of("For each row");
      case Recursion recursion ->
          List.of("Recursion" + (recursion.distinct() ? ", dropping rows seen before" : ""));
      case RoundSource source ->
          List.of(
              "Read "
                  + source.sources().stream()
                      .map(
                          input ->
                              input == RoundSource.LAST_ROUND
                                  ? "the last round"
                                  : (input > 0 ? "invariant " : "part ") + Math.abs(input))
                      .collect(joining(" and ")));
      case TableWrite write -> List.of("Write " + write.target().name());
      case RemoteSource source ->
          List.of(
              source.fragments().size() > 1
                  ? "Union"
                  : "Receive" + clause(" merged by ", in.order(source.mergeKeys())));
    };
  }

  private static String manner(boolean keepOrder, Pace pace) {
    return (keepOrder ? " in order" : "") + (pace == Pace.NONE ? "" : " paced by the LIMIT");
  }

  private static String named(String name, String value) {
    return name.equals(value) ? name : name + " := " + value;
  }

  private static String clause(String words, String content) {
    return content.isEmpty() ? "" : words + content;
  }

  private static String aggregate(Aggregate aggregate, ExprText in) {
    boolean fromStates = aggregate.step() == Aggregate.Step.FINAL;
    String calls =
        aggregate.calls().stream()
            .map(
                call ->
                    call.function()
                        + (fromStates
                            ? ""
                            : "("
                                + (call.distinct() ? "DISTINCT " : "")
                                + in.columns(call.arguments())
                                + ")"))
            .collect(joining(", "));
    return "Aggregate"
        + (aggregate.step() == Aggregate.Step.SINGLE
            ? ""
            : " " + aggregate.step().name().toLowerCase(Locale.ROOT))
        + clause(" ", calls)
        + clause(" by ", in.columns(aggregate.keys()));
  }

  private String join(Join join, ExprText left) {
    List<String> right = annotations.columnNames(join.right());
    List<String> conditions = new ArrayList<>();
    join.keys()
        .forEach(
            key ->
                conditions.add(
                    left.names().get(key.left())
                        + (key.nullsEqual() ? " IS NOT DISTINCT FROM " : " = ")
                        + right.get(key.right())));
    if (join.residual() != null) {
      conditions.add("(" + left.followedBy(right).of(join.residual()) + ")");
    }
    return (join.keys().isEmpty() ? "NestedLoopJoin " : "HashJoin ")
        + join.kind().name().toLowerCase(Locale.ROOT).replace('_', ' ')
        + clause(" on ", String.join(" AND ", conditions))
        + (join.enough() == null ? "" : ", until each row has enough");
  }

  private static List<String> modelCall(ModelCall call, ExprText in) {
    ExprText wide =
        in.followedBy(
            call.asks().stream()
                .flatMap(ask -> Stream.of("answer#" + ask.site().id(), "error#" + ask.site().id()))
                .toList());
    List<String> lines = new ArrayList<>();
    lines.add(
        "ModelCall"
            + manner(call.keepOrder(), call.pace())
            + (call.limit() == Limit.ALL ? "" : " until " + call.limit() + " rows pass"));
    for (ModelCall.Step step : call.steps()) {
      for (Ask ask : step.asks()) {
        lines.add(
            "#"
                + ask.site().id()
                + " "
                + ask.site().function().sqlName()
                + "("
                + arguments(ask, wide)
                + ")"
                + (ask.guard() == null ? "" : " when " + wide.of(ask.guard())));
      }
      if (step.keep() != null) {
        lines.add("keep " + wide.of(step.keep()));
      }
    }
    return lines;
  }

  /** Each named argument follows the positional ones as a name and a value. */
  private static String arguments(Ask ask, ExprText text) {
    List<Expr> all = ask.site().withoutRowKey(ask.arguments());
    int positional = Math.min(all.size(), ask.site().function().parameterTypes().size());
    StringBuilder list = new StringBuilder(text.list(all.subList(0, positional)));
    for (int i = positional; i < all.size(); i += 2) {
      list.append(", ")
          .append(((Expr.Constant) all.get(i)).value())
          .append(" => ")
          .append(text.of(all.get(i + 1)));
    }
    return list.toString();
  }
}
