package dev.lanternfish.planner.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Describes how the values of a query are computed, in words that outlast the query: they hold no
 * alias, no name of our tables and columns, and no position in a select list.
 */
public final class Derivations {
  /** A column as one scan reads it. */
  public record Input(Rel.Scan scan, int position) {
    /** Sources outside the store have no lasting name, so only their columns are named. */
    public String id() {
      ScanSource source = scan.source();
      if (source instanceof ScanSource.Table table
          && table.namesFilesUniquely()
          && table.fieldIds() instanceof List<Integer> fields) {
        return folderOf(table) + " " + (position < 0 ? position : fields.get(position));
      }
      return position < 0 ? String.valueOf(position) : source.columns().get(position).name();
    }
  }

  private static final Set<SqlType> LABELS =
      Set.of(SqlType.TEXT, SqlType.SMALLINT, SqlType.INTEGER, SqlType.BIGINT);

  private final ColumnLineage lineage;
  private final Map<Variable, Input> inputs = new HashMap<>();
  private final Map<Variable, String> named = new HashMap<>();
  private final Map<Variable, String> nameless = new HashMap<>();
  private final List<Rel> nodes;

  public Derivations(Rel rel) {
    lineage = new ColumnLineage(new Query(rel, List.of()));
    nodes = nodesOf(rel);
    for (Rel node : nodes) {
      if (node instanceof Rel.Scan scan) {
        for (int i = 0; i < scan.variables().size(); i++) {
          inputs.put(scan.variables().get(i), new Input(scan, scan.positions().get(i)));
        }
      }
    }
  }

  private static List<Rel> nodesOf(Rel rel) {
    return SharedQueries.relations(rel).stream()
        .flatMap(each -> Rels.allNodes(each).stream())
        .toList();
  }

  /** Those of the query, its subqueries and its shared queries. */
  public List<Rel> nodes() {
    return nodes;
  }

  /** The variable or expression that a value is only another name for. */
  Term withoutAlias(Term value) {
    return value instanceof Variable variable
            && lineage.madeFrom(variable) instanceof List<Term> from
            && from.size() == 1
            && from.getFirst() instanceof Variable same
        ? withoutAlias(same)
        : value;
  }

  /** Whether a value is a group's key, or another name for one. */
  boolean isGroupKey(Term value) {
    if (nodes.stream()
        .anyMatch(node -> node instanceof Rel.Aggregate && Rels.defined(node).contains(value))) {
      return true;
    }
    return !withoutAlias(value).equals(value)
        && isGroupKey(lineage.madeFrom((Variable) value).getFirst());
  }

  /** The values and all the terms that they are made from, each once, in their written order. */
  public List<Term> partsOf(List<Term> values) {
    List<Term> found = new ArrayList<>();
    Set<Term> visited = Sets.newIdentityHashSet();
    Deque<Term> unvisited = new ArrayDeque<>(values);
    while (!unvisited.isEmpty()) {
      Term term = unvisited.pop();
      if (visited.add(term)) {
        found.add(term);
        madeFrom(term).reversed().forEach(unvisited::push);
      }
    }
    return found;
  }

  private List<Term> madeFrom(Term term) {
    return switch (term) {
      case Variable variable -> lineage.madeFrom(variable);
      case Term.Subquery subquery ->
          Stream.concat(Stream.of(subquery.value()), conditionsIn(subquery.query())).toList();
      default -> term.arguments();
    };
  }

  private static Stream<Term> conditionsIn(Rel rel) {
    return Rels.nodes(rel).stream()
        .filter(node -> node instanceof Rel.Filter || node instanceof Rel.Join)
        .flatMap(node -> Rels.terms(node).stream());
  }

  /** The stored columns that the values are made from. */
  public List<Input> inputsOf(List<Term> values) {
    return partsOf(values).stream().filter(inputs::containsKey).map(inputs::get).toList();
  }

  /** A hash of an expression over stored columns. */
  public String of(Term value) {
    return describe(value, true);
  }

  /** The same, whichever columns those are. */
  public String formOf(Term value) {
    return describe(value, false);
  }

  /** A hash of the sources and conditions that decide which rows a relation has. */
  public String ofRows(Rel rel) {
    Stream<String> sources =
        nodesOf(rel).stream()
            .flatMap(node -> node instanceof Rel.Scan scan ? Stream.of(nameOf(scan)) : Stream.of());
    return hash(Stream.concat(sources, conditionsIn(rel).map(this::of)).sorted().toList());
  }

  /** Hashes of the conditions that join some scans to others, or fix one of their values. */
  List<String> joinsOf(List<Rel.Scan> scans) {
    return nodes.stream()
        .filter(node -> node instanceof Rel.Filter || node instanceof Rel.Join)
        .flatMap(node -> Rels.terms(node).stream())
        .flatMap(condition -> Logic.conjuncts(condition).stream())
        .filter(condition -> setsApart(condition, scans))
        .map(this::of)
        .distinct()
        .sorted()
        .toList();
  }

  /** A constant of any other type may be the clock's, and so differ in the next refresh. */
  private boolean setsApart(Term condition, List<Rel.Scan> scans) {
    List<Boolean> sides =
        inputsOf(List.of(condition)).stream().map(input -> scans.contains(input.scan)).toList();
    boolean fixesValue =
        condition instanceof Term.Call call
            && call.function().equals("=")
            && call.arguments().stream()
                .anyMatch(each -> each instanceof Term.Literal && LABELS.contains(each.type()));
    return sides.contains(true) && (sides.contains(false) || fixesValue);
  }

  static String nameOf(Rel.Scan scan) {
    return scan.source() instanceof ScanSource.Table table && table.namesFilesUniquely()
        ? folderOf(table)
        : scan.source().name();
  }

  /** It stays through renames, and when the store moves. */
  private static String folderOf(ScanSource.Table table) {
    String location = table.metadataLocation();
    String folder = location.substring(0, Math.max(0, location.lastIndexOf("/metadata/")));
    return folder.substring(folder.lastIndexOf('/') + 1);
  }

  private String describe(Term term, boolean namesInputs) {
    if (term instanceof Variable variable) {
      return describe(variable, namesInputs);
    }
    String own =
        switch (term) {
          case Term.Literal literal ->
              new String(Json.write(new Expr.Constant(literal.type(), literal.value())), UTF_8);
          case Term.Call call -> call.function();
          case Term.Special special -> special.form().name();
          case Term.ModelAnswer call -> call.function() + " " + call.model().name();
          case Term.Subquery subquery -> subquery.kind().name();
          case Term.ModelError _ -> "error";
          case Term.Let _, Variable _ -> "let";
        };
    return hash(
        Stream.concat(Stream.of(own), madeFrom(term).stream().map(t -> describe(t, namesInputs)))
            .toList());
  }

  private String describe(Variable variable, boolean namesInputs) {
    if (inputs.get(variable) instanceof Input input) {
      return namesInputs ? input.id() : "column";
    }
    Map<Variable, String> known = namesInputs ? named : nameless;
    // A recursion's columns are made from themselves.
    if (known.putIfAbsent(variable, "itself") instanceof String earlier) {
      return earlier;
    }
    List<String> from =
        Lists.transform(lineage.madeFrom(variable), each -> describe(each, namesInputs)).stream()
            .distinct()
            .toList();
    String text = from.size() == 1 ? from.getFirst() : hash(from);
    known.put(variable, text);
    return text;
  }

  public static String hash(List<?> parts) {
    return Hashing.sha256().hashBytes(Json.write(parts)).toString().substring(0, 16);
  }
}
