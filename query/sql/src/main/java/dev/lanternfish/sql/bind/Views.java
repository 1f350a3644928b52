package dev.lanternfish.sql.bind;

import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.parse.StatementParser;
import java.util.HashMap;
import java.util.Map;

/**
 * The views that one statement reads. All uses of a view see the same rows, as those of a WITH
 * query do, unless it draws random values or random answers, which each use draws anew.
 */
final class Views {
  private record Bound(CommonTable rows, boolean hides, Runnable noteReads) {}

  private final Map<Relation.View, Bound> bound = new HashMap<>();

  Output read(Relation.View view, Environment environment) {
    Findings findings = environment.findings();
    Bound known = bound.get(view);
    if (known == null) {
      int hiddenBefore = findings.hiddenSources();
      int drawsBefore = findings.draws().count();
      VolatileReads.Mark readsBefore = findings.volatileReads().mark();
      CommonTable rows = new CommonTable(findings, () -> expand(view, environment));
      if (findings.draws().count() > drawsBefore) {
        return rows.unshared();
      }
      known =
          new Bound(
              rows,
              findings.hiddenSources() > hiddenBefore,
              findings.volatileReads().repetition(readsBefore));
      bound.put(view, known);
    } else {
      known.noteReads().run();
      if (known.hides()) {
        findings.noteHiddenSource();
      }
    }
    return known.rows().read().computed();
  }

  private static Output expand(Relation.View view, Environment environment) {
    Scope inside =
        Scope.root(
            environment.forStoredText(environment.catalog().insideView(view), Parameters.none()));
    int hiddenBefore = environment.findings().hiddenSources();
    Output rows =
        QueryBinder.typed(StatementParser.parseQuery(view.sql()), inside)
            .renamed(view.name().name(), view.columnNames());
    // The select list stands above, so that only the rows which the user keeps compute it.
    return environment.findings().hiddenSources() > hiddenBefore
        ? rows.over(new Rel.Barrier(rows.rel(), true))
        : rows;
  }
}
