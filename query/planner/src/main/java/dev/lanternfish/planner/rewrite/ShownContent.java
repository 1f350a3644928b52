package dev.lanternfish.planner.rewrite;

import com.google.common.collect.Comparators;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How much of a table's rows each value of a view can tell. */
final class ShownContent {
  /** From least to most. */
  enum Content {
    /** Constants, counts, ranks and a model's yes or no. */
    NOTHING,
    /** An answer, a total, or a value of a row that its own answer has let through. */
    DERIVED,
    ROW
  }

  private final Map<Variable, Content> contents = new HashMap<>();

  /** A union's column is defined once for each branch. */
  void define(Variable variable, Content content) {
    contents.merge(variable, content, Comparators::max);
  }

  Content of(List<Term> terms) {
    return terms.stream().map(this::of).reduce(Content.NOTHING, Comparators::max);
  }

  Content of(Term term) {
    return switch (term) {
      case Variable variable -> contents.getOrDefault(variable, Content.ROW);
      case Term.ModelAnswer _, Term.ModelError _ ->
          term.type().equals(SqlType.BOOLEAN) ? Content.NOTHING : Content.DERIVED;
      case Term.Let let -> of(let.body());
      case Term.Subquery subquery -> Comparators.max(Content.DERIVED, of(subquery.value()));
      case Term.Literal _, Term.Call _, Term.Special _ -> of(term.arguments());
    };
  }
}
