package dev.lanternfish.planner.algebra;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Compares the terms of a bound query up to their aliases, the variables of their subqueries and
 * the numbers of their random calls.
 */
public final class TermForms {
  /**
   * @param id equal for terms that are alike
   * @param draws the numbers of the random calls in the term, each after those in its arguments
   */
  public record Form(int id, List<Integer> draws) {}

  private static final Variable ANY = new Variable("any", SqlType.BOOLEAN);

  private final Map<Variable, Term> aliases = new HashMap<>();
  private final Map<Variable, Term> letValues = new HashMap<>();
  private final Map<Variable, Form> ofVariables = new HashMap<>();
  private final Map<Object, Integer> ids = new HashMap<>();

  /** Takes the nodes whose variables the terms may use. */
  public TermForms(List<Rel> nodes) {
    Multiset<SharedQuery> readings = HashMultiset.create();
    nodes.stream()
        .flatMap(
            node -> node instanceof Rel.Shared reader ? Stream.of(reader.query()) : Stream.empty())
        .forEach(readings::add);
    for (Rel node : nodes) {
      // Two readings of one query have different rows.
      if (node instanceof Rel.Shared reader && readings.count(reader.query()) == 1) {
        Streams.forEachPair(reader.variables().stream(), reader.columns().stream(), aliases::put);
      }
      if (node instanceof Rel.Compute compute) {
        compute.assignments().stream()
            .filter(one -> !Terms.draws(one.value()))
            .forEach(one -> aliases.put(one.variable(), one.value()));
      }
      Rels.terms(node).forEach(this::noteLets);
    }
  }

  private void noteLets(Term term) {
    if (term instanceof Term.Let let) {
      letValues.put(let.variable(), let.value());
    } else if (term instanceof Term.Subquery subquery) {
      noteLets(subquery.value());
    }
    term.arguments().forEach(this::noteLets);
  }

  public Form of(Term term) {
    var walk = new Walk();
    return new Form(walk.of(term), List.copyOf(walk.draws));
  }

  private int idOf(Object parts) {
    return ids.computeIfAbsent(parts, _ -> ids.size());
  }

  private final class Walk {
    final List<Integer> draws = new ArrayList<>();

    /** Numbers the variables that the term itself defines, in their order. */
    private final Map<Variable, Integer> own = new HashMap<>();

    int of(Term term) {
      return switch (term) {
        case Variable variable -> ofVariable(variable);
        case Term.Subquery subquery ->
            idOf(List.of(subquery.kind(), of(subquery.query()), of(subquery.value())));
        case Term.Let let -> {
          int value = of(let.value());
          own.put(let.variable(), own.size());
          yield idOf(List.of("let", value, of(let.body())));
        }
        default -> {
          List<Integer> arguments = term.arguments().stream().map(this::of).toList();
          Term bare = term.mapArguments(_ -> ANY);
          if (bare instanceof Term.ModelAnswer call && call.isRandom()) {
            draws.add(call.occurrence());
            bare = call.withOccurrence(0);
          }
          yield idOf(List.of(bare, arguments));
        }
      };
    }

    private int ofVariable(Variable variable) {
      if (own.get(variable) instanceof Integer number) {
        return idOf(List.of("own", number));
      }
      if (!(letValues.getOrDefault(variable, aliases.get(variable)) instanceof Term value)) {
        return idOf(variable);
      }
      Form form = ofVariables.get(variable);
      if (form == null) {
        form = TermForms.this.of(value);
        ofVariables.put(variable, form);
      }
      draws.addAll(form.draws);
      return form.id;
    }

    private int of(Rel node) {
      List<Object> parts = new ArrayList<>(Rels.inputs(node).stream().map(this::of).toList());
      if (node instanceof Rel.Shared reader) {
        parts.add(of(reader.query().rel()));
        reader.columns().forEach(column -> parts.add(of(column)));
      } else {
        parts.add(new NodeMapper(_ -> Rel.ONE_ROW, _ -> ANY, _ -> ANY).map(node));
      }
      Rels.defined(node).forEach(variable -> own.putIfAbsent(variable, own.size()));
      Rels.terms(node).forEach(term -> parts.add(of(term)));
      return idOf(parts);
    }
  }
}
