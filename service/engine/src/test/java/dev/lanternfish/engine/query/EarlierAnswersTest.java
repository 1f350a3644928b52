package dev.lanternfish.engine.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.catalog.RelationEntry.FilesKnownByName;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.keys.EarlierViewKeys;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which files keep the keys of 0.4.0, whose last refresh was at the time 10. */
class EarlierAnswersTest {
  private static ScanSource.File file(String path, long written) {
    return new ScanSource.File(path, 1, written);
  }

  private static void assertKnown(FilesKnownByName known, String... paths) {
    assertThat(known.paths())
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(paths).map(EarlierViewKeys::pathHash).toList());
  }

  @Test
  void aSubqueryOfTheSelectListIsARead() {
    var text = new Variable("t", SqlType.TEXT);
    var source = new ScanSource.Coordinator("rows", List.of(new Column("t", SqlType.TEXT)));
    var scan = new Rel.Scan(source, List.of(text), List.of(0));
    Term list = new Term.Subquery(Term.Subquery.Kind.ARRAY, scan, text);

    assertThat(EarlierAnswers.scans(new Query(Rel.ONE_ROW, List.of(list)))).containsExactly(scan);
  }

  @Test
  void theFirstRefreshLeavesOutOnlyNewerNamesakes() {
    var files = List.of(file("1/a", 5), file("2/a", 10), file("3/a", 11), file("3/b", 11));

    assertKnown(EarlierAnswers.first(List.of(files), 10), "1/a", "2/a", "3/b");
  }

  @Test
  void aLaterFileIsNeverAddedAndCostsItsNamesakeNothing() {
    FilesKnownByName known = EarlierAnswers.first(List.of(List.of(file("1/a", 5))), 10);
    var files = List.of(file("0/a", 3), file("1/a", 20), file("1/b", 3));

    assertKnown(EarlierAnswers.next(known, List.of(files)), "1/a");
  }

  @Test
  void aNamesakeGoesWhenItIsRewrittenButNotWhileItIsAway() {
    var before = List.of(file("1/a", 5), file("2/a", 5), file("3/a", 5));
    FilesKnownByName known = EarlierAnswers.first(List.of(before), 10);
    var files = List.of(file("2/a", 5), file("3/a", 20));

    assertKnown(EarlierAnswers.next(known, List.of(files)), "1/a", "2/a");
  }
}
