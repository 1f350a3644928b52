package dev.lanternfish.scheduler.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a staged statement makes of its plan's fragments. */
class StagedPlansTest {
  private static final Gateway GATEWAY =
      new Gateway(
          "main",
          URI.create("http://unused"),
          new Quota(10, 0, 0, 0),
          null,
          Duration.ZERO,
          Gateway.Http.AUTO);
  private static final Model MODEL =
      new Model(
          "small", GATEWAY, Model.Kind.CHAT, "quill-small", 1, 1, 0, 0, 1, Duration.ofDays(1), 0);

  private static Fragment limitedCalls(int id, boolean limitRepeated) {
    var source =
        new ScanSource.Table("tickets", List.of(new Column("body", SqlType.TEXT)), "first");
    var ask =
        new Ask(
            new CallSite(id, ModelFunction.SUMMARIZE, MODEL),
            null,
            List.of(new Expr.ColumnRef(0, SqlType.TEXT)));
    var calls =
        new ModelCall(
            new Scan(source, List.of(0), null),
            List.of(new ModelCall.Step(List.of(ask), null)),
            List.of(1),
            false,
            Limit.ALL,
            Pace.EXACT);
    return new Fragment(
        id,
        new Limit(calls, 0, 400_000),
        Fragment.Placement.SINGLE,
        Partitioning.GATHER,
        limitRepeated);
  }

  private static boolean runsInPieces(Fragment fragment) {
    return !StagedPlan.stopsCallsEarly(
        new DistributedPlan(List.of(fragment), List.of(), Set.of(), 0));
  }

  @Test
  void piecesShareOutALimitOnlyIfItsReaderTrimsTheirRows() {
    assertThat(runsInPieces(limitedCalls(0, true))).isTrue();
    assertThat(runsInPieces(limitedCalls(0, false))).isFalse();
  }

  @Test
  @KnownBug(value = "K29", failure = "to be false but was true")
  void aJobWhoseLimitStopsCallsThroughAUnionRunsInPieces() {
    List<Fragment> branches = List.of(limitedCalls(0, false), limitedCalls(1, false));
    var union = new RemoteSource(List.of(0, 1), branches.getFirst().root().types(), List.of());
    var root =
        new Fragment(
            2, new Limit(union, 0, 400_000), Fragment.Placement.COORDINATOR, Partitioning.GATHER);
    var plan =
        new DistributedPlan(
            List.of(branches.getFirst(), branches.getLast(), root), List.of(), Set.of(), 0);
    assertThat(StagedPlan.stopsCallsEarly(plan)).isFalse();
  }

  @Test
  void aStageCountsInTheProgressByItsCalls() {
    List<Fragment> stages = List.of(limitedCalls(0, true), limitedCalls(1, true));
    var plan =
        new DistributedPlan(stages, List.of(), Set.of(), 61_000, List.of(1000.0, 60_000.0), 61_000);
    assertThat(plan.shareOfCalls(stages.getFirst())).isBetween(0.016, 0.017);
  }
}
