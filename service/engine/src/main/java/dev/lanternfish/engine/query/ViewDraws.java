package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.ViewQuestion;
import dev.lanternfish.catalog.ViewQuestion.Draw;
import dev.lanternfish.catalog.ViewQuestion.RandomCall;
import dev.lanternfish.core.model.AnswerIdentity;
import dev.lanternfish.core.model.KeyPart;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.keys.Derivations;
import dev.lanternfish.planner.keys.KeyLayouts;
import dev.lanternfish.planner.refresh.CallColumns;
import dev.lanternfish.planner.refresh.RandomCalls;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Pairs a view's random calls with those of its last refresh. Each keeps its number, and so its
 * answers, wherever a new query has put it. See journal/keys-of-random-answers.md.
 */
final class ViewDraws {
  private record Now(Term.ModelAnswer call, String written, RandomCall identity) {}

  private record Pair(Now now, ViewQuestion earlier) {
    Draw draw() {
      return requireNonNull(earlier.draw());
    }

    /** Whether some rows may be asked just what they were. */
    boolean asksAlike() {
      return draw().call() instanceof RandomCall before
          ? before.asksLike(now.identity)
          : earlier.written().equals(now.written);
    }

    boolean asksTheSame() {
      return asksAlike() && matches(before -> before.inputs().equals(now.identity.inputs()));
    }

    boolean sharesAColumn() {
      return !Collections.disjoint(
          now.identity.columns(),
          draw().call() instanceof RandomCall before ? before.columns() : earlier.columns());
    }

    long sharedNeighbours() {
      return draw().call() instanceof RandomCall before
          ? before.beside().stream().filter(now.identity.beside()::contains).count()
          : 0;
    }

    /** Another expression may give the same texts. */
    boolean mayAskAlike() {
      return asksAlike() || (sharesAColumn() && matches(now.identity::readsLike));
    }

    boolean hasThePlace() {
      return earlier.function() == now.call.function()
          && draw().occurrence() == now.call.occurrence();
    }

    boolean matches(Predicate<RandomCall> test) {
      return draw().call() instanceof RandomCall before && test.test(before);
    }
  }

  private static final Comparator<Pair> BY_LIKENESS =
      Comparator.comparing(Pair::asksTheSame)
          .thenComparing(Pair::asksAlike)
          .thenComparing(Pair::sharesAColumn)
          .thenComparing(p -> p.matches(old -> old.columns().equals(p.now.identity.columns())))
          .thenComparing(p -> p.matches(old -> old.rows().equals(p.now.identity.rows())))
          .thenComparing(p -> p.matches(old -> old.uses().equals(p.now.identity.uses())))
          .thenComparingLong(Pair::sharedNeighbours);

  private final Map<Integer, Integer> numbers = new HashMap<>();

  /** Both go by the number in a call's keys. */
  private final Map<Integer, Now> calls = new HashMap<>();

  private final Map<Integer, Pair> pairs = new HashMap<>();
  private final List<Pair> doubtful;

  ViewDraws(RelationEntry.Materialized view, CallColumns bound) {
    List<Now> now = describe(view, bound);
    List<Pair> candidates =
        now.stream()
            .flatMap(
                call ->
                    view.lastQuestions().stream()
                        .filter(earlier -> earlier.draw() != null)
                        .map(earlier -> new Pair(call, earlier)))
            .filter(pair -> pair.asksAlike() || pair.sharesAColumn() || pair.hasThePlace())
            .sorted(BY_LIKENESS.thenComparing(Pair::hasThePlace).reversed())
            .toList();
    for (Pair pair : candidates) {
      int number = pair.draw().number();
      if (!pairs.containsKey(number)
          && numbers.putIfAbsent(pair.now.call.occurrence(), number) == null) {
        pairs.put(number, pair);
      }
    }
    doubtful =
        candidates.stream()
            .filter(pair -> !pairs.containsKey(pair.draw().number()))
            .filter(Pair::asksTheSame)
            .filter(
                pair ->
                    pairs.get(numbers.get(pair.now.call.occurrence())) instanceof Pair chosen
                        && BY_LIKENESS.compare(pair, chosen) == 0)
            .toList();
    Set<Integer> taken = new HashSet<>(pairs.keySet());
    for (Now call : now) {
      int number =
          numbers.computeIfAbsent(
              call.call.occurrence(),
              own -> Stream.iterate(own, n -> n + 1).filter(taken::add).findFirst().orElseThrow());
      calls.put(number, call);
    }
  }

  private static List<Now> describe(RelationEntry.Materialized view, CallColumns bound) {
    Map<Integer, Term.ModelAnswer> random = new LinkedHashMap<>();
    bound.calls().stream()
        .filter(Term.ModelAnswer::isRandom)
        .forEach(call -> random.putIfAbsent(call.occurrence(), call));
    if (random.isEmpty()) {
      return List.of();
    }
    var facts = new RandomCalls(bound.query());
    return random.values().stream()
        .map(
            call ->
                new Now(
                    call,
                    ViewQuestions.writtenForm(bound, call),
                    new RandomCall(
                        modelOf(call),
                        facts.formOf(call),
                        facts.inputsOf(call),
                        List.copyOf(
                            Lists.transform(
                                facts.columnsReachedBy(call),
                                column -> view.query().columns().get(column).name())),
                        facts.rowsOf(call),
                        facts.usesOf(call),
                        facts.besideOf(call))))
        .toList();
  }

  private static String modelOf(Term.ModelAnswer call) {
    Model model = call.model();
    return Derivations.hash(
        List.of(
            call.function(),
            model.name(),
            model.origin().generation(),
            AnswerIdentity.of(model, ModelFunction.COMPLETE.question(List.of()))));
  }

  /** For each call's number in the query's text, the number in its keys. */
  Map<Integer, Integer> numbers() {
    return numbers;
  }

  /** Takes the number in a call's keys, as do the methods below. */
  Draw draw(int number) {
    Now call = requireNonNull(calls.get(number));
    return new Draw(call.call.occurrence(), number, call.identity, null, false);
  }

  /** The call that had its number at the last refresh. */
  Optional<Draw> earlier(int number) {
    return Optional.ofNullable(pairs.get(number)).map(Pair::draw);
  }

  /** The earlier call, if this one may ask any row the same. */
  Optional<Draw> continued(int number) {
    return Optional.ofNullable(pairs.get(number)).filter(Pair::mayAskAlike).map(Pair::draw);
  }

  boolean hasOtherArguments(int number) {
    return pairs.get(number) instanceof Pair pair && !pair.asksAlike();
  }

  /** The columns that showed its answers bare. Empty if no refresh has recorded the call. */
  Optional<List<String>> shownIn(int number) {
    return Optional.ofNullable(pairs.get(number)).map(pair -> pair.earlier.columns());
  }

  /** Its digests cover the arguments, so it serves any question to the same model. */
  Optional<ViewQuestion.Kept> kept(int number) {
    return Optional.ofNullable(pairs.get(number))
        .filter(pair -> pair.matches(before -> before.model().equals(pair.now.identity.model())))
        .map(pair -> pair.earlier.kept());
  }

  /** What the last refresh made the keys of. */
  KeyLayouts recordedLayouts() {
    Map<Integer, List<List<KeyPart>>> layouts = new HashMap<>();
    pairs.forEach((number, pair) -> layouts.compute(number, (_, _) -> pair.draw().keys()));
    return new KeyLayouts(layouts);
  }

  /** A call that is as much like an earlier one that is gone as like the one that it follows. */
  Optional<RandomCall> doubtful() {
    return doubtful.stream().findFirst().map(pair -> pair.now.identity);
  }
}
