package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarkReadColumnsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT id, status FROM n                                                                   | id status
          SELECT coalesce(status, body) FROM n WHERE id NOT IN (SELECT id FROM n WHERE status = 'x') | id status body
          SELECT body FROM n WHERE id = (SELECT id FROM n ORDER BY status LIMIT 1)                   | id status body
          SELECT status FROM n UNION ALL SELECT body FROM n                                          | status body
          """)
  void eachScanKnowsWhatTheWholeStatementReads(String sql, String read) {
    Query bound =
        Planner.withNamedOutputs(
            Quillfield.bind("WITH n AS (SELECT * FROM tickets) " + sql, Quillfield.CONTEXT).query(),
            null);
    Rel load =
        SharedQueries.everywhere(
            bound.rel(), each -> Rels.rewrite(each, MarkReadColumnsTest::asOldFeed));

    Query plan = Quillfield.pipeline().finish(List.of(new Query(load, bound.outputs()))).getLast();

    assertThat(SharedQueries.relations(plan.rel()))
        .flatMap(Rels::allNodes)
        .filteredOn(Rel.Scan.class::isInstance)
        .map(scan -> (ScanSource.Files) ((Rel.Scan) scan).source())
        .isNotEmpty()
        .allSatisfy(
            files ->
                assertThat(files.columns())
                    .filteredOn(column -> files.has(Note.READ, column))
                    .map(Column::name)
                    .containsExactlyInAnyOrder(read.split(" ")));
  }

  private static Rel asOldFeed(Rel node) {
    if (!(node instanceof Rel.Scan scan)) {
      return node;
    }
    ScanSource table = scan.source();
    var files =
        new ScanSource.Files(
            table.name(), table.columns(), ScanSource.Format.CSV, List.of(), Map.of());
    for (Column column : table.columns()) {
      files = files.withOption(Note.MAY_BE_RENAMED.key(column), "");
    }
    return new Rel.Scan(files, scan.variables(), scan.positions());
  }
}
