package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.refresh.ViewRows;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.iceberg.RowIdentity;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes the rows of some of a table's files again, into as few as their partitions allow. */
public final class Compaction {
  private Compaction() {}

  /** OPTIMIZE, and that part of VACUUM. */
  public static void tidy(StatementScope scope, RelationEntry relation, Table table) {
    List<String> untidy = table.untidyFiles();
    ViewFiles.Pieces last =
        relation
            .materialized()
            .map(view -> new ViewFiles(scope.services()).read(view.pieces()))
            .orElse(ViewFiles.Pieces.NONE);
    if (relation.materialized().isEmpty()) {
      merge(scope, table, untidy);
    } else if (!last.holdRandomAnswers()) {
      // A refresh in pieces keeps rows by their files, and computes those of a merged file again.
      mergeTraced(scope, table, untidy);
    } else if (!untidy.isEmpty()) {
      scope.remark(
          "the files of \"%s\" stay apart, so that its next refresh keeps any random answers in them"
              .formatted(relation.name()));
    }
  }

  private static void mergeTraced(StatementScope scope, Table view, List<String> files) {
    if (!files.isEmpty()) {
      var stored = new ViewRows(view.source());
      var queries = new Queries(scope);
      PlannedQuery copy =
          queries.plan(
              stored.copyOf(stored.places().inFiles(files).rows()),
              view.writeTarget(RowIdentity.WITH_TRACE),
              Long.MAX_VALUE);
      scope.transaction().changeTables().replace(view.name(), files, queries.write(copy, Map.of()));
    }
  }

  public static void merge(StatementScope scope, Table table, List<String> files) {
    if (files.isEmpty()) {
      return;
    }
    List<Variable> columns =
        table.columns().stream().map(column -> new Variable(column.name(), column.type())).toList();
    var file = new Variable("file", SqlType.TEXT);
    List<Integer> positions =
        IntStream.concat(IntStream.range(0, columns.size()), IntStream.of(Scan.FILE_PATH))
            .boxed()
            .toList();
    var scan =
        new Rel.Scan(
            table.source(), Stream.concat(columns.stream(), Stream.of(file)).toList(), positions);
    List<Term> candidates = new ArrayList<>(List.of(file));
    files.forEach(name -> candidates.add(new Term.Literal(SqlType.TEXT, name)));
    var small = new Rel.Filter(scan, new Term.Special(Expr.Form.IN, candidates, SqlType.BOOLEAN));
    List<WrittenFile> written =
        new Queries(scope)
            .write(
                RowOrigins.withIdentity(new Query(small, List.copyOf(columns))), table, Map.of());
    scope.transaction().changeTables().replace(table.name(), files, written);
  }
}
