package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InvariantsTest {
  private static final Query ONE_ROW = new Query(Rel.ONE_ROW, List.of());

  /** The pass is harmless until the phase has ended. */
  private static void assertBreaks(Phase phase, Pass pass, String breach) {
    Pipeline.run(pass, ONE_ROW, phase.earlier());

    assertThatThrownBy(() -> Pipeline.run(pass, ONE_ROW, Set.of(phase)))
        .hasMessageContainingAll("after " + pass.name(), breach);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NORMALIZE   | SELECT 1 UNION SELECT 2                                         | not UNION ALL
          NORMALIZE   | VALUES (ai_complete($$a$$)), ($$b$$)                            | VALUES hold a call
          DECORRELATE | SELECT (SELECT max(id) FROM tickets)                            | a subquery was left
          DECORRELATE | SELECT 1 FROM teams, LATERAL (TABLE tickets ORDER BY team_id) t | a join is lateral
          ORDER_JOINS | SELECT 1 FROM teams RIGHT JOIN tickets ON team = team_id        | a RIGHT join
          PLACE_CALLS | SELECT ai_summarize(body) FROM tickets                          | a model call was left
          """)
  void aPassThatUndoesAPhaseIsNamed(Phase phase, String sql, String breach) {
    Query unplanned =
        Planner.withNamedOutputs(Quillfield.bind(sql, Quillfield.CONTEXT).query(), null);

    assertBreaks(phase, new Pass("Undo", _ -> unplanned), breach);
  }

  @Test
  void callsWithACountNeedTheirLimit() {
    assertBreaks(
        Phase.PACE,
        Pass.whole(
            "DropLimit",
            rel -> new Rel.Filter(new Rel.Calls(rel, List.of(), 5, Pace.NONE), Logic.TRUE)),
        "no LIMIT");
  }

  @Test
  void noPassMayUseAVariableThatIsNotComputed() {
    Pass pass = Pass.whole("Stray", rel -> new Rel.Filter(rel, new Variable("x", SqlType.BOOLEAN)));

    assertThatThrownBy(() -> Pipeline.run(pass, ONE_ROW, Set.of()))
        .hasMessage("after Stray, x is used where it is not computed");
  }
}
