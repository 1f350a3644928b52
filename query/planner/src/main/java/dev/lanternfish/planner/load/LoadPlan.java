package dev.lanternfish.planner.load;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.load.Dependence.On;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a bound write with {@code only_new} into a query that chooses among its new files and the
 * write over the chosen ones, all of which are then recorded. It refuses a write that could drop a
 * row which a later run might have kept. See journal/which-files-load.md.
 *
 * <pre>
 * Filter day &lt; current_date AND id &gt; 0     Filter day &lt; current_date     Filter id &gt; 0
 *   Scan new files                           Scan their listing            Scan the chosen files
 * </pre>
 */
public final class LoadPlan {
  private final Spine spine;
  private final NewFiles files;
  private final RowDrops drops;

  /**
   * Fails with 0A000 if the write is not allowed.
   *
   * @param target null if the statement creates it
   */
  public LoadPlan(Spine spine, NewFiles files, @Nullable ScanSource target, boolean merges) {
    this.spine = spine;
    this.files = files;
    drops = new RowDrops(spine, files.pathColumns(), target, merges);
    if (drops.dropping().isOnAny(On.PATH, On.PATH_TEST)) {
      throw Spine.refusal(
          "under only_new, a condition on a folder or filename must choose whole files, so move it to the WHERE of the SELECT that holds the call. Join it to the rest by AND, and use no other column, no model and no random value in it. It may have subqueries, as in day IN (SELECT day FROM days WHERE ready)");
    }
    if (!files.mayDropRows() && passingCause().orElse(null) instanceof String cause) {
      throw Spine.refusal(
          "under only_new, this statement can drop a row that a later run might have kept, by %s. Its file would count as loaded: to accept that, give may_drop_rows => true"
              .formatted(cause));
    }
  }

  /** A cause for dropping a row that need not last, with another way to write it. */
  private Optional<String> passingCause() {
    Dependence dropping = drops.dropping();
    if (dropping.isOnAny(On.TABLE, On.TARGET)) {
      return Optional.of(
          "a look-up in a table (a LEFT JOIN keeps the row, as does WHEN NOT MATCHED THEN INSERT, and NOT EXISTS may skip the rows that the target has under an equal key)");
    }
    if (dropping.isOnAny(On.NOW, On.LIVE_CLOCK)) {
      return Optional.of("a test against the clock (one of a folder lets the file wait)");
    }
    if (dropping.isOnAny(On.SESSION)) {
      return Optional.of("a test against the session's user or settings (write the value instead)");
    }
    if (dropping.isOnAny(On.OTHER_ROWS)) {
      return Optional.of("a comparison with other new rows (DISTINCT ON may drop duplicates)");
    }
    return Optional.of("chance").filter(_ -> dropping.isOnAny(On.CHANCE));
  }

  /**
   * Whether a {@code now()} from before a file arrived could drop its rows, or decide which other
   * rows give their values.
   */
  public boolean needsFreshClock() {
    return drops.dropping().isOnAny(On.NOW)
        || spine.statement().outputs().stream()
            .map(drops::of)
            .anyMatch(
                value ->
                    value.isOnAny(On.NOW_TEST)
                        && value.isOnAny(On.TABLE, On.TARGET, On.OTHER_ROWS));
  }

  /** Gives the URIs of the files to load. Empty if no condition chooses, so that all load. */
  public Optional<Query> choice() {
    if (drops.choosing().isEmpty()) {
      return Optional.empty();
    }
    Variable uri = new Variable("uri", SqlType.TEXT);
    return Optional.of(
        new Query(Rels.filter(scanWithUri(files.listing(), uri), drops.choosing()), List.of(uri)));
  }

  /** The write over just these files, without the conditions that chose them. */
  public Query over(List<ScanSource.File> chosen) {
    Query write =
        spine.rebuild(
            (node, rebuilt) ->
                node instanceof Rel.Scan ? rowsOf(chosen) : drops.withoutChoosing(node, rebuilt));
    return files.mayDropRows() ? write : guarded(drops.dropping(), write);
  }

  /** Where the rows repeat a folder's column, one that fails what its file passed is an error. */
  private Rel rowsOf(List<ScanSource.File> chosen) {
    Rel.Scan scan = spine.scan();
    ScanSource.Files source = spine.source();
    List<Variable> own =
        IntStream.range(0, scan.variables().size())
            .filter(i -> !source.has(Note.IN_PATH, source.columns().get(scan.positions().get(i))))
            .mapToObj(scan.variables()::get)
            .toList();
    List<Term> repeated = drops.choosing().stream().filter(test -> Terms.uses(test, own)).toList();
    if (repeated.isEmpty()) {
      return new Rel.Scan(source.withFiles(chosen), scan.variables(), scan.positions());
    }
    Variable uri = new Variable("uri", SqlType.TEXT);
    Term message =
        new Term.Call(
            "concat",
            List.of(
                text("a row of \""),
                uri,
                text(
                    "\" contradicts its folder, and fails the condition that chose the file: mend the row or move it to its own folder")),
            SqlType.TEXT);
    Term failure =
        new Term.Call(
            "raise_error",
            List.of(text(SqlState.BAD_COPY_FILE_FORMAT.code()), message),
            SqlType.BOOLEAN);
    return new Rel.Filter(
        scanWithUri(files.withUris().withFiles(chosen), uri),
        Logic.choose(Logic.and(repeated), Logic.TRUE, failure));
  }

  private static Term text(String value) {
    return new Term.Literal(SqlType.TEXT, value);
  }

  private Rel scanWithUri(ScanSource.Files source, Variable uri) {
    Rel.Scan scan = spine.scan();
    return new Rel.Scan(
        source,
        Stream.concat(scan.variables().stream(), Stream.of(uri)).toList(),
        Stream.concat(scan.positions().stream(), Stream.of(source.columns().size() - 1)).toList());
  }

  /**
   * A row must not be dropped for good because its answer is missing this time, or because a text
   * turns out to be a word such as 'today'.
   */
  private static Query guarded(Dependence dropping, Query write) {
    if (dropping.calls().isEmpty() && !dropping.isOnAny(On.TEXT_AS_TIME)) {
      return write;
    }
    var whole =
        (Rel.Compute)
            SharedQueries.everywhere(
                new Rel.Compute(write.rel(), assigned(write)),
                each ->
                    Rels.rewrite(
                        each, node -> Rels.mapTerms(node, term -> guarded(dropping, term))));
    return new Query(whole.input(), whole.assignments().stream().map(Assignment::value).toList());
  }

  private static Term guarded(Dependence dropping, Term term) {
    return Terms.rewrite(
        term,
        part ->
            switch (part) {
              case Term.ModelAnswer call when dropping.calls().contains(call.written()) ->
                  call.asRequired();
              case Term.Special cast
                  when dropping.isOnAny(On.TEXT_AS_TIME)
                      && Dependences.castsUnknownTextToTime(cast) ->
                  cast.mapArguments(
                      text -> new Term.Call("without_time_word", List.of(text), text.type()));
              case Term.Subquery inner ->
                  new Term.Subquery(inner.kind(), inner.query(), guarded(dropping, inner.value()));
              default -> part;
            });
  }

  /** A query's outputs in a form that walks over relations reach. */
  static List<Assignment> assigned(Query query) {
    return query.outputs().stream().map(output -> Assignment.of("output", output)).toList();
  }
}
