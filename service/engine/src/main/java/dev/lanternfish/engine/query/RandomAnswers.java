package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.ViewQuestion;
import dev.lanternfish.catalog.ViewQuestion.Draw;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.KeyPart;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.keys.KeyLayouts;
import dev.lanternfish.planner.refresh.KeptCalls;
import dev.lanternfish.planner.refresh.ShownAnswers;
import dev.lanternfish.tables.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that a refresh replaces no random answer of an unchanged row and question. Where a
 * call could not find its answers, the refresh fails before any call, or under KEEP ANSWERS takes
 * them from the view's rows. See journal/keys-of-random-answers.md.
 */
final class RandomAnswers {
  private static final String AFRESH = "refresh under model_cache = 'off' to replace all answers";

  private final StatementScope scope;
  private final RelationEntry entry;
  private final RelationEntry.Materialized view;
  private final Table table;
  private final ViewQuestions questions;
  private final KeptAnswers.@Nullable Request request;
  private final boolean afresh;

  /** Why each call cannot find its answers, by its number. */
  private final Map<Integer, String> lost = new HashMap<>();

  private KeyLayouts layouts = KeyLayouts.NONE;

  /**
   * @param afresh whether the refresh leaves all answers behind
   */
  RandomAnswers(
      StatementScope scope,
      RelationEntry entry,
      ViewQuestions questions,
      KeptAnswers.@Nullable Request request,
      boolean afresh) {
    this.scope = scope;
    this.entry = entry;
    this.questions = questions;
    this.request = request;
    this.afresh = afresh;
    view = entry.materialized().orElseThrow();
    table = scope.transaction().table(entry);
    if (calls().isEmpty()) {
      return;
    }
    KeyLayouts recorded = afresh ? KeyLayouts.NONE : questions.draws().recordedLayouts();
    layouts = new Executions(scope).layoutsOf(questions.query(), recorded);
    for (Term.ModelAnswer call : calls()) {
      Optional<Draw> earlier = questions.draws().continued(call.occurrence());
      if (earlier.filter(Draw::hasFiles).isPresent() && !hasFiles(call.occurrence())) {
        lose(call, "the store has lost all their files in answers/, which a backup may have");
      } else if (earlier.filter(this::hasOtherKeys).isPresent()) {
        lose(call, "its rows are now told apart in another way, as after a new join");
      } else if (keptFor(call).isPresent() || hasNewKeys(call)) {
        withoutDependentParts(call);
      }
    }
  }

  /** Only the query that was replaced could tell the keys that 0.6.0 gave a call. */
  private boolean hasOtherKeys(Draw earlier) {
    return earlier.keys() instanceof List<List<KeyPart>> keys
        ? !layouts.continues(earlier.number(), keys)
            || (view.replacement() != null && layouts.mayHaveSwapped(earlier.number(), keys))
        : view.replacement() != null;
  }

  /**
   * Whether no answer is stored under the keys that the plan gives a call, so that they may change.
   */
  private boolean hasNewKeys(Term.ModelAnswer call) {
    boolean isNew =
        view.questions() != null
            && questions
                .draws()
                .earlier(call.occurrence())
                .filter(old -> !hasOtherKeys(old))
                .isEmpty();
    return (afresh || isNew) && !new EarlierAnswers(scope).isJobOfFormat5();
  }

  private List<Term.ModelAnswer> calls() {
    return questions.calls().calls().stream().filter(Term.ModelAnswer::isRandom).toList();
  }

  /** Notes that an earlier release left the view's random answers nowhere but in its rows. */
  void areOnlyInRows() {
    calls().forEach(call -> lose(call, "an earlier release stored them only in its rows"));
  }

  private void lose(Term.ModelAnswer call, String reason) {
    if (hasAnswers()) {
      lost.put(call.occurrence(), reason);
      withoutDependentParts(call);
    }
  }

  private boolean hasAnswers() {
    return !afresh && (table.rows() > 0 || (view.paid() instanceof Long paid && paid > 0));
  }

  /**
   * An answer then outlasts the scalar subqueries beside its call. A kept one is even looked up
   * before those have run.
   */
  private void withoutDependentParts(Term.ModelAnswer call) {
    Map<Integer, List<List<KeyPart>>> changed = new HashMap<>(layouts.byCall());
    changed.put(
        call.occurrence(),
        layouts.of(call.occurrence()).stream()
            .map(key -> key.stream().filter(part -> !part.dependent()).toList())
            .toList());
    layouts = new KeyLayouts(changed);
  }

  /** The workers notice any lost file, unless the manifest that names it is gone too. */
  boolean hasFiles(int number) {
    return calls().stream()
        .filter(call -> call.occurrence() == number)
        .map(call -> CacheNamespace.of(call.model()))
        .anyMatch(namespace -> AnswerStore.hasFiles(scope.services().storage().store(), namespace));
  }

  KeyLayouts layouts() {
    return layouts;
  }

