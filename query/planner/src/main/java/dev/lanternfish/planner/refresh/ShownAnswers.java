package dev.lanternfish.planner.refresh;

import com.google.common.collect.Lists;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.QueryTerms;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.keys.Derivations;
import dev.lanternfish.planner.keys.KeyLayouts;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the random answers that a view's rows show to the rows that its query yields now. Two rows
 * are taken for one if they are equal in the columns that no call, draw or clock decides.
 */
public final class ShownAnswers {
  private final Query query;
  private final ScanSource view;
  private final @Nullable Rel picked;
  private final Derivations derivations;
  private final List<Integer> compared;

  /**
   * @param picked a filter over a scan of the view, for the rows that are to keep no answer
   * @param newColumns the positions of those that the view's rows do not have
   */
  public ShownAnswers(Query query, ScanSource view, @Nullable Rel picked, Set<Integer> newColumns) {
    this.query = query;
    this.view = view;
    this.picked = picked;
    derivations = new Derivations(QueryTerms.withOutputs(query));
    compared =
        IntStream.range(0, view.columns().size())
            .filter(column -> !newColumns.contains(column))
            .filter(column -> !anyPart(List.of(query.outputs().get(column)), ShownAnswers::varies))
            .boxed()
            .toList();
  }

  private static boolean varies(Term term) {
    return term instanceof Term.ModelAnswer
        || (term instanceof Term.Call call
            && (call.arguments().isEmpty()
                || (call.function().equals("age") && call.arguments().size() == 1)
                || Terms.isVolatileFunction(call)));
  }

  private boolean anyPart(List<Term> values, Predicate<Term> test) {
    return derivations.partsOf(values).stream().anyMatch(test);
  }

  /** Whether the query needs a call's answers to tell which rows it has, or what to ask others. */
  public boolean decides(Term.ModelAnswer call) {
    boolean isLimited = derivations.nodes().stream().anyMatch(Rel.Limit.class::isInstance);
    Stream<Term> conditions =
        derivations.nodes().stream()
            .filter(node -> !(node instanceof Rel.Compute))
            .filter(node -> isLimited || !(node instanceof Rel.Sort))
            .flatMap(node -> Rels.terms(node).stream());
    Stream<Term> questions =
        derivations.partsOf(query.outputs()).stream()
            .filter(part -> part instanceof Term.ModelAnswer other && other.isRandom())
            .flatMap(other -> other.arguments().stream());
    return anyPart(Stream.concat(conditions, questions).toList(), RandomCalls.isDraw(call));
  }

  /** What a table of kept answers knows one random answer by. */
  static Term digestOf(Term.ModelAnswer call) {
    return RowOrigins.digestOf(
        List.of(KeyLayouts.originOf(call), RowOrigins.digestOf(call.arguments())));
  }

  /** Yields the digest and the answer of each row whose equal shows one in this column. */
  public Query answers(Term.ModelAnswer call, int column) {
    return pair(call, new Shown(column, JoinKind.ANTI));
  }

  /** The same for the rows that are picked. */
  public Query pickedAnswers(Term.ModelAnswer call, int column) {
    return pair(call, new Shown(column, JoinKind.SEMI));
  }

  /** Yields how many of the rows that are not picked show an answer in this column. */
  public Query wanted(int column) {
    var old = new Shown(column, JoinKind.ANTI);
    Rel.AggregateValue rows = count(List.of());
    Rel answered = new Rel.Filter(old.rows, Logic.not(Logic.isNull(old.answer)));
    return new Query(
        new Rel.Aggregate(answered, List.of(), List.of(rows)), List.of(rows.variable()));
  }

  private Query pair(Term.ModelAnswer call, Shown old) {
    var now = new Asked(call);
    var oldNumber = new Variable("number", SqlType.BIGINT);
    var newNumber = new Variable("number", SqlType.BIGINT);
    // Every column stays in use, since a row of another database is known by those that are read.
    List<Term> order = List.of(now.origin.variable(), RowOrigins.digestOf(query.outputs()));
    return new Query(
        new Rel.Join(
            JoinKind.INNER,
            numbered(now.rows, now.values, order, newNumber),
            numbered(old.rows, old.values, old.place, oldNumber),
            Logic.and(
                List.of(
                    Logic.compare(now.values, "=", old.values),
                    Logic.compare(newNumber, "=", oldNumber)))),
        List.of(
            RowOrigins.digestOf(List.of(now.origin.variable(), now.question.variable())),
            old.answer));
  }

