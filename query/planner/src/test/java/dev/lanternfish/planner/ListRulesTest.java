package dev.lanternfish.planner;

import static dev.lanternfish.planner.RuleTester.pass;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListRulesTest {
  private static final String LISTS =
      " FROM tickets, (SELECT array_agg(topic) AS ls, array_agg(team_id) AS ids, string_agg(topic, ' ') AS words FROM teams) l";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ls, ids, ai_classify(body, ls)",
        "ls, ai_classify(body, ls || 'other'::text)",
        "ids, ai_extract(body, ls)",
        "ai_classify(body, ls[1:3])",
        "ai_summarize(body, instructions => ls::text)"
      })
  void aCallGetsASortedCopyOfItsOnlyList(String columns) {
    pass("SortQuestionLists", "SELECT " + columns + LISTS)
        .gives("array_agg(topic), array_agg(topic by topic)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ls, ai_classify(body, '{b,a}')",
        "ai_classify(body, ls, descriptions => '{a,b}')",
        "ai_classify(body, ls, instructions => ids::text)",
        "ids[ai_score(body, words)]",
        "ls[ai_score(body, ls::text)]",
        "ls[1:3], ai_classify(body, ls[1:3])",
        "ai_classify(body, array_shuffle(ls))",
        "ai_summarize(words)"
      })
  void noCopyIsSortedWherePositionsMayMatter(String columns) {
    pass("SortQuestionLists", "SELECT " + columns + LISTS).doesNotFire();
  }

  @Test
  void aCopyKeepsItsListsOwnOrderFirst() {
    pass(
            "SortQuestionLists",
            "SELECT ai_classify('a', ARRAY(SELECT topic FROM teams ORDER BY team_id DESC))")
        .gives("array_agg(topic by team_id DESC, topic)");
  }

  @Test
  void aCopyIsSharedWithItsList() {
    pass(
            "SortQuestionLists",
            "WITH l AS (SELECT array_agg(topic) ls FROM teams) SELECT ai_classify('a', l.ls), m.ls FROM l, l m")
        .gives("shared:", "array_agg(topic by topic)");
  }

  @Test
  void aListThatIsDrawnAtRandomIsNotCollectedTwice() {
    pass(
            "SortQuestionLists",
            "SELECT ai_classify('a', array_agg(topic) FILTER (WHERE random() < 0.5)) FROM teams")
        .doesNotFire();
  }

  @Test
  void aListBesideLabelsBreaksItsTiesByFileAndPosition() {
    pass("BreakListTies", "SELECT ids, ai_classify(body, ls)" + LISTS)
        .gives("array_agg(topic by topic), array_agg(team_id by file, position)");
  }

  @Test
  void aJoinsOriginIsLeftThenRightAndAGroupsIsItsKey() {
    pass(
            "BreakListTies",
            "SELECT array_agg(team), ai_classify('a', array_agg(topic)) FROM teams JOIN (SELECT DISTINCT team FROM tickets) t ON team = team_id")
        .gives("array_agg(team by file, position, team)");
  }

  @Test
  void aRankKeepsItsPeersWhenAWindowsListIsOrdered() {
    pass(
            "BreakListTies",
            "SELECT rank() OVER (), ai_classify('a', array_agg(topic) OVER ()) FROM teams")
        .gives("array_agg(topic)", "over [] by file, position", "Window rank() over []\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ids, ls", "ids, ai_summarize(words)", "ai_classify(body, ls)"})
  void tiesStayWhereNoQuestionTakesAListOrNoneCanShow(String columns) {
    pass("BreakListTies", "SELECT " + columns + LISTS).doesNotFire();
  }

  @Test
  void descriptionsFromAnotherUnorderedLimitAreRefused() {
    assertThatThrownBy(
            () ->
                pass(
                    "BreakListTies",
                    "SELECT ai_classify('a', ARRAY(SELECT topic FROM teams LIMIT 5), descriptions => ARRAY(SELECT upper(topic) FROM teams LIMIT 5))"))
        .hasMessageContaining("cannot be paired");
  }

  @Test
  void unnestedRowsFollowTheirOriginsOnlyForAQuestion() {
    String list = "ARRAY(SELECT unnest(ARRAY[topic]) FROM teams)";

    pass("SpellOutOrder", "SELECT ai_classify('a', " + list + ")")
        .gives("Sort by file, position, position");
    pass("SpellOutOrder", "SELECT " + list).gives("Sort by row, position", "Numbered");
  }

  @Test
  void aWindowsTextsAreSortedWithinTheirRanks() {
    pass(
            "SortWindowTexts",
            "SELECT ai_agg(body, 'Themes?') OVER (PARTITION BY team ORDER BY status) FROM tickets")
        .gives(
            "sort_ties(array_agg, ranks)",
            "array_agg(body), array_agg(rank)",
            "rank() over [team] by status");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ai_agg(body, 'Themes?')", "array_agg(body) OVER ()"})
  void otherListsOfTextsAreNotSortedAsAWindows(String column) {
    pass("SortWindowTexts", "SELECT " + column + " FROM tickets").doesNotFire();
  }

  @Test
  void aListIsTracedThroughRowsThatARecursionsStepShares() {
    pass(
            "SortQuestionLists",
            """
            WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL
              (WITH p AS (SELECT DISTINCT n FROM r) SELECT a.n + b.n FROM p a, p b WHERE a.n < 100))
            SELECT ai_classify('a', array_agg(n::text)) FROM r""")
        .gives("array_agg(CAST(n) by row, CAST(n))");
  }
}
