package dev.lanternfish.engine.query;

import com.google.common.collect.Sets;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The terms of one statement that are results of functions which release a column. The binder
 * replaces a call by its function's body, so only a term's identity tells it from the same
 * expression written out. A copy that is not noted here keeps the column's rule.
 */
public final class ReleasedTerms {
  /** The oids of each term's functions. There are several if one only calls another. */
  private final Map<Term, Set<Integer>> functions = new IdentityHashMap<>();

  /** Returns a term of the same value that nothing else uses, since a body may be an argument. */
  Term note(Term result, int function) {
    Term own =
        switch (result) {
          case Term.Literal _ -> result;
          case Variable _ ->
              new Term.Special(
                  Expr.Form.COALESCE,
                  List.of(result, new Term.Literal(result.type(), null)),
                  result.type());
          case Term.Subquery it -> new Term.Subquery(it.kind(), it.query(), it.value());
          default -> result.mapArguments(UnaryOperator.identity());
        };
    functions.put(own, Set.copyOf(Sets.union(functionsOf(result), Set.of(function))));
    return own;
  }

  void noteCopy(Term original, Term copy) {
    if (functions.get(original) instanceof Set<Integer> known) {
      functions.put(copy, known);
    }
  }

  Set<Integer> functionsOf(Term term) {
    return functions.getOrDefault(term, Set.of());
  }
}
