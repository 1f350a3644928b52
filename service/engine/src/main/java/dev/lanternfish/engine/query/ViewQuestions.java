package dev.lanternfish.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.ViewQuestion;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.AnswerIdentity;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.algebra.QueryTerms;
import dev.lanternfish.planner.calls.NumberTestedRandomAnswers;
import dev.lanternfish.planner.refresh.CallColumns;
import dev.lanternfish.planner.refresh.ConstantQuestions;
import dev.lanternfish.planner.rewrite.FoldConstants;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a refresh is about to ask, in a form that can be compared with what the last one asked. */
final class ViewQuestions {
  /**
   * @param uses the calls that ask this of one text
   */
  record Asking(ViewQuestion question, List<Term.ModelAnswer> uses) {}

  private final StatementScope scope;
  private final RelationEntry.Materialized view;
  private final Query query;
  private final CallColumns calls;
  private final boolean notesTexts;
  private final Supplier<ConstantQuestions> constants;

  private final ViewDraws draws;

  /**
   * @param notesTexts false if the plan must stay what an earlier release made it
   */
  ViewQuestions(
      StatementScope scope, RelationEntry.Materialized view, Query bound, boolean notesTexts) {
    this.scope = scope;
    this.view = view;
    this.notesTexts = notesTexts;
    CallColumns asBound = CallColumns.seeingThroughWith(NumberTestedRandomAnswers.apply(bound));
    draws = new ViewDraws(view, asBound);
    Map<Integer, Integer> numbers = draws.numbers();
    boolean isRenumbered =
        !numbers.entrySet().stream().allMatch(e -> e.getKey().equals(e.getValue()));
    query =
        isRenumbered
            ? QueryTerms.renumber(
                asBound.query(), call -> numbers.getOrDefault(call.occurrence(), call.occurrence()))
            : asBound.query();
    calls = isRenumbered ? new CallColumns(query) : asBound;
    constants =
        Suppliers.memoize(
            () ->
                new ConstantQuestions(
                    new Executions(scope).planWith(null, query, null, Long.MAX_VALUE)));
  }

  static boolean shareAColumn(ViewQuestion one, ViewQuestion other) {
    return !Collections.disjoint(one.columns(), other.columns());
  }

  /**
   * Gives each question, by its index, at most one earlier question that no other gets. The tests
   * are tried in their order.
   */
  static Map<Integer, ViewQuestion> pair(
      List<ViewQuestion> now,
      List<ViewQuestion> before,
      List<BiPredicate<ViewQuestion, ViewQuestion>> tests) {
    Map<Integer, ViewQuestion> pairs = new HashMap<>();
    List<ViewQuestion> free = new ArrayList<>(before);
    for (var test : tests) {
      for (int i = 0; i < now.size(); i++) {
        ViewQuestion question = now.get(i);
        pairs.computeIfAbsent(
            i,
            _ ->
                free.stream()
                    .filter(earlier -> test.test(question, earlier))
                    .findFirst()
                    .filter(free::remove)
                    .orElse(null));
      }
    }
    return pairs;
  }

  /** The view's query, with the digests of its texts as a last output if it has any to note. */
  Query query() {
    return notesTexts ? calls.withDigests(view.answers()) : query;
  }

  CallColumns calls() {
    return calls;
  }

  ViewDraws draws() {
    return draws;
  }

  static String writtenForm(CallColumns in, Term.ModelAnswer call) {
    return hash(in.describe(call).getBytes(UTF_8));
  }

  /** It runs the subqueries that questions take their labels and examples from. */
  List<Asking> find() {
    Map<List<Object>, List<Term.ModelAnswer>> alike = new LinkedHashMap<>();
    Map<Term.ModelAnswer, List<Expr.Constant>> arguments = new HashMap<>();
    Map<Term.ModelAnswer, String> identities = new HashMap<>();
    for (Term.ModelAnswer call : calls.calls()) {
      Optional<Question> question = Optional.empty();
      if (argumentsOf(call).orElse(null) instanceof List<Expr.Constant> values) {
        question = questionOf(call.function(), values);
        question.ifPresent(_ -> arguments.put(call, values));
      }
      String identity = identityOf(call, question);
      identities.put(call, identity);
      alike
          .computeIfAbsent(
              List.of(identity, question.isPresent() ? calls.textOf(call) : call),
              _ -> new ArrayList<>())
          .add(call);
    }
    return alike.values().stream()
        .map(
            uses ->
                new Asking(
                    describe(
                        uses,
                        requireNonNull(identities.get(uses.getFirst())),
                        arguments.get(uses.getFirst())),
                    uses))
        .toList();
  }