  boolean isLost(Term.ModelAnswer call) {
    return lost.containsKey(call.occurrence());
  }

  boolean areAnyLost() {
    return !lost.isEmpty();
  }

  /** The answers that an earlier refresh took from the view's rows. */
  Optional<ViewQuestion.Kept> keptFor(Term.ModelAnswer call) {
    return questions.draws().kept(call.occurrence()).filter(_ -> !afresh && !isLost(call));
  }

  /** Fails if the refresh would replace answers, as far as that shows without running a query. */
  void check() {
    if (hasAnswers()
        && questions.draws().doubtful().orElse(null) instanceof ViewQuestion.RandomCall call) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "\"%s\" had several random calls like %s, and nothing tells whose answers it is to keep: keep its column's name, and what sets it apart, until the others are dropped, or %s"
              .formatted(entry.name(), nameOf(call), AFRESH));
    }
    for (Term.ModelAnswer call : calls()) {
      if (isLost(call)) {
        checkLost(call);
      } else if (keptFor(call).isPresent() && KeptCalls.readsConfidence(questions.query(), call)) {
        throw refusal(call, "they were kept from its rows, which have no confidences", null);
      }
    }
  }

  private void checkLost(Term.ModelAnswer call) {
    String reason = requireNonNull(lost.get(call.occurrence()));
    if (questions.draws().hasOtherArguments(call.occurrence())) {
      throw refusal(
          call,
          reason,
          "change its texts and its rows in two replacements, and refresh the one of its rows with KEEP ANSWERS");
    }
    if (columnOf(call).isEmpty()
        || shown().decides(call)
        || KeptCalls.readsConfidence(questions.query(), call)) {
      throw refusal(call, reason, null);
    }
    if (request == null) {
      String keep =
          "REFRESH ... KEEP ANSWERS gives each row the answer of the one that has the same other columns, except where EXCEPT WHERE picks one whose text has changed";
      throw refusal(
          call,
          reason,
          view.replacement() == null ? keep : "after a replacement WITH NO DATA, " + keep);
    }
  }

  private SqlException refusal(Term.ModelAnswer call, String reason, @Nullable String remedy) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "this refresh of \"%s\" would replace the random answers of %s, since %s: %s, or %s"
            .formatted(
                entry.name(),
                nameOf(requireNonNull(questions.draws().draw(call.occurrence()).call())),
                reason,
                remedy == null
                    ? "keep its rows as they are, for example in a table of their own"
                    : remedy,
                AFRESH));
  }

  private static String nameOf(ViewQuestion.RandomCall call) {
    return call.columns().stream()
        .findFirst()
        .map("the call in \"%s\""::formatted)
        .orElse("the call in its conditions");
  }

  /** The column in which the view's rows show a call's answers, before and now. */
  private Optional<Integer> columnOf(Term.ModelAnswer call) {
    List<String> names = Lists.transform(view.query().columns(), Column::name);
    List<String> before = questions.draws().shownIn(call.occurrence()).orElse(names);
    return questions.calls().columnsOf(call).stream()
        .filter(column -> before.contains(names.get(column)) && !newColumns().contains(column))
        .filter(_ -> table.rows() > 0)
        .findFirst();
  }

  private Set<Integer> newColumns() {
    List<String> names = Lists.transform(view.query().columns(), Column::name);
    return view.newColumns().stream().map(names::indexOf).collect(Collectors.toSet());
  }

  private ShownAnswers shown() {
    return new ShownAnswers(
        questions.calls().query(),
        table.source(),
        request == null ? null : request.picked(),
        newColumns());
  }

  /** Yields the rows of a lost call's table of kept answers. It fails if it would have to guess. */
  Query answersFromRows(Term.ModelAnswer call) {
    int column = columnOf(call).orElseThrow();
    if (count(shown().doubts(call, column)) > 0) {
      throw refusal(
          call,
          "rows with different texts are equal in all other columns",
          "pick those with EXCEPT WHERE");
    }
    return shown().answers(call, column);
  }

  private long count(Query query) {
    return (Long) requireNonNull(new Queries(scope).collectStored(query).getFirst().getFirst());
  }

  /** Yields the digests that EXCEPT WHERE takes out of a call's table of kept answers. */
  Query pickedFromKept(Term.ModelAnswer call) {
    if (columnOf(call).isEmpty() || shown().decides(call)) {
      throw SqlException.unsupported(
          "EXCEPT WHERE beside kept random answers that are no longer a whole column, or that a condition uses,");
    }
    return shown().pickedAnswers(call, columnOf(call).orElseThrow());
  }

  /** For a call of which {@link #answersFromRows} gave none. */
  void requireNoneWanted(Term.ModelAnswer call) {
    if (count(shown().wanted(columnOf(call).orElseThrow())) > 0) {
      throw refusal(
          call,
          "no row has the same other columns as before",
          "leave the changed columns out of this replacement");
    }
  }
}
