package dev.lanternfish.sql.bind;

import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.parse.StatementParser;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The views that one statement reads. All uses of a view see the same rows, as those of a WITH
 * query do, unless it draws random values or random answers, which each use draws anew.
 */
final class Views {
  private record Bound(CommonTable rows, Runnable noteReads) {}

  private final Map<Relation.View, Bound> bound = new HashMap<>();

  /** Those that read something which the user may not. */
  private final Set<Relation.View> hiding = new HashSet<>();

  Output read(Relation.View view, Environment environment) {
    Output rows = rowsOf(view, environment);
    // A view that the user may read is a barrier already, and those over it hide nothing more.
    if (hiding.contains(view) && !environment.catalog().isOpenToUser(view)) {
      environment.findings().noteHiddenSource();
    }
    return rows;
  }

  private Output rowsOf(Relation.View view, Environment environment) {
    Findings findings = environment.findings();
    Bound known = bound.get(view);
    if (known == null) {
      int drawsBefore = findings.draws().count();
      VolatileReads.Mark readsBefore = findings.volatileReads().mark();
      CommonTable rows = new CommonTable(findings, () -> expand(view, environment));
      if (findings.draws().count() > drawsBefore) {
        return rows.unshared();
      }
      known = new Bound(rows, findings.volatileReads().repetition(readsBefore));
      bound.put(view, known);
    } else {
      known.noteReads().run();
    }
    return known.rows().read().computed();
  }

  private Output expand(Relation.View view, Environment environment) {
    Scope inside =
        Scope.root(
            environment.forStoredText(environment.catalog().insideView(view), Parameters.none()));
    boolean outerHides = environment.findings().swapHiddenSource(false);
    Output rows =
        QueryBinder.typed(StatementParser.parseQuery(view.sql()), inside)
            .renamed(view.name().name(), view.columnNames());
    if (!environment.findings().swapHiddenSource(outerHides)) {
      return rows;
    }
    hiding.add(view);
    environment.catalog().checkHidingView(view, rows.query());
    // The select list stands above, so that only the rows which the user keeps compute it.
    return rows.over(new Rel.Barrier(rows.rel(), true));
  }
}
