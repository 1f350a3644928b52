package dev.lanternfish.planner;

import static dev.lanternfish.planner.RuleTester.pass;

import org.junit.jupiter.api.Test;

class RewriteRulesTest {
  private static final String UNMATCHED =
      "SELECT id FROM tickets LEFT JOIN teams ON %s WHERE team_id IS NULL";

  @Test
  void aTopKMovesBelowTheValuesThatItDoesNotNeed() {
    pass(
            "PushDownLimits",
            "SELECT * FROM (SELECT id, ai_summarize(body) FROM tickets) t ORDER BY id LIMIT 5")
        .gives("ai_summarize(body)", "Limit 5", "Sort by id");
  }

  @Test
  void twoLimitsBecomeOne() {
    pass("PushDownLimits", "SELECT * FROM (SELECT id FROM tickets LIMIT 10) t LIMIT 5 OFFSET 7")
        .gives("Limit 3 offset 7");
  }

  @Test
  void aLimitStaysAboveAFilter() {
    pass("PushDownLimits", "SELECT id FROM tickets WHERE ai_filter(body, 'Late?') LIMIT 5")
        .doesNotFire();
  }

  @Test
  void distinctConstantsNeedOneRow() {
    pass("DropConstantKeys", "SELECT DISTINCT 1 FROM tickets").gives("Limit 1", "Scan tickets");
  }

  @Test
  void aRandomKeyIsNoConstant() {
    pass("DropConstantKeys", "SELECT DISTINCT random() FROM tickets").doesNotFire();
  }

  @Test
  void aUnionBecomesGroupsOfAUnionAll() {
    pass("LowerSetOperations", "SELECT team FROM tickets UNION SELECT team_id FROM teams")
        .gives("Aggregate", "UNION_ALL");
  }

  @Test
  void aFilterMovesBelowAJoin() {
    pass(
            "PushDownFilters",
            "SELECT id FROM tickets JOIN teams ON team = team_id WHERE status = 'open'")
        .gives("Join INNER", "Filter =(status, open)", "Scan tickets");
  }

  @Test
  void aFilterStaysAboveALimit() {
    pass("PushDownFilters", "SELECT * FROM (SELECT id FROM tickets LIMIT 5) t WHERE id > 2")
        .doesNotFire();
  }

  @Test
  void rowsThatAModelLeavesUnmatchedComeFromAnAntiJoin() {
    pass("UnmatchedToAnti", UNMATCHED.formatted("ai_filter(body, topic)"))
        .gives("Join ANTI", "Join LEFT");
  }

  @Test
  void aJoinWithoutCallsNeedsNoAntiJoin() {
    pass("UnmatchedToAnti", UNMATCHED.formatted("status = topic")).doesNotFire();
  }

  @Test
  void aLiftedCallTakesItsGuardAlong() {
    pass("LiftCalls", "SELECT CASE WHEN id > 5 THEN ai_summarize(body) END FROM tickets")
        .gives("Calls ai_summarize(body) when", ">(id, 5)");
  }

  @Test
  void aLimitStopsAModelPredicate() {
    pass("PaceCalls", "SELECT id FROM tickets WHERE ai_filter(body, 'Late?') LIMIT 5")
        .gives("Limit 5", "Calls ai_filter(body, Late?) stopped");
  }

  @Test
  void aLimitCannotStopTheCallsThatItSortsBy() {
    pass("PaceCalls", "SELECT id FROM tickets ORDER BY ai_score(body, 'Late?') LIMIT 5")
        .doesNotFire();
  }
}
