package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.ViewQuestion;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.ViewQuestions.Asking;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.refresh.KeptCalls;
import dev.lanternfish.planner.refresh.KeptTable;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answers to earlier questions that one refresh of a view goes on using. Each call has them in
 * a table that no statement can name. See journal/changing-a-view.md.
 */
final class KeptAnswers {
  /**
   * KEEP ANSWERS.
   *
   * @param picked the view's rows that pass EXCEPT WHERE, if that is given
   */
  record Request(@Nullable Rel picked) {}

  /**
   * @param earlier null if the call is new, or has changed without KEEP ANSWERS
   */
  private record Succession(Asking now, @Nullable ViewQuestion earlier) {
    boolean hasChanged() {
      return earlier != null && !earlier.identity().equals(now.question().identity());
    }

    ViewQuestion.@Nullable Kept kept() {
      return earlier == null ? null : earlier.kept();
    }
  }

  private final StatementScope scope;
  private final RelationEntry entry;
  private final RelationEntry.Materialized view;
  private final ViewQuestions questions;
  private final @Nullable Request request;
  private final List<ViewQuestion> before;

  /** By the written number of a call. */
  private final Map<Integer, ScanSource> tables = new HashMap<>();

  private final Map<Integer, Integer> firstAlike = new HashMap<>();
  private final List<ViewQuestion> after = new ArrayList<>();

