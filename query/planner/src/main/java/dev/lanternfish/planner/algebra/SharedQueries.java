package dev.lanternfish.planner.algebra;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Variable;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Walks over a relation and all the shared queries that it reads, directly or through others. */
public final class SharedQueries {
  private SharedQueries() {}

  /** Each comes before those that it reads. */
  public static List<SharedQuery> of(Rel rel) {
    Set<SharedQuery> found = new LinkedHashSet<>();
    collect(rel, found);
    return List.copyOf(found).reversed();
  }

  private static void collect(Rel rel, Set<SharedQuery> found) {
    for (Rel.Shared reader : readers(rel)) {
      if (!found.contains(reader.query())) {
        collect(reader.query().rel(), found);
        found.add(reader.query());
      }
    }
  }

  /** The relation, and then those of its shared queries. */
  public static List<Rel> relations(Rel rel) {
    return Stream.concat(Stream.of(rel), of(rel).stream().map(SharedQuery::rel)).toList();
  }

  public static List<Rel> nodes(Rel rel) {
    return relations(rel).stream().flatMap(each -> Rels.nodes(each).stream()).toList();
  }

  /** Those in this relation alone. */
  public static List<Rel.Shared> readers(Rel rel) {
    return Rels.allNodes(rel).stream()
        .filter(Rel.Shared.class::isInstance)
        .map(Rel.Shared.class::cast)
        .toList();
  }

  public static Rel mapReaders(Rel rel, Function<Rel.Shared, Rel> replace) {
    return Rels.rewrite(
        rel, node -> node instanceof Rel.Shared reader ? replace.apply(reader) : node);
  }

  /** Applies a rule to each shared query, lowest first, and then to the relation. */
  public static Rel everywhere(Rel rel, UnaryOperator<Rel> rule) {
    return rule.apply(rewrite(rel, rule));
  }

  /** Applies a rule to each shared query, lowest first. */
  public static Rel rewrite(Rel rel, UnaryOperator<Rel> rule) {
    return replace(rel, query -> query.with(rule.apply(query.rel())));
  }

  /** As {@link #rewrite}, for a rule that may add columns. */
  public static Rel replace(Rel rel, UnaryOperator<SharedQuery> rule) {
    Map<SharedQuery, SharedQuery> rewritten = new HashMap<>();
    Function<Rel.Shared, Rel> renew =
        reader -> reader.of(requireNonNull(rewritten.get(reader.query())));
    for (SharedQuery query : of(rel).reversed()) {
      rewritten.put(query, rule.apply(query.with(mapReaders(query.rel(), renew))));
    }
    return rewritten.isEmpty() ? rel : mapReaders(rel, renew);
  }

  /** A reader that also has these columns of its query, in these variables. */
  public static Rel.Shared alsoReading(
      Rel.Shared reader, List<Variable> variables, List<Variable> columns) {
    return new Rel.Shared(
        reader.query(),
        Stream.concat(reader.variables().stream(), variables.stream()).toList(),
        Stream.concat(reader.columns().stream(), columns.stream()).toList(),
        reader.arguments());
  }

  /** A copy of the shared rows, in a reader's variables. */
  public static Rel copyFor(Rel.Shared reader, Rel rows) {
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel copy = Rels.copy(rows, renamed);
    return Rels.compute(
        copy,
        Assignment.zip(reader.variables(), reader.columns().stream().map(renamed::get).toList()));
  }
}
