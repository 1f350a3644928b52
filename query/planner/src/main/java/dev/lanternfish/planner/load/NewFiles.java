package dev.lanternfish.planner.load;

import static java.util.stream.Collectors.toSet;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.load.Influence.Trait;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of one call with {@code only_new}, and what {@link AdmittedFiles} must know of its
 * statement.
 *
 * @param tagged has the source's rows and columns, and then a tag for each row's file, without
 *     commas
 * @param listing the same, but with one row for each file if nothing within them is read
 * @param pathColumns the positions of the columns that the paths give
 * @param target null for a new table
 * @param storesAnswers whether the statement uses stored answers
 */
public record NewFiles(
    ScanSource.Files source,
    ScanSource.Files tagged,
    ScanSource.Files listing,
    Function<ScanSource.File, String> tag,
    Set<Integer> pathColumns,
    @Nullable ScanSource target,
    boolean storesAnswers) {

  public Set<String> tags() {
    return source.files().stream().map(tag).collect(toSet());
  }

  /** The files with these tags, in the source's order. */
  List<ScanSource.File> withTags(Set<String> tags) {
    return source.files().stream().filter(file -> tags.contains(tag.apply(file))).toList();
  }

  boolean isTargetReadBy(Query statement) {
    return hasNode(
        statement, node -> node instanceof Rel.Scan scan && scan.source().equals(target));
  }

  /**
   * Whether a statement leaves out rows that are later than {@code now()}, or may keep the target's
   * values in place of theirs.
   */
  public boolean rejectsLaterRows(Query statement) {
    var influences = new Influences(this);
    return influences.ofRows(statement.rel()).has(Trait.DUE)
        || statement.outputs().stream()
            .map(influences::of)
            .anyMatch(
                value ->
                    value.has(Trait.DUE_ROWS) || (value.has(Trait.DUE) && value.has(Trait.TARGET)));
  }

  public Query countRows(Set<String> tags) {
    Variable rows = new Variable("rows", SqlType.BIGINT);
    var count = new Rel.AggregateValue(rows, "count", List.of(), false, null, List.of());
    return new Query(
        new Rel.Aggregate(contentOf(tags).rel(), List.of(), List.of(count)), List.of(rows));
  }

  /** A query that has a row if some files have one that the others lack, whatever their paths. */
  Query rowOnlyIn(Set<String> some, Set<String> others) {
    Query own = contentOf(some);
    List<Variable> columns =
        own.outputs().stream().map(value -> new Variable("field", value.type())).toList();
    Rel rest = new Rel.SetOperation(Rel.SetKind.EXCEPT, List.of(own, contentOf(others)), columns);
    return new Query(new Rel.Limit(rest, 0, 1), List.of(Logic.TRUE));
  }

  /** As text, since not every type can be compared. */
  private Query contentOf(Set<String> tags) {
    List<Integer> positions =
        IntStream.range(0, source.columns().size())
            .filter(i -> !pathColumns.contains(i))
            .boxed()
            .toList();
    List<Variable> fields =
        positions.stream().map(i -> new Variable("field", source.columns().get(i).type())).toList();
    var all =
        new Query(
            new Rel.Scan(source, fields, positions),
            fields.stream()
                .<Term>map(field -> new Term.Special(Expr.Form.CAST, List.of(field), SqlType.TEXT))
                .toList());
    return narrow(all, tags);
  }

  boolean areReadBy(Rel node) {
    return node instanceof Rel.Scan scan && scan.source().equals(source);
  }

  /** Whether a second query gets the answers that the statement got. */
  boolean isStored(Term.ModelAnswer call) {
    return storesAnswers
        && call.model().reuseAnswers()
        && call.agreement() == null
        && !call.mayMissPairs();
  }

  /** A query as it would be if only the files with these tags were new. */
  Query narrow(Query query, Set<String> tags) {
    if (tags.size() == source.files().size()) {
      return query;
    }
    var some = withTags(tags);
    return replace(query, files -> files.withFiles(some));
  }

  /** A query with another source in each scan of the files, or of some of them. */
  public Query replace(Query query, UnaryOperator<ScanSource.Files> change) {
    UnaryOperator<Rel> rule =
        node ->
            node instanceof Rel.Scan scan
                    && scan.source() instanceof ScanSource.Files files
                    && Stream.of(source, tagged, listing)
                        .anyMatch(all -> all.withFiles(files.files()).equals(files))
                ? new Rel.Scan(change.apply(files), scan.variables(), scan.positions())
                : node;
    return rewrite(query, rule);
  }

  /**
   * The statement, with the paths breaking the ties of each LIMIT on the files. It then keeps the
   * same files as a second query does.
   */
  public Query settleLimits(Query statement) {
    return hasNode(statement, this::areLimitedBy)
        ? rewrite(
            statement, node -> areLimitedBy(node) ? Rels.mapInputs(node, this::byPaths) : node)
        : statement;
  }

  /** The order of a LIMIT without what {@link #settleLimits} added, unless it had none. */
  static List<Ordering> writtenOrder(Rel.Limit limit) {
    List<Ordering> all = Rels.order(limit);
    List<Ordering> own = limit.input() instanceof Rel.Sort sort ? Rels.order(sort.input()) : all;
    return !own.isEmpty() && Collections.indexOfSubList(all, own) == 0 ? own : all;
  }

  private static boolean hasNode(Query statement, Predicate<Rel> test) {
    return SharedQueries.relations(asRelation(statement)).stream()
        .anyMatch(rel -> Rels.allNodes(rel).stream().anyMatch(test));
  }

  private boolean areLimitedBy(Rel node) {
    return node instanceof Rel.Limit
        && SharedQueries.nodes(node).stream().anyMatch(this::areReadBy);
  }

  private Rel byPaths(Rel rows) {
    var influences = new Influences(this);
    var _ = influences.ofRows(rows);
    List<Ordering> paths =
        Rels.variables(rows).stream()
            .filter(influences::isGivenByPath)
            .map(Ordering::ascending)
            .toList();
    return paths.isEmpty()
        ? rows
        : new Rel.Sort(
            rows, Stream.concat(Rels.order(rows).stream(), paths.stream()).distinct().toList());
  }

  private static Query rewrite(Query query, UnaryOperator<Rel> rule) {
    Rel.Compute whole =
        (Rel.Compute) SharedQueries.everywhere(asRelation(query), each -> Rels.rewrite(each, rule));
    return new Query(whole.input(), whole.assignments().stream().map(Assignment::value).toList());
  }

  static Rel.Compute asRelation(Query query) {
    return new Rel.Compute(
        query.rel(),
        query.outputs().stream().map(output -> Assignment.of("output", output)).toList());
  }
}