  private static Rel numbered(Rel rows, Term group, List<Term> order, Variable number) {
    return RowNumbers.add(
        rows, List.of(group), Lists.transform(order, Ordering::ascending), number);
  }

  /**
   * Yields how many sets of equal rows may not be paired, since their texts differ or some of them
   * are gone.
   */
  public Query doubts(Term.ModelAnswer call, int column) {
    var old = new Shown(column, JoinKind.ANTI);
    var now = new Asked(call);
    Assignment oldGroup = Assignment.of("values", old.values);
    Assignment newGroup = Assignment.of("values", now.values);
    Rel.AggregateValue oldRows = count(List.of());
    Rel.AggregateValue newRows = count(List.of());
    Rel.AggregateValue texts = count(List.of(now.question.variable()));
    Rel.AggregateValue doubts = count(List.of());
    Term isDoubtful =
        Logic.or(
            List.of(
                Logic.compare(texts.variable(), ">", Terms.bigint(1)),
                Logic.compare(oldRows.variable(), ">", newRows.variable())));
    Rel groups =
        new Rel.Join(
            JoinKind.INNER,
            new Rel.Aggregate(now.rows, List.of(newGroup), List.of(newRows, texts)),
            new Rel.Aggregate(old.rows, List.of(oldGroup), List.of(oldRows)),
            Logic.and(
                List.of(Logic.compare(newGroup.variable(), "=", oldGroup.variable()), isDoubtful)));
    return new Query(
        new Rel.Aggregate(groups, List.of(), List.of(doubts)), List.of(doubts.variable()));
  }

  private static Rel.AggregateValue count(List<Term> distinct) {
    return new Rel.AggregateValue(
        new Variable("count", SqlType.BIGINT),
        "count",
        distinct,
        !distinct.isEmpty(),
        null,
        List.of());
  }

  private Assignment valuesOf(List<Term> columns) {
    return Assignment.of("values", RowOrigins.digestOf(Lists.transform(compared, columns::get)));
  }

  /** The view's rows that are picked, under SEMI, or the others, under ANTI. */
  private final class Shown {
    final Rel rows;
    final Term values;
    final Term answer;
    final List<Term> place;

    Shown(int column, JoinKind kind) {
      var stored = new ViewRows(view);
      Assignment digest = valuesOf(stored.shown());
      place = List.of(stored.column(Scan.FILE_PATH), stored.column(Scan.ROW_POSITION));
      rows = new Rel.Compute(joinPicked(kind, stored.all(), place), List.of(digest));
      values = digest.variable();
      answer = stored.column(column);
    }
  }

  private Rel joinPicked(JoinKind kind, Rel rows, List<Term> place) {
    if (picked == null) {
      return rows;
    }
    var file = new Variable("file", SqlType.TEXT);
    var position = new Variable("position", SqlType.BIGINT);
    Rel withFile = KeptTable.withHidden(Rels.copy(picked, new HashMap<>()), file, Scan.FILE_PATH);
    return new Rel.Join(
        kind,
        rows,
        KeptTable.withHidden(withFile, position, Scan.ROW_POSITION),
        Logic.and(
            List.of(
                Logic.compare(place.getFirst(), "=", file),
                Logic.compare(place.getLast(), "=", position))));
  }

  /** The query's rows, with what a call asks about each and whose answer that is. */
  private final class Asked {
    final Assignment origin;
    final Assignment question;
    final Rel rows;
    final Term values;
    private boolean isPlaced;

    Asked(Term.ModelAnswer call) {
      origin = Assignment.of("origin", KeyLayouts.originOf(call));
      question =
          Assignment.of(
              "question", RowOrigins.digestOf(Lists.transform(call.arguments(), Terms::orNull)));
      Assignment digest = valuesOf(query.outputs());
      Rel all = besideCall(query.rel(), call);
      rows =
          new Rel.Filter(
              new Rel.Compute(all, isPlaced ? List.of(digest) : List.of(digest, origin, question)),
              Logic.not(Logic.isNull(origin.variable())));
      values = digest.variable();
    }

    private Rel besideCall(Rel node, Term.ModelAnswer call) {
      Rel above = Rels.mapInputs(node, input -> besideCall(input, call));
      if (!isPlaced
          && above instanceof Rel.Compute compute
          && Rels.terms(above).stream().anyMatch(t -> Terms.anyPart(t, RandomCalls.isDraw(call)))) {
        isPlaced = true;
        return new Rel.Compute(
            compute.input(),
            Stream.concat(compute.assignments().stream(), Stream.of(origin, question)).toList());
      }
      return above;
    }
  }
}
