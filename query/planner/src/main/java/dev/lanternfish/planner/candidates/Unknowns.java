package dev.lanternfish.planner.candidates;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The values that no candidate has yet, since they take answers or could fail in a row that answers
 * reject. Each is a variable that stands for a term or for a {@link Lookup}'s result, and is
 * computed only where a trial needs it. A term is <em>plain</em> if it has no unknown and no call.
 */
final class Unknowns {
  private final Map<Variable, Term> terms = new HashMap<>();
  private final Map<Variable, Lookup> lookups = new HashMap<>();
  private final Map<Variable, Optional<Term>> spelledOut = new HashMap<>();
  private final Map<Term, Term> equalColumns = new HashMap<>();

  /** The unknown for this term, or the term itself if that is as simple. */
  Term name(String name, Term term) {
    if (term instanceof Variable || term instanceof Term.Literal) {
      return term;
    }
    Variable variable = new Variable(name, term.type());
    terms.put(variable, Terms.rewrite(term, this::plainOperandsFirst));
    return variable;
  }

  private Term plainOperandsFirst(Term term) {
    return term instanceof Term.Special(Expr.Form form, List<Term> operands, SqlType type)
            && (form == Expr.Form.AND || form == Expr.Form.OR)
        ? new Term.Special(
            form,
            operands.stream()
                .sorted(Comparator.comparing(each -> !isPlain(each) || Terms.needsItsGuard(each)))
                .toList(),
            type)
        : term;
  }

  /** Makes unknowns of a lookup's results. */
  Lookup add(Lookup lookup) {
    lookup.results().forEach(result -> lookups.put(result, lookup));
    return lookup;
  }

  /** Notes that answers decide only how an unknown is spelled, as 5.0 or 5.00. */
  void equate(Term unknown, Variable column) {
    equalColumns.put(unknown, column);
  }

  /** A term that sorts, groups and joins as this one does. */
  Term comparable(Term term) {
    return equalColumns.getOrDefault(term, term);
  }

  @Nullable Term termOf(Variable variable) {
    return terms.get(variable);
  }

  @Nullable Lookup lookupOf(Variable variable) {
    return lookups.get(variable);
  }

  /** Whether the term itself is an unknown or a call. */
  boolean isCostly(Term term) {
    return term instanceof Term.ModelAnswer
        || term instanceof Term.ModelError
        || (term instanceof Variable variable
            && (terms.containsKey(variable) || lookups.containsKey(variable)));
  }

  boolean isPlain(Term term) {
    return !Terms.anyPart(term, this::isCostly);
  }

  /** The same value as a plain term, if it takes no answer and TRY would catch its errors. */
  Optional<Term> asPlain(Term term) {
    if (Terms.raisesPastTry(term)) {
      return Optional.empty();
    }
    if (isPlain(term)) {
      return Optional.of(term);
    }
    Map<Variable, Term> values = new HashMap<>();
    for (Variable used : Terms.variables(term)) {
      if (terms.get(used) instanceof Term value) {
        if (!spelledOut.containsKey(used)) {
          spelledOut.put(used, asPlain(value));
        }
        requireNonNull(spelledOut.get(used)).ifPresent(plain -> values.put(used, plain));
      }
    }
    return Terms.inline(term, values).filter(this::isPlain);
  }

  /** Whether a term takes a lookup in other rows, and yet no answer. */
  boolean onlyLooksUp(Term term) {
    Set<Variable> used = reach(List.of(term));
    List<Term> parts = new ArrayList<>(List.of(term));
    for (Variable variable : used) {
      if (terms.get(variable) instanceof Term value) {
        parts.add(value);
      } else if (lookups.get(variable) instanceof Lookup lookup) {
        parts.addAll(lookup.terms());
      }
    }
    return used.stream().anyMatch(lookups::containsKey)
        && parts.stream().noneMatch(Terms::hasCalls);
  }

  /** The variables that these terms use, directly or through unknowns. */
  Set<Variable> reach(List<Term> roots) {
    Set<Variable> found = new LinkedHashSet<>();
    reach(roots, found);
    return found;
  }

  private void reach(List<Term> roots, Set<Variable> found) {
    for (Variable used : Terms.variables(roots)) {
      if (found.add(used)) {
        if (terms.get(used) instanceof Term value) {
          reach(List.of(value), found);
        } else if (lookups.get(used) instanceof Lookup lookup) {
          reach(lookup.terms(), found);
        }
      }
    }
  }

  /**
   * A term about some rows, put to a copy of them.
   *
   * @param renamed the copy's columns. It receives the unknowns that are copied for them.
   */
  Term rebind(Term term, Map<Variable, Variable> renamed) {
    for (Variable used : Terms.variables(term)) {
      if (renamed.containsKey(used)) {
        continue;
      }
      if (terms.get(used) instanceof Term value) {
        Term copy = rebind(value, renamed);
        Variable name = copy.equals(value) ? used : used.fresh();
        terms.put(name, copy);
        renamed.put(used, name);
      } else if (lookups.get(used) instanceof Lookup lookup) {
        Lookup copy = lookup.over(lookup.partners(), part -> rebind(part, renamed));
        Lookup kept = copy.terms().equals(lookup.terms()) ? lookup : add(copy);
        Streams.forEachPair(lookup.results().stream(), kept.results().stream(), renamed::put);
      }
    }
    return Terms.substitute(term, renamed);
  }
}