  /** Whether {@link #find} runs no query. */
  boolean areWrittenOut() {
    return calls.calls().stream().allMatch(call -> literalsOf(call).isPresent());
  }

  private ViewQuestion describe(
      List<Term.ModelAnswer> uses, String identity, @Nullable List<Expr.Constant> arguments) {
    Term.ModelAnswer call = uses.getFirst();
    List<String> columns =
        uses.stream()
            .flatMap(use -> calls.columnsOf(use).stream())
            .sorted()
            .map(column -> view.query().columns().get(column).name())
            .toList();
    return new ViewQuestion(
        call.function(),
        columns,
        writtenForm(calls, call),
        identity,
        call.isRandom() ? draws.draw(call.occurrence()) : null,
        arguments == null || columns.isEmpty() || !notesTexts
            ? null
            : calls.placeOf(call).map(place -> asked(call.model(), place, arguments)).orElse(null),
        null);
  }

  private ViewQuestion.Asked asked(Model model, int place, List<Expr.Constant> arguments) {
    return new ViewQuestion.Asked(
        place,
        model.name(),
        model.origin().generation(),
        scope.caller().definitions().require(Keyspace.MODELS, model.name()).options(),
        arguments);
  }

  /** Empty unless the call asks all rows one question. */
  private Optional<List<Expr.Constant>> argumentsOf(Term.ModelAnswer call) {
    if (call.isRandom() || call.written() == 0) {
      return Optional.empty();
    }
    return literalsOf(call)
        .or(() -> constants.get().of(call.written()).flatMap(plan -> run(plan, call)));
  }

  private Optional<List<Expr.Constant>> literalsOf(Term.ModelAnswer call) {
    var folder = new FoldConstants(scope.context());
    List<Expr.Constant> values = new ArrayList<>();
    for (Term argument : call.arguments().subList(1, call.arguments().size())) {
      if (!(folder.fold(argument) instanceof Term.Literal literal)) {
        return Optional.empty();
      }
      values.add(new Expr.Constant(literal.type(), literal.value()));
    }
    return Optional.of(values);
  }

  /** Empty if its data makes it fail, since no row may reach the call. */
  private Optional<List<Expr.Constant>> run(PlannedQuery plan, Term.ModelAnswer call) {
    try {
      List<@Nullable Object> row = new Queries(scope).collectAside(plan).getFirst();
      return Optional.of(
          Streams.zip(
                  call.arguments().stream().skip(1).map(Term::type),
                  row.stream(),
                  Expr.Constant::new)
              .toList());
    } catch (SqlException e) {
      if (!Queries.isCausedByData(e)) {
        throw e;
      }
      scope.tracked().detach();
      return Optional.empty();
    }
  }

  /** Empty if these arguments make none. */
  static Optional<Question> questionOf(ModelFunction function, List<Expr.Constant> arguments) {
    List<@Nullable Object> values = arguments.stream().map(Expr.Constant::value).toList();
    try {
      return values.stream().anyMatch(Objects::isNull)
          ? Optional.empty()
          : Optional.of(function.question(values));
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  /** A question that differs by row counts as changed with its text, or with any table of lists. */
  private String identityOf(Term.ModelAnswer call, Optional<Question> question) {
    Model model = call.model();
    Stream<String> byRow =
        question.isPresent()
            ? Stream.empty()
            : Stream.concat(
                Stream.of(calls.describe(call)),
                calls.otherSourcesOf(call).stream().map(each -> hash(Json.write(each))).sorted());
    return hash(
        Json.write(
            Arrays.asList(
                model.name(),
                model.origin().generation(),
                model.sharing(),
                model.reuseAnswers(),
                call.agreement(),
                AnswerIdentity.of(
                    model, question.orElseGet(() -> ModelFunction.COMPLETE.question(List.of()))),
                byRow.toList())));
  }

  private static String hash(byte[] bytes) {
    return Hashing.sha256().hashBytes(bytes).toString().substring(0, 32);
  }
}
