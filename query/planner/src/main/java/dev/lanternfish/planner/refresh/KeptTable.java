package dev.lanternfish.planner.refresh;

import com.google.common.collect.Streams;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.type.Column;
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
 * Builds the query for one call's kept answers: a row for each text, of its digest, its answer and,
 * if the model gave one, its confidence. Of the parts that have a text, the one that was added
 * first decides.
 */
public final class KeptTable {
  static final int ANSWER = 1;

  /** It holds the end of the answer's mark: a space and the number. */
  static final int CONFIDENCE = 2;

  private static final Term NO_CONFIDENCE = Terms.nullOf(SqlType.TEXT);

  private final SqlType type;
  private final boolean hasConfidences;
  private final List<Query> parts = new ArrayList<>();

  public KeptTable(SqlType type, boolean hasConfidences) {
    this.type = type;
    this.hasConfidences = hasConfidences;
  }

  /** The columns of such a table. */
  public static List<Column> columnsOf(Query query) {
    return Streams.zip(
            Stream.of("text", "answer", "confidence"),
            query.outputs().stream().map(Term::type),
            Column::new)
        .toList();
  }

  public static boolean hasConfidences(ScanSource table) {
    return table.columns().size() > CONFIDENCE;
  }

  /**
   * The texts of some of the view's rows keep no answer.
   *
   * @param picked a filter over a scan of the view
   */
  public void leaveOut(Rel picked, int place) {
    var texts = new Variable("texts", SqlType.BYTEA);
    add(
        withHidden(Rels.copy(picked, new HashMap<>()), texts, Scan.TEXT_DIGESTS),
        digestAt(texts, place),
        Terms.nullOf(type),
        NO_CONFIDENCE);
  }

  /** The digests that a query yields first keep no answer. */
  public void leaveOut(Query digests) {
    add(digests.rel(), digests.outputs().getFirst(), Terms.nullOf(type), NO_CONFIDENCE);
  }

  /** The same rows of one scan, which also reads a hidden column. */
  static Rel withHidden(Rel rows, Variable column, int position) {
    return rows instanceof Rel.Scan scan
        ? new Rel.Scan(
            scan.source(),
            Stream.concat(scan.variables().stream(), Stream.of(column)).toList(),
            Stream.concat(scan.positions().stream(), Stream.of(position)).toList())
        : Rels.withInput(rows, withHidden(((Rel.Unary) rows).input(), column, position));
  }

  /** Adds an earlier table of this kind. */
  public void addKept(ScanSource table) {
    Rel.Scan kept = ViewRows.scan(table, List.of());
    List<Variable> columns = kept.variables();
    add(
        kept,
        columns.getFirst(),
        columns.get(ANSWER),
        hasConfidences(table) ? columns.get(CONFIDENCE) : NO_CONFIDENCE);
  }

  /** Adds the answers that the view's rows show in a column. */
  public void addShown(ScanSource view, int column, int place) {
    var stored = new ViewRows(view);
    addAnswers(
        stored.all(),
        digestAt(stored.column(Scan.TEXT_DIGESTS), place),
        stored.column(column),
        NO_CONFIDENCE);
  }

  /**
   * Adds the answers that are stored for some texts. The query must then run without buying any.
   *
   * @param texts yields one column
   * @param ask gives the earlier call about a text
   */
  public void addStored(Query texts, UnaryOperator<Term> ask, long salt) {
    // The rows may be more than the call was asked about, and their texts may fail.
    Rel rows =
        Rels.rewrite(
            texts.rel(),
            node -> node instanceof Rel.Compute ? Rels.mapTerms(node, KeptTable::orNull) : node);
    Assignment text = Assignment.of("text", orNull(texts.outputs().getFirst()));
    Term call = ask.apply(text.variable());
    Assignment answer = Assignment.of("answer", call);
    Assignment mark = Assignment.of("mark", new Term.ModelError(call));
    Term number = new Term.Literal(SqlType.TEXT, " .+");
    addAnswers(
        new Rel.Compute(new Rel.Compute(rows, List.of(text)), List.of(answer, mark)),
        CallColumns.digestsOf(List.of(text.variable()), salt),
        answer.variable(),
        new Term.Call("substring", List.of(mark.variable(), number), SqlType.TEXT));
  }

  /** As {@link Terms#orNull}, and also for the arguments of its calls, which are computed apart. */
  private static Term orNull(Term term) {
    Term inside =
        Terms.rewrite(
            term, part -> part instanceof Term.ModelAnswer call ? withTextOrNull(call) : part);
    return inside instanceof Term.ModelAnswer ? inside : Terms.orNull(inside);
  }

  private static Term withTextOrNull(Term.ModelAnswer call) {
    List<Term> arguments = new ArrayList<>(call.arguments());
    arguments.set(0, Terms.orNull(arguments.getFirst()));
    return call.withArguments(arguments);
  }

  /** Adds the rows of a query that yields digests and answers. */
  public void addAnswers(Query answers) {
    addAnswers(
        answers.rel(), answers.outputs().getFirst(), answers.outputs().getLast(), NO_CONFIDENCE);
  }

  private void addAnswers(Rel rows, Term digest, Term answer, Term confidence) {
    add(new Rel.Filter(rows, Logic.not(Logic.isNull(answer))), digest, answer, confidence);
  }

  private void add(Rel rows, Term digest, Term answer, Term confidence) {
    parts.add(new Query(rows, List.of(digest, answer, confidence, Terms.bigint(parts.size()))));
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
    var confidence = new Variable("confidence", SqlType.TEXT);
    var part = new Variable("part", SqlType.BIGINT);
    var number = new Variable("number", SqlType.BIGINT);
    Rel numbered =
        new Rel.Window(
            new Rel.SetOperation(
                Rel.SetKind.UNION_ALL,
                List.copyOf(parts),
                List.of(digest, answer, confidence, part)),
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
        hasConfidences ? List.of(digest, answer, confidence) : List.of(digest, answer));
  }
}
