package dev.lanternfish.planner.keys;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.calls.CallSites;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Where a release before 0.6.0 may have stored a statement's random answers. Its calls look there
 * first, and copy what they find to the keys that {@link KeyRandomAnswers} gives them.
 */
public sealed interface EarlierKeys
    permits EarlierKeys.OfJob, EarlierKeys.InPieces, EarlierViewKeys {
  /** Takes a finished plan. */
  Rel addTo(Rel rel);

  /**
   * A view from before format 3 has no key to look under. It keeps its answers by keeping the
   * pieces of its last refresh, so its calls must stay on their scan.
   *
   * @param runs false for the plan that earlier releases made, whose calls have no keys. It only
   *     serves to recognise their pieces.
   */
  record InPieces(boolean runs) implements EarlierKeys {
    @Override
    public Rel addTo(Rel rel) {
      return runs
          ? rel
          : CallSites.mapCalls(
              rel,
              call ->
                  new Rel.CallValue(
                      call.site(),
                      call.guard(),
                      call.arguments(),
                      call.answer(),
                      call.error(),
                      call.written(),
                      List.of()));
    }

    /** Stands in for {@link KeyRandomAnswers} in a plan that is not run. */
    public static Rel withBlankKeys(Rel rel) {
      UnaryOperator<Term> blank =
          part ->
              part instanceof Term.ModelAnswer call && call.isRandom()
                  ? call.withRowKey(Terms.nullOf(SqlType.BYTEA))
                  : part;
      return SharedQueries.everywhere(
          rel,
          each ->
              Rels.rewrite(each, node -> Rels.mapTerms(node, term -> Terms.rewrite(term, blank))));
    }
  }

  /** A job knew a row by its place in the file that it was read from, which the scan supplies. */
  record OfJob() implements EarlierKeys {
    @Override
    public Rel addTo(Rel rel) {
      return CallSites.map(rel, site -> site.isRandom() ? site.withEarlierKeys() : site);
    }
  }
}
