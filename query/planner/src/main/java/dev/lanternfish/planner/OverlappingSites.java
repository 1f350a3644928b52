package dev.lanternfish.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Streams;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the call sites that may ask one question about one text, as the uses of a WITH query or a
 * view do. They must give it one label, so they share a proxy or have none.
 */
final class OverlappingSites {
  private record Column(String table, int position) {}

  /** Stands for whatever else a text comes from, such as a list of values or a recursion. */
  private static final Column OF_NO_TABLE = new Column("", 0);

  private final Map<Variable, Column> scanned = new HashMap<>();
  private final Multimap<Variable, Term> computed = ArrayListMultimap.create();
  private final Map<Integer, Rel.CallValue> calls = new HashMap<>();

  OverlappingSites(Rel rel) {
    for (Rel node : SharedQueries.nodes(rel)) {
      switch (node) {
        case Rel.Scan scan -> {
          for (int i = 0; i < scan.variables().size(); i++) {
            scanned.put(
                scan.variables().get(i), new Column(scan.source().name(), scan.positions().get(i)));
          }
        }
        case Rel.Compute compute -> Terms.definitions(compute.assignments()).forEach(computed::put);
        case Rel.SetOperation set ->
            set.branches().forEach(branch -> set.columnsOf(branch).forEach(computed::put));
        case Rel.Calls asking ->
            asking.steps().stream()
                .flatMap(step -> step.calls().stream())
                .forEach(
                    call -> {
                      calls.put(call.site().id(), call);
                      computed.put(call.answer(), call.arguments().getFirst());
                    });
        case Rel.Shared shared ->
            Streams.forEachPair(
                shared.variables().stream(), shared.columns().stream(), computed::put);
        default -> Rels.defined(node).forEach(made -> computed.putAll(made, Rels.terms(node)));
      }
    }
  }

  /** Makes a site ineligible if it has a rival that is, or one with other rows. */
  List<ProxySite> settle(List<ProxySite> sites) {
    List<ProxySite> settled =
        sites.stream()
            .map(
                site ->
                    site instanceof ProxySite.Eligible eligible
                            && sites.stream().anyMatch(other -> clash(eligible, other))
                        ? new ProxySite.Ineligible(site.site(), ProxySites.SEVERAL_SETS_OF_ROWS)
                        : site)
            .toList();
    return eligible(settled) == eligible(sites) ? settled : settle(settled);
  }

  private static long eligible(List<ProxySite> sites) {
    return sites.stream().filter(ProxySite.Eligible.class::isInstance).count();
  }

  private boolean clash(ProxySite.Eligible site, ProxySite other) {
    if (other instanceof ProxySite.Eligible eligible && eligible.texts().equals(site.texts())) {
      return false;
    }
    Rel.CallValue first = call(site.site());
    Rel.CallValue second = call(other.site());
    return mayAskTheSame(first, second) && !Collections.disjoint(columns(first), columns(second));
  }

  private Rel.CallValue call(CallSite site) {
    return requireNonNull(calls.get(site.id()));
  }

  /** Arguments that are computed may have any value. */
  private static boolean mayAskTheSame(Rel.CallValue first, Rel.CallValue second) {
    return kind(first).equals(kind(second))
        && Streams.zip(
                first.arguments().stream(), second.arguments().stream(), (a, b) -> Stream.of(a, b))
            .skip(1)
            .allMatch(pair -> pair.filter(Term.Literal.class::isInstance).distinct().count() < 2);
  }

  private static List<Object> kind(Rel.CallValue call) {
    CallSite site = call.site();
    return Arrays.asList(site.function(), site.model(), site.agreement(), call.arguments().size());
  }

  /** Those that its text is made from. */
  List<String> tablesOf(Rel.CallValue call) {
    return columns(call).stream().map(Column::table).distinct().sorted().toList();
  }

  private Set<Column> columns(Rel.CallValue call) {
    Set<Column> columns = new HashSet<>();
    collect(call.arguments().getFirst(), new HashSet<>(), columns);
    return columns.isEmpty() ? Set.of(OF_NO_TABLE) : columns;
  }

  private void collect(Term term, Set<Variable> seen, Set<Column> columns) {
    for (Variable variable : Terms.variables(term)) {
      if (scanned.get(variable) instanceof Column column) {
        columns.add(column);
      } else if (seen.add(variable)) {
        computed.get(variable).forEach(definition -> collect(definition, seen, columns));
      }
    }
  }
}
