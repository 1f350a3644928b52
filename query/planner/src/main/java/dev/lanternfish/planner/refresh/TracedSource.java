package dev.lanternfish.planner.refresh;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.FoldConstants;
import dev.lanternfish.sql.bind.RowPlaces;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.stream.Stream;

/**
 * The table whose changes a view follows. Each of its rows gives its own rows of a relation,
 * whatever other rows it has.
 *
 * @param written the scan as the relation has it
 * @param scan the same, with the three hidden columns
 * @param relevant a condition that cannot fail, and that every row which gives any passes
 */
public record TracedSource(
    Rel.Scan written,
    Rel.Scan scan,
    Variable file,
    Variable firstFile,
    Variable firstPosition,
    Term relevant) {
  /**
   * The relevant rows that were first written to some files.
   *
   * @param files those that hold them now
   */
  public record Selection(SortedSet<String> firstFiles, SortedSet<String> files) {}

  /** Empty unless the relation takes that scan's rows one by one. */
  static Optional<TracedSource> of(Rel rel, Rel.Scan written, FoldConstants folder) {
    return conditionsAbove(written, rel)
        .map(
            conditions -> {
              RowOrigins.Traced traced = RowOrigins.acrossRuns().of(written).orElseThrow();
              var identified = (Rel.Scan) traced.rel();
              var file = new Variable("path", SqlType.TEXT);
              var scan =
                  new Rel.Scan(
                      written.source(),
                      Stream.concat(identified.variables().stream(), Stream.of(file)).toList(),
                      Stream.concat(identified.positions().stream(), Stream.of(Scan.FILE_PATH))
                          .toList());
              List<Term> safe =
                  conditions.stream()
                      .flatMap(condition -> Logic.conjuncts(folder.fold(condition)).stream())
                      .filter(
                          term ->
                              Terms.cannotFail(term)
                                  && written.variables().containsAll(Terms.variables(term)))
                      .toList();
              return new TracedSource(
                  written,
                  scan,
                  file,
                  traced.keys().getFirst(),
                  traced.keys().getLast(),
                  Logic.and(safe));
            });
  }

  private static Optional<List<Term>> conditionsAbove(Rel.Scan scan, Rel root) {
    List<Term> conditions = new ArrayList<>();
    Rel node = root;
    while (!node.equals(scan)) {
      if (node instanceof Rel.Filter filter) {
        conditions.add(filter.condition());
      }
      node =
          takenRowByRow(node).stream()
              .filter(input -> Rels.nodes(input).contains(scan))
              .findFirst()
              .orElse(null);
      if (node == null) {
        return Optional.empty();
      }
    }
    return Optional.of(conditions);
  }

  private static List<Rel> takenRowByRow(Rel node) {
    return switch (node) {
      case Rel.Filter _, Rel.Compute _, Rel.Generate _, Rel.Barrier _ -> Rels.inputs(node);
      case Rel.Join join when join.kind() == JoinKind.INNER && !Rels.isLateral(join) ->
          Rels.inputs(join);
      case Rel.Join join when join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT ->
          List.of(join.left());
      default -> List.of();
    };
  }

  /** Its splits hold all the relevant rows. */
  public Scan pruned() {
    return Rels.toScan(written, written.variables(), relevant);
  }

  /** Yields (file text, first file text, relevant rows bigint). */
  public Query census(Collection<String> files) {
    List<Assignment> keys =
        List.of(Assignment.of("path", file), Assignment.of("first_file", firstFile));
    Rel.AggregateValue count = TracedView.bigintAggregate("count");
    return new Query(
        new Rel.Aggregate(inFiles(files), keys, List.of(count)),
        List.of(keys.getFirst().variable(), keys.getLast().variable(), count.variable()));
  }

  /** Their places are their identities. */
  RowPlaces rows(Selection selection) {
    return new RowPlaces(inFiles(selection.files), firstFile, firstPosition)
        .inFiles(selection.firstFiles);
  }

  /** Yields the identities of the rows that are marked as deleted, relevant or not. */
  Query marked(Selection selection) {
    var isMarked = new Variable("marked", SqlType.BOOLEAN);
    Rel rows =
        new Rel.Scan(
            scan.source(),
            List.of(file, firstFile, firstPosition, isMarked),
            List.of(Scan.FILE_PATH, Scan.FIRST_FILE, Scan.FIRST_POSITION, Scan.MARKED));
    return new Query(
        Rels.filter(
            rows,
            List.of(
                RowPlaces.isOneOf(file, selection.files),
                RowPlaces.isOneOf(firstFile, selection.firstFiles),
                isMarked)),
        List.of(firstFile, firstPosition));
  }

  private Rel inFiles(Collection<String> files) {
    return new Rel.Filter(scan, Logic.and(List.of(RowPlaces.isOneOf(file, files), relevant)));
  }

  /** The relation over these rows of {@link #scan}, in place of the whole table. */
  Rel replaceIn(Rel rel, Rel rows) {
    return rel.equals(written) ? rows : Rels.mapInputs(rel, input -> replaceIn(input, rows));
  }
}
