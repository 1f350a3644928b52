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
import java.util.Comparator;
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
  private final RandomAnswers random;
  private final @Nullable Request request;
  private final List<ViewQuestion> before;

  /** By the written number of a call. */
  private final Map<Integer, ScanSource> tables = new HashMap<>();

  /** By the number of a random call. */
  private final Map<Integer, ScanSource> ofDraws = new HashMap<>();

  private final Map<Integer, Integer> firstAlike = new HashMap<>();
  private final List<ViewQuestion> after = new ArrayList<>();

  /**
   * @param afresh whether the refresh leaves all answers behind
   */
  KeptAnswers(
      StatementScope scope,
      RelationEntry entry,
      ViewQuestions questions,
      RandomAnswers random,
      @Nullable Request request,
      boolean afresh) {
    this.scope = scope;
    this.entry = entry;
    this.questions = questions;
    this.random = random;
    this.request = request;
    view = entry.materialized().orElseThrow();
    before = afresh ? List.of() : view.lastQuestions();
    if (request != null && afresh) {
      throw SqlException.unsupported("KEEP ANSWERS under model_cache = 'off', which keeps none,");
    }
    // A job pins the tables that its check has looked up.
    view.keptTables().forEach(this::table);
  }

  private Table table(TableName name) {
    return scope.transaction().table(name);
  }

  /** Refuses what {@link #stage} would, as far as that shows without running a query. */
  void check() {
    checkWithoutQuestions();
    if (request != null && questions.areWrittenOut()) {
      var _ = succeed(questions.find());
    }
  }

  private void checkWithoutQuestions() {
    if (request != null && view.questions() == null && !random.areAnyLost()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "KEEP ANSWERS needs to know what \"%s\" asked, which earlier releases did not record: refresh it once with its questions as they were"
              .formatted(entry.name()));
    }
    random.check();
  }

  /** Stages the tables of this refresh, and returns the view's query over them. */
  Query stage() {
    checkWithoutQuestions();
    List<Succession> all = succeed(questions.find());
    Set<Integer> changed =
        all.stream()
            .filter(Succession::hasChanged)
            .flatMap(each -> each.now.uses().stream())
            .map(Term.ModelAnswer::written)
            .collect(Collectors.toSet());
    // A changed call's text may be what an unchanged one keeps, and a follower's what either does.
    all.stream()
        .sorted(
            Comparator.comparing((Succession each) -> leaderOf(each, all).orElse(each).hasChanged())
                .thenComparing(each -> leaderOf(each, all).isPresent()))
        .forEach(each -> stage(each, changed, leaderOf(each, all).isPresent()));
    Set<TableName> used = new HashSet<>(ViewQuestion.tablesOf(after));
    view.keptTables().stream()
        .filter(table -> !used.contains(table))
        .forEach(table -> scope.transaction().changeTables().drop(table));
    return new KeptCalls(tables, ofDraws, view.answers()).apply(questions.query());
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
    return tables.containsValue(source) || ofDraws.containsValue(source);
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
        boolean isUnknown =
            each.now.question().columns().isEmpty() && leaderOf(each, all).isEmpty();
        if (each.earlier == null && (isAnyGone || isUnknown)) {
          throw refusal(each, "is no column of unchanged name and function");
        }
      }
    }
    return all;
  }

  /**
   * A text has one answer to a question, wherever the view asks it. So a use that has no kept
   * answers of its own, or no column to pick them by, follows another use of its question.
   */
  private static Optional<Succession> leaderOf(Succession call, List<Succession> all) {
    // Answers that a use has bought for itself stay its own.
    boolean hasOwnAnswers = call.earlier != null && call.kept() == null;
    if (call.now.question().draw() != null || leads(call) || hasOwnAnswers) {
      return Optional.empty();
    }
    return all.stream()
        .filter(other -> other.now.question().identity().equals(call.now.question().identity()))
        .filter(other -> leads(other) || (call.kept() == null && other.kept() != null))
        .findFirst();
  }

  private static boolean leads(Succession call) {
    return call.hasChanged()
        || (call.earlier != null && call.earlier.kept() != null && call.earlier.asked() != null);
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

  /**
   * @param follows whether it takes what another use of its question keeps
   */
  private void stage(Succession call, Set<Integer> changed, boolean follows) {
    if (call.now.question().draw() instanceof ViewQuestion.Draw draw) {
      stageRandom(call.now, draw);
      return;
    }
    ViewQuestion.Kept kept = call.kept();
    if (follows) {
      kept = keptForAlike(call.now.question());
    } else if (call.hasChanged() || (kept != null && request != null && request.picked != null)) {
      kept = rewrite(call, changed).orElse(null);
    }
    if (kept != null && readsConfidence(call.now) && !hasConfidences(kept)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "\"%s\" keeps earlier answers to %s that have no confidence: take that call out of ai_confidence, or refresh under model_cache = 'off' to ask about every row"
              .formatted(entry.name(), call.now.question().function().sqlName()));
    }
    if (kept != null) {
      ScanSource source = table(kept.table()).source();
      call.now.uses().forEach(use -> tables.put(use.written(), source));
    }
    List<Term.ModelAnswer> uses = call.now.uses();
    uses.forEach(use -> firstAlike.put(use.written(), uses.getFirst().written()));
    after.add(call.now.question().keeping(kept));
  }

  private ViewQuestion.@Nullable Kept keptForAlike(ViewQuestion question) {
    return after.stream()
        .filter(other -> other.identity().equals(question.identity()))
        .flatMap(other -> Stream.ofNullable(other.kept()))
        .findFirst()
        .orElse(null);
  }

  private boolean hasConfidences(ViewQuestion.Kept kept) {
    return KeptTable.hasConfidences(table(kept.table()).source());
  }

  private boolean readsConfidence(Asking now) {
    return now.uses().stream().anyMatch(use -> KeptCalls.readsConfidence(questions.query(), use));
  }

  private void stageRandom(Asking now, ViewQuestion.Draw draw) {
    Term.ModelAnswer call = now.uses().getFirst();
    Optional<ViewQuestion.Kept> kept = random.keptFor(call);
    if (random.isLost(call)) {
      var rows = new KeptTable(call.type(), false);
      rows.addAnswers(random.answersFromRows(call));
      kept = storeRandom(rows, now.question());
      if (kept.isEmpty()) {
        random.requireNoneWanted(call);
      }
    } else if (kept.isPresent() && request != null && request.picked != null) {
      var rows = new KeptTable(call.type(), false);
      rows.leaveOut(random.pickedFromKept(call));
      rows.addKept(table(kept.get().table()).source());
      kept = storeRandom(rows, now.question());
    }
    kept.ifPresent(answers -> ofDraws.put(draw.number(), table(answers.table()).source()));
    after.add(
        now.question()
            .withDraw(draw.withKeys(random.layouts().of(draw.number())))
            .keeping(kept.orElse(null)));
  }

  private Optional<ViewQuestion.Kept> storeRandom(KeptTable rows, ViewQuestion question) {
    return store(rows.query(_ -> Logic.TRUE), question, "rows")
        .map(table -> new ViewQuestion.Kept(table, List.of()));
  }

  /** Empty if no text keeps its answer. */
  private Optional<ViewQuestion.Kept> rewrite(Succession call, Set<Integer> changed) {
    ViewQuestion earlier = requireNonNull(call.earlier);
    if (!(earlier.asked() instanceof ViewQuestion.Asked asked)) {
      throw refusal(call, "was no column at the last refresh, so that no row can pick its texts");
    }
    boolean hasConfidences =
        Optional.ofNullable(earlier.kept()).stream().allMatch(this::hasConfidences)
            && (!call.hasChanged() || modelOf(asked).logprobs());
    if (!hasConfidences && readsConfidence(call.now)) {
      throw refusal(call, "is in ai_confidence, and has earlier answers without one");
    }
    var rows = new KeptTable(earlier.function().resultType(), hasConfidences);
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
    return store(query, call.now.question(), "texts")
        .map(table -> new ViewQuestion.Kept(table, models.stream().distinct().toList()));
  }

  /**
   * Empty if the query has no rows.
   *
   * @param unit what each of its answers belongs to
   */
  private Optional<TableName> store(Query query, ViewQuestion question, String unit) {
    Transaction staged = scope.transaction().changeTables();
    Table table = staged.create(freeName(), TableColumn.of(KeptTable.columnsOf(query)), Map.of());
    List<WrittenFile> files =
        ScratchTables.inEachRun(
            scope.caller()::oncePerSnapshot,
            table.name().name() + question.identity(),
            () -> new Queries(scope).writeStored(query, table.writeTarget()));
    long count = files.stream().mapToLong(WrittenFile::rows).sum();
    scope.remark(
        "%d %s keep their earlier answers to %s"
            .formatted(
                count,
                unit,
                question.columns().stream()
                    .findFirst()
                    .map("\"%s\""::formatted)
                    .orElse(question.function().sqlName())));
    if (count == 0) {
      staged.drop(table.name());
      return Optional.empty();
    }
    staged.append(table.name(), files);
    return Optional.of(table.name());
  }

  /** No schema has the empty name. */
  private TableName freeName() {
    return Stream.iterate(after.size(), number -> number + 1)
        .map(number -> new TableName("", "kept answers %d %d".formatted(entry.oid(), number)))
        .filter(name -> !scope.transaction().changeTables().contains(name))
        .findFirst()
        .orElseThrow();
  }

  /** The store has confidences, and the answers that left a row out. The rows have older texts. */
  private void addAnswers(
      KeptTable rows, Succession call, ViewQuestion.Asked asked, Set<Integer> changed) {
    ViewQuestion earlier = requireNonNull(call.earlier);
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
        new KeptCalls(tables, ofDraws, view.answers())
            .apply(new Query(asking, List.of(questions.calls().textOf(now)))),
        text ->
            new Term.ModelAnswer(
                earlier.function(),
                model,
                Stream.concat(Stream.of(text), question.stream()).toList(),
                0,
                null),
        view.answers());
    // A text that has left the source is asked about if it returns, where its confidence is needed.
    if (model.logprobs() && readsConfidence(call.now)) {
      return;
    }
    ScanSource stored = scope.transaction().table(entry).source();
    List<String> columns = Lists.transform(stored.columns(), Column::name);
    earlier.columns().stream()
        .filter(name -> columns.contains(name) && !view.newColumns().contains(name))
        .forEach(name -> rows.addShown(stored, columns.indexOf(name), asked.place()));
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
