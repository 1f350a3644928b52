package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Distance;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.ColumnLineage.StoredColumn;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Makes the marks that let operators use a vector index. They change no value, and an operator that
 * cannot use one ignores it.
 *
 * @param codebooks gives that of a column's index
 * @param used is told the codebook of each mark
 */
public record IndexMarks(
    Function<StoredColumn, Optional<String>> codebooks, double recall, Consumer<String> used) {
  static boolean measures(Rel rel) {
    return allTerms(rel).anyMatch(term -> Terms.anyPart(term, IndexMarks::isMeasure));
  }

  static Stream<Term> allTerms(Rel rel) {
    return allNodes(rel)
        .flatMap(
            node ->
                Stream.concat(
                    Rels.terms(node).stream(),
                    Rels.subqueries(node).stream().map(Term.Subquery::value)));
  }

  static Stream<Rel> allNodes(Rel rel) {
    return SharedQueries.relations(rel).stream().flatMap(each -> Rels.allNodes(each).stream());
  }

  static boolean isMeasure(Term term) {
    return term instanceof Term.Call call && Distance.named(call.function()).isPresent();
  }

  static boolean seeksNearest(Term.Call measure, boolean largest) {
    return Distance.named(measure.function())
        .filter(named -> named.isSimilarity() == largest)
        .isPresent();
  }

  Term call(String function, List<Term> first, String codebook, SqlType type) {
    used.accept(codebook);
    List<Term> arguments = new ArrayList<>(first);
    arguments.add(new Term.Literal(SqlType.TEXT, codebook));
    arguments.add(new Term.Literal(SqlType.DOUBLE, recall));
    return new Term.Call(function, arguments, type);
  }

  static Rel everywhere(Rel plan, UnaryOperator<Rel> rule) {
    return SharedQueries.everywhere(plan, rel -> Rels.rewrite(rel, rule));
  }
}
