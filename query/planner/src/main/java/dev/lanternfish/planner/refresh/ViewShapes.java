package dev.lanternfish.planner.refresh;

import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.matching.RecallPlacement;
import dev.lanternfish.planner.rewrite.FoldConstants;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Recognises the queries for which a {@link TracedView} is proved to give the rows of a full
 * refresh.
 */
public final class ViewShapes {
  /** A table gives these back exactly as they were computed. */
  private static final Set<Kind> KEY_KINDS =
      Set.of(
          Kind.BOOLEAN,
          Kind.SMALLINT,
          Kind.INTEGER,
          Kind.BIGINT,
          Kind.TEXT,
          Kind.VARCHAR,
          Kind.UUID,
          Kind.DATE,
          Kind.TIMESTAMP,
          Kind.TIMESTAMPTZ);

  private final Query query;

  /** With one that computes the outputs. */
  private final List<Rel> nodes;

  private final Map<Variable, Term> definitions = new HashMap<>();

  private ViewShapes(Query query) {
    this.query = query;
    nodes =
        Rels.allNodes(
            new Rel.Compute(
                query.rel(),
                query.outputs().stream().map(output -> Assignment.of("output", output)).toList()));
    nodes(Rel.Compute.class)
        .forEach(compute -> definitions.putAll(Terms.definitions(compute.assignments())));
  }

  /**
   * Follows the query's largest table.
   *
   * @param size of a scan's table
   */
  public static Optional<TracedView> trace(
      Query query, StatementContext context, ToDoubleFunction<Scan> size) {
    var shapes = new ViewShapes(query);
    if (!shapes.nodes.stream().allMatch(ViewShapes::repeats)
        || RecallPlacement.find(query.rel()).isPresent()) {
      return Optional.empty();
    }
    return shapes.nodes(Rel.Scan.class).stream()
        .max(
            Comparator.comparingDouble(
                scan -> size.applyAsDouble(new Scan(scan.source(), List.of(), null))))
        .filter(shapes::canFollow)
        .flatMap(scan -> shapes.follow(scan, new FoldConstants(context)));
  }

  private static boolean repeats(Rel node) {
    return Rels.terms(node).stream().noneMatch(Terms::callsVolatileFunction)
        && Rels.subqueries(node).stream()
            .noneMatch(
                subquery ->
                    Terms.callsVolatileFunction(subquery.value())
                        || Rels.hasCalls(subquery.query()))
        && switch (node) {
          case Rel.Scan scan -> scan.source() instanceof ScanSource.Table;
          case Rel.Rows _, Rel.Filter _, Rel.Compute _, Rel.Generate _, Rel.Barrier _ -> true;
          case Rel.Aggregate _ -> !EstimateCall.isIn(node);
          case Rel.Join join -> !Rels.hasCalls(join);
          default -> false;
        };
  }

  /** Only the rows of our own tables keep their identity. */
  private boolean canFollow(Rel.Scan scan) {
    var table = (ScanSource.Table) scan.source();
    return table.schemaHash() == null
        && table.outside() == null
        && nodes(Rel.Scan.class).stream().filter(other -> other.source().equals(table)).count()
            == 1;
  }

  private Optional<TracedView> follow(Rel.Scan scan, FoldConstants folder) {
    List<Rel.Aggregate> aggregates = nodes(Rel.Aggregate.class);
    if (aggregates.isEmpty()) {
      return TracedSource.of(query.rel(), scan, folder)
          .map(source -> new TracedRows(query, source, answerColumns()));
    }
    Rel top = query.rel();
    while (top instanceof Rel.Filter || top instanceof Rel.Compute || top instanceof Rel.Barrier) {
      top = ((Rel.Unary) top).input();
    }
    if (aggregates.size() > 1
        || !(top instanceof Rel.Aggregate groups)
        || groups.keys().isEmpty()
        // Counting the members would make these calls for all rows.
        || Rels.hasCalls(groups.input())
        || asksAboutJoinedRows(groups)
        || !groups.keyValues().stream().allMatch(ViewShapes::isPlainKey)) {
      return Optional.empty();
    }
    List<Term> shown = query.outputs().stream().map(this::resolve).toList();
    List<Integer> keyColumns =
        groups.keys().stream().map(key -> shown.indexOf(key.variable())).toList();
    return TracedSource.of(groups.input(), scan, folder)
        .filter(_ -> !keyColumns.contains(-1))
        .map(source -> new TracedGroups(query, source, answerColumns(), groups, keyColumns));
  }

  /**
   * Lists break their ties by a join's left side first, and a plan for few groups may swap the
   * sides. A later full refresh would then pay again.
   */
  private boolean asksAboutJoinedRows(Rel.Aggregate groups) {
    return nodes.stream().anyMatch(node -> Rels.terms(node).stream().anyMatch(Terms::hasCalls))
        && Rels.allNodes(groups).stream().filter(node -> Rels.inputs(node).isEmpty()).count() > 1;
  }

  private static boolean isPlainKey(Term key) {
    return KEY_KINDS.contains(key.type().kind())
        && !Terms.hasCalls(key)
        && !Terms.anyPart(key, Terms::opensScope);
  }

  /** See {@link TracedView#answerColumns}. Each call must be a column, and decide about no row. */
  private List<Integer> answerColumns() {
    Set<Variable> answers = Rels.answers(query.rel());
    List<Term> shown = query.outputs().stream().map(this::resolve).toList();
    for (Rel node : nodes) {
      for (Term term : Rels.terms(node)) {
        boolean hidesFailure =
            node instanceof Rel.Compute && !Terms.hasSubquery(term)
                ? Terms.anyPart(
                    term, part -> part instanceof Term.ModelAnswer && !shown.contains(part))
                : Terms.hasCalls(term) || Terms.uses(term, answers);
        if (hidesFailure) {
          return List.of();
        }
      }
    }
    return IntStream.range(0, shown.size())
        .filter(column -> shown.get(column) instanceof Term.ModelAnswer)
        .boxed()
        .toList();
  }

  private Term resolve(Term term) {
    return term instanceof Variable variable && definitions.get(variable) instanceof Term value
        ? resolve(value)
        : term;
  }

  private <T extends Rel> List<T> nodes(Class<T> kind) {
    return nodes.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