  /**
   * @param afresh whether the refresh leaves all answers behind
   */
  KeptAnswers(
      StatementScope scope,
      RelationEntry entry,
      ViewQuestions questions,
      @Nullable Request request,
      boolean afresh) {
    this.scope = scope;
    this.entry = entry;
    this.questions = questions;
    this.request = request;
    view = entry.materialized().orElseThrow();
    before = afresh ? List.of() : view.lastQuestions();
    if (request != null && afresh) {
      throw SqlException.unsupported("KEEP ANSWERS under model_cache = 'off', which keeps none,");
    }
    if (request != null && view.questions() == null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "KEEP ANSWERS needs to know what \"%s\" asked, which earlier releases did not record: refresh it once with its questions as they were"
              .formatted(entry.name()));
    }
    // A job pins the tables that its check has looked up.
    view.keptTables().forEach(this::table);
  }

  private Table table(TableName name) {
    return scope.transaction().table(name);
  }

  /** Refuses what {@link #stage} would, as far as that shows without running a query. */
  void check() {
    if (request != null && questions.areWrittenOut()) {
      var _ = succeed(questions.find());
    }
  }

  /** Stages the tables of this refresh, and returns the view's query over them. */
  Query stage() {
    List<Succession> all = succeed(questions.find());
    Set<Integer> changed =
        all.stream()
            .filter(Succession::hasChanged)
            .flatMap(each -> each.now.uses().stream())
            .map(Term.ModelAnswer::written)
            .collect(Collectors.toSet());
    // A changed call's text may be what an unchanged one keeps.
    for (boolean hasChanged : List.of(false, true)) {
      all.stream()
          .filter(each -> each.hasChanged() == hasChanged)
          .forEach(each -> stage(each, changed));
    }
    Set<TableName> used = new HashSet<>(ViewQuestion.tablesOf(after));
    view.keptTables().stream()
        .filter(table -> !used.contains(table))
        .forEach(table -> scope.transaction().changeTables().drop(table));
    return new KeptCalls(tables, view.answers()).apply(questions.query());
  }

  /** What the view is to remember, once that is done. */
  List<ViewQuestion> asked() {
    return List.copyOf(after);
  }

  /** Takes a call's written number, and gives that of the first call which asks the same. */
  int firstAlike(int written) {
    return firstAlike.getOrDefault(written, written);
  }

  boolean holds(ScanSource source) {
    return tables.containsValue(source);
  }

  private List<Succession> succeed(List<Asking> now) {
    BiPredicate<ViewQuestion, ViewQuestion> same = (a, b) -> a.identity().equals(b.identity());
    Map<Integer, ViewQuestion> unchanged =
        ViewQuestions.pair(
            Lists.transform(now, Asking::question),
            before,
            List.of(
                same.and(ViewQuestions::shareAColumn),
                same.and((a, b) -> a.written().equals(b.written())),
                same.and((a, _) -> showingTheColumnsOf(a).isEmpty())));
    List<Succession> all =
        IntStream.range(0, now.size())
            .mapToObj(i -> new Succession(now.get(i), unchanged.get(i)))
            .map(each -> request == null ? each : keeping(each))
            .toList();
    if (request != null && !before.isEmpty()) {
      boolean isAnyGone =
          before.stream().anyMatch(old -> all.stream().noneMatch(each -> old.equals(each.earlier)));
      for (Succession each : all) {
        if (each.earlier == null && (isAnyGone || each.now.question().columns().isEmpty())) {
          throw refusal(each, "is no column of unchanged name and function");
        }
      }
    }
    return all;
  }

  private List<ViewQuestion> showingTheColumnsOf(ViewQuestion now) {
    return before.stream().filter(old -> ViewQuestions.shareAColumn(old, now)).toList();
  }

  private Succession keeping(Succession call) {
    ViewQuestion now = call.now.question();
    List<ViewQuestion> shown = showingTheColumnsOf(now);
    if (shown.size() > 1) {
      throw refusal(call, "now gives columns that had different questions");
    }
    if (call.earlier != null || shown.isEmpty()) {
      return call;
    }
    var changed = new Succession(call.now, shown.getFirst());
    if (shown.getFirst().function() != now.function()) {
      throw refusal(call, "is no column of unchanged name and function");
    }
    if (shown.getFirst().asked() == null || now.asked() == null) {
      throw refusal(
          call,
          "must have one question for all rows, before and now, and no grouping, agreement, attachments, vectors or random answers");
    }
    var _ = validity(changed);
    return changed;
  }

  private SqlException refusal(Succession call, String problem) {
    ViewQuestion question = call.now.question();
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "KEEP ANSWERS cannot keep those of %s%s, which %s: refresh without it to ask about every row"
            .formatted(
                question.function().sqlName(),
                question.columns().isEmpty() ? "" : " in \"" + question.columns().getFirst() + "\"",
                problem));
  }

  private UnaryOperator<Term> validity(Succession call) {
    return KeptTable.validity(shapeOf(requireNonNull(call.earlier)), shapeOf(call.now.question()))
        .orElseThrow(() -> refusal(call, "has another schema"));
  }

  private static AnswerShape shapeOf(ViewQuestion question) {
    return ViewQuestions.questionOf(
            question.function(), requireNonNull(question.asked()).arguments())
        .orElseThrow()
        .shape();
  }

  private void stage(Succession call, Set<Integer> changed) {
    ViewQuestion.Kept kept = call.kept();
    if (call.hasChanged() || (kept != null && request != null && request.picked != null)) {
      kept = rewrite(call, changed).orElse(null);
    }
    if (kept != null) {
      ScanSource source = table(kept.table()).source();
      call.now.uses().forEach(use -> tables.put(use.written(), source));
    }
    List<Term.ModelAnswer> uses = call.now.uses();
    uses.forEach(use -> firstAlike.put(use.written(), uses.getFirst().written()));
    after.add(call.now.question().keeping(kept));
  }

  /** Empty if no text keeps its answer. */
  private Optional<ViewQuestion.Kept> rewrite(Succession call, Set<Integer> changed) {
    ViewQuestion earlier = requireNonNull(call.earlier);
    if (!(earlier.asked() instanceof ViewQuestion.Asked asked)) {
      throw refusal(call, "was no column at the last refresh, so that no row can pick its texts");
    }
    SqlType type = earlier.function().resultType();
    var rows = new KeptTable(type);
    List<String> models = new ArrayList<>();
    if (requireNonNull(request).picked instanceof Rel picked) {
      rows.leaveOut(picked, asked.place());
    }
    if (earlier.kept() instanceof ViewQuestion.Kept kept) {
      rows.addKept(table(kept.table()).source());
      models.addAll(kept.models());
    }
    if (call.hasChanged()) {
      addAnswers(rows, call, asked, changed);
      models.add(asked.model());
    }
    Query query = rows.query(call.hasChanged() ? validity(call) : _ -> Logic.TRUE);

    Transaction staged = scope.transaction().changeTables();
    Table table =
        staged.create(
            freeName(),
            TableColumn.of(List.of(new Column("text", SqlType.BYTEA), new Column("answer", type))),
            Map.of());
    List<WrittenFile> files =
        ScratchTables.inEachRun(
            scope.caller()::oncePerSnapshot,
            table.name().name() + call.now.question().identity(),
            () -> new Queries(scope).writeStored(query, table.writeTarget()));
    long count = files.stream().mapToLong(WrittenFile::rows).sum();
    scope.remark(
        "%d texts keep their earlier answers to %s"
            .formatted(
                count,
                call.now.question().columns().stream()
                    .findFirst()
                    .map("\"%s\""::formatted)
                    .orElse(earlier.function().sqlName())));
    if (count == 0) {
      staged.drop(table.name());
      return Optional.empty();
    }
    staged.append(table.name(), files);
    return Optional.of(new ViewQuestion.Kept(table.name(), models.stream().distinct().toList()));
  }

  /** No schema has the empty name. */
  private TableName freeName() {
    return Stream.iterate(after.size(), number -> number + 1)
        .map(number -> new TableName("", "kept answers %d %d".formatted(entry.oid(), number)))
        .filter(name -> !scope.transaction().changeTables().contains(name))
        .findFirst()
        .orElseThrow();
  }

  /** The rows have the answers that they show. Only the store has those that left a row out. */
  private void addAnswers(
      KeptTable rows, Succession call, ViewQuestion.Asked asked, Set<Integer> changed) {
    ViewQuestion earlier = requireNonNull(call.earlier);
    ScanSource stored = scope.transaction().table(entry).source();
    List<String> columns = Lists.transform(stored.columns(), Column::name);
    earlier.columns().stream()
        .filter(name -> columns.contains(name) && !view.newColumns().contains(name))
        .forEach(name -> rows.addShown(stored, columns.indexOf(name), asked.place()));

    Term.ModelAnswer now = call.now.uses().getFirst();
    Rel asking =
        questions
            .calls()
            .rowsFor(now, changed)
            .orElseThrow(() -> refusal(call, "asks about the answer of another changed call"));
    Model model = modelOf(asked);
    List<Term> question =
        Lists.transform(asked.arguments(), each -> new Term.Literal(each.type(), each.value()));
    rows.addStored(
        new KeptCalls(tables, view.answers())
            .apply(new Query(asking, List.of(questions.calls().textOf(now)))),
        text ->
            new Term.ModelAnswer(
                earlier.function(),
                model,
                Stream.concat(Stream.of(text), question.stream()).toList(),
                0,
                null),
        view.answers());
  }

  /** The model as it was, with only the view's own answers. Its gateway is no part of those. */
  private Model modelOf(ViewQuestion.Asked asked) {
    CatalogView catalog = scope.caller().definitions();
    ModelEntry model =
        catalog
            .get(Keyspace.MODELS, asked.model())
            .filter(now -> now.origin().generation() == asked.origin())
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the answers of model \"%s\" went when it was dropped: refresh without KEEP ANSWERS"
                            .formatted(asked.model())));
    Map<String, String> options = new HashMap<>(asked.options());
    options.compute("gateway", (option, _) -> model.options().get(option));
    Model then =
        ViewGenerations.keepingAnswers(model.withOptions(options).resolve(catalog), view.answers());
    return then.keepingIn(new Model.Cache(then.cacheGeneration(), then.cacheTtl()));
  }
}
