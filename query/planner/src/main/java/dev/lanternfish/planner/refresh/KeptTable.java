package dev.lanternfish.planner.refresh;

import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Builds the query for one call's kept answers: a row for each text, of its digest and its answer.
 * Of the parts that have a text, the one that was added first decides.
 */
public final class KeptTable {
  private final SqlType type;
  private final List<Query> parts = new ArrayList<>();

  public KeptTable(SqlType type) {
    this.type = type;
  }

  /**
   * The texts of some of the view's rows keep no answer.
   *
   * @param picked a filter over a scan of the view
   */
  public void leaveOut(Rel picked, int place) {
    var texts = new Variable("texts", SqlType.BYTEA);
    add(
        withTexts(Rels.copy(picked, new HashMap<>()), texts),
        digestAt(texts, place),
        Terms.nullOf(type));
  }

  private static Rel withTexts(Rel rows, Variable texts) {
    return rows instanceof Rel.Scan scan
        ? new Rel.Scan(
            scan.source(),
            Stream.concat(scan.variables().stream(), Stream.of(texts)).toList(),
            Stream.concat(scan.positions().stream(), Stream.of(Scan.TEXT_DIGESTS)).toList())
        : Rels.withInput(rows, withTexts(((Rel.Unary) rows).input(), texts));
  }

  /** Adds an earlier table of this kind. */
  public void addKept(ScanSource table) {
    Rel.Scan kept = ViewRows.scan(table, List.of());
    add(kept, kept.variables().getFirst(), kept.variables().getLast());
  }

  /** Adds the answers that the view's rows show in a column. */
  public void addShown(ScanSource view, int column, int place) {
    var stored = new ViewRows(view);
    addAnswers(
        stored.all(), digestAt(stored.column(Scan.TEXT_DIGESTS), place), stored.column(column));
  }

  /**
   * Adds the answers that are stored for some texts. The query must then run without buying any.
   *
   * @param texts yields one column
   * @param ask gives the earlier call about a text
   */
  public void addStored(Query texts, UnaryOperator<Term> ask, long salt) {
    Assignment text = Assignment.of("text", texts.outputs().getFirst());
    Assignment answer = Assignment.of("answer", ask.apply(text.variable()));
    addAnswers(
        new Rel.Compute(new Rel.Compute(texts.rel(), List.of(text)), List.of(answer)),
        CallColumns.digestsOf(List.of(text.variable()), salt),
        answer.variable());
  }

  private void addAnswers(Rel rows, Term digest, Term answer) {
    add(new Rel.Filter(rows, Logic.not(Logic.isNull(answer))), digest, answer);
  }

  private void add(Rel rows, Term digest, Term answer) {
    parts.add(new Query(rows, List.of(digest, answer, Terms.bigint(parts.size()))));
  }

  private static Term digestAt(Term digests, int place) {
    return new Term.Call("text_digest_at", List.of(digests, Terms.bigint(place)), SqlType.BYTEA);
  }

  /**
   * Gives the condition under which an answer of one shape is also one of another. Empty if no
   * condition can tell.
   */
  public static Optional<UnaryOperator<Term>> validity(AnswerShape before, AnswerShape now) {
    SqlType list = SqlType.arrayOf(SqlType.TEXT);
    return Optional.ofNullable(
        switch (now) {
          case AnswerShape.Label(List<String> labels) ->
              answer -> Logic.compare(answer, "= any", new Term.Literal(list, labels));
          case AnswerShape.LabelSet(List<String> labels) ->
              answer -> Logic.compare(answer, "<@", new Term.Literal(list, labels));
          case AnswerShape.Fields(List<String> names)
              when before instanceof AnswerShape.Fields(List<String> earlier) ->
              _ -> Set.copyOf(names).equals(Set.copyOf(earlier)) ? Logic.TRUE : Logic.FALSE;
          default -> now.equals(before) ? _ -> Logic.TRUE : null;
        });
  }

  public Query query(UnaryOperator<Term> isValid) {
    var digest = new Variable("text", SqlType.BYTEA);
    var answer = new Variable("answer", type);
    var part = new Variable("part", SqlType.BIGINT);
    var number = new Variable("number", SqlType.BIGINT);
    Rel numbered =
        new Rel.Window(
            new Rel.SetOperation(
                Rel.SetKind.UNION_ALL, List.copyOf(parts), List.of(digest, answer, part)),
            List.of(digest),
            List.of(Ordering.ascending(part)),
            List.of(new Rel.WindowValue(number, "row_number", List.of(), null, Rel.Frame.DEFAULT)));
    return new Query(
        Rels.filter(
            numbered,
            List.of(
                Logic.compare(number, "=", Terms.bigint(1)),
                Logic.not(Logic.isNull(answer)),
                isValid.apply(answer))),
        List.of(digest, answer));
  }
}
