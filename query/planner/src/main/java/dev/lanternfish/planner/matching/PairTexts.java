package dev.lanternfish.planner.matching;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Likeness;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Each side's part of what a call sends about a pair: of {@code t.body || ' / ' || i.title}, they
 * are {@code t.body} and {@code i.title}.
 */
record PairTexts(Term left, Term right) {
  /** These send all of each argument, so a part holds nothing that the call itself leaves out. */
  private static final Set<String> CONCATENATIONS =
      Set.of("||", "concat", "concat_ws", "format", "lower", "upper", "btrim");

  /** Empty if a side has no part, or if the call mixes them in another way. */
  static Optional<PairTexts> of(Term.ModelAnswer call, Rel.Join join) {
    List<Term> parts =
        call.arguments().stream()
            .filter(argument -> argument.type().equals(SqlType.TEXT))
            .flatMap(PairTexts::parts)
            .toList();
    List<Term> left = over(join.left(), parts);
    List<Term> right = over(join.right(), parts);
    return left.isEmpty() || right.isEmpty() || left.size() + right.size() < parts.size()
        ? Optional.empty()
        : Optional.of(new PairTexts(joined(left), joined(right)));
  }

  private static Stream<Term> parts(Term term) {
    if (Terms.variables(term).isEmpty()) {
      return Stream.empty();
    }
    return term instanceof Term.Call call
            && CONCATENATIONS.contains(call.function())
            && call.type().equals(SqlType.TEXT)
        ? call.arguments().stream().flatMap(PairTexts::parts)
        : Stream.of(term);
  }

  private static List<Term> over(Rel side, List<Term> parts) {
    Set<Variable> columns = Rels.variables(side);
    return parts.stream().filter(part -> columns.containsAll(Terms.variables(part))).toList();
  }

  /** It is also computed for rows that have no partner, and must not fail there. */
  private static Term joined(List<Term> parts) {
    List<Term> arguments = new ArrayList<>(List.of(new Term.Literal(SqlType.TEXT, " ")));
    parts.forEach(part -> arguments.add(Terms.hasCalls(part) ? part : Terms.orNull(part)));
    return new Term.Call(
        "left",
        List.of(
            new Term.Call("concat_ws", arguments, SqlType.TEXT),
            new Term.Literal(SqlType.INTEGER, (long) Likeness.MOST_CHARACTERS)),
        SqlType.TEXT);
  }
}
