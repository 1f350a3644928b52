package dev.lanternfish.planner.keys;

import com.google.common.collect.Lists;
import dev.lanternfish.core.model.KeyPart;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the keys of a view's random answers are made of. A view records this, and later plans put
 * the parts that {@link KeyRandomAnswers} gives them in the recorded order. They leave out a new
 * part that the others decide.
 *
 * <pre>
 * ai(text, digest(1, product, region, subquery's row))     ai(text, digest(1, region, product))
 * </pre>
 *
 * @param byCall by a call's number, the parts of each key that its copies in the plan have
 */
public record KeyLayouts(Map<Integer, List<List<KeyPart>>> byCall) {
  public static final KeyLayouts NONE = new KeyLayouts(Map.of());

  private static final String ORIGIN_OF = "origin_of_answer";

  /** The catalog holds a hash of each. */
  private static final int MOST_LISTED_ROWS = 200;

  /** A key's values, each with its description. */
  private record Key(List<Term> values, List<KeyPart> parts) {}

  /** Stands for a digest of the row that a random answer belongs to. It makes no call. */
  public static Term originOf(Term.ModelAnswer call) {
    return new Term.Call(ORIGIN_OF, List.of(call), SqlType.BYTEA);
  }

  /** Takes a plan whose calls have just been given their keys. */
  public static KeyLayouts of(Rel keyed) {
    Map<Integer, List<List<KeyPart>>> byCall = new HashMap<>();
    keysIn(keyed)
        .forEach(
            (call, key) ->
                byCall.computeIfAbsent(call.occurrence(), _ -> new ArrayList<>()).add(key.parts));
    byCall.replaceAll((_, layouts) -> layouts.stream().distinct().toList());
    return new KeyLayouts(byCall);
  }

  /** Empty for a call whose answer the plan does not need. */
  public List<List<KeyPart>> of(int call) {
    return byCall.getOrDefault(call, List.of());
  }

  /** Whether a call would find all the answers that it stored under those keys. */
  public boolean continues(int call, List<List<KeyPart>> earlier) {
    return of(call).isEmpty()
        || earlier.stream().allMatch(old -> of(call).stream().anyMatch(now -> areAlike(now, old)));
  }

  /** Whether a new query may have reordered the branches that a call's rows come from. */
  public boolean mayHaveSwapped(int call, List<List<KeyPart>> earlier) {
    return earlier.stream()
        .anyMatch(
            old ->
                of(call).stream()
                    .filter(now -> areAlike(now, old))
                    .anyMatch(
                        now ->
                            IntStream.range(0, now.size())
                                .anyMatch(i -> now.get(i).mayHaveSwapped(old.get(i)))));
  }

  private static boolean areAlike(List<KeyPart> now, List<KeyPart> earlier) {
    return now.size() == earlier.size()
        && IntStream.range(0, now.size()).allMatch(i -> now.get(i).continues(earlier.get(i)));
  }

  /** Takes a plan whose calls have just been given their keys. */
  public Rel apply(Rel keyed) {
    if (byCall.isEmpty()) {
      return keyed;
    }
    Map<Term.ModelAnswer, Key> keys = keysIn(keyed);
    return SharedQueries.everywhere(
        keyed,
        each -> Rels.rewrite(each, node -> Rels.mapTerms(node, term -> arrange(term, keys))));
  }

  private Term arrange(Term term, Map<Term.ModelAnswer, Key> keys) {
    if (term instanceof Term.Call(String function, List<Term> arguments, _)
        && function.equals(ORIGIN_OF)) {
      return RowOrigins.digestOf(originOf((Term.ModelAnswer) arguments.getFirst(), keys));
    }
    Term inside = term.mapArguments(argument -> arrange(argument, keys));
    if (!(term instanceof Term.ModelAnswer call && call.isRandom())) {
      return inside;
    }
    List<Term> key = new ArrayList<>(originOf(call, keys));
    key.addFirst(Terms.bigint(call.occurrence()));
    return call.withArguments(((Term.ModelAnswer) inside).withoutRowKey())
        .withRowKey(RowOrigins.digestOf(key));
  }

  private List<Term> originOf(Term.ModelAnswer call, Map<Term.ModelAnswer, Key> keys) {
    Key key = Optional.ofNullable(keys.get(call)).orElseThrow();
    return of(call.occurrence()).stream()
        .flatMap(recorded -> select(key, recorded).stream())
        .max(Comparator.comparingInt(List::size))
        .orElse(key.values);
  }

  /** Empty if the key lacks a recorded part, or needs one more. */
  private static Optional<List<Term>> select(Key key, List<KeyPart> recorded) {
    int[] chosen = new int[recorded.size()];
    Arrays.fill(chosen, -1);
    List<Integer> free = new ArrayList<>(IntStream.range(0, key.parts.size()).boxed().toList());
    BiPredicate<KeyPart, KeyPart> continues = KeyPart::continues;
    for (BiPredicate<KeyPart, KeyPart> test :
        List.<BiPredicate<KeyPart, KeyPart>>of(
            KeyPart::equals, continues.and((a, b) -> a.dependent() == b.dependent()), continues)) {
      for (int i = 0; i < chosen.length; i++) {
        KeyPart wanted = recorded.get(i);
        if (chosen[i] < 0) {
          chosen[i] =
              free.stream()
                  .filter(at -> test.test(key.parts.get(at), wanted))
                  .findFirst()
                  .orElse(-1);
          free.remove(Integer.valueOf(chosen[i]));
        }
      }
    }
    return Arrays.stream(chosen).allMatch(at -> at >= 0)
            && free.stream().allMatch(at -> key.parts.get(at).dependent())
        ? Optional.of(Arrays.stream(chosen).mapToObj(key.values::get).toList())
        : Optional.empty();
  }

  private static Map<Term.ModelAnswer, Key> keysIn(Rel keyed) {
    var derivations = new Derivations(keyed);
    Map<Term.ModelAnswer, Key> keys = new LinkedHashMap<>();
    // A call that several nodes use has the key of the lowest.
    for (Rel node : derivations.nodes().reversed()) {
      Rels.terms(node).stream()
          .flatMap(KeyLayouts::randomCallsIn)
          .forEach(call -> keys.computeIfAbsent(call, _ -> describe(call, node, derivations)));
    }
    return keys;
  }

  private static Stream<Term.ModelAnswer> randomCallsIn(Term term) {
    return Stream.concat(
        term instanceof Term.ModelAnswer call && call.isRandom() ? Stream.of(call) : Stream.of(),
        term.arguments().stream().flatMap(KeyLayouts::randomCallsIn));
  }

  private static Key describe(Term.ModelAnswer call, Rel node, Derivations derivations) {
    List<Term> values = call.rowKey().getFirst().arguments().stream().skip(1).toList();
    Set<Variable> dependent = dependentBelow(node);
    List<Derivations.Input> asked = derivations.inputsOf(call.withoutRowKey());
    List<KeyPart> parts = new ArrayList<>();
    for (Term value : values) {
      Term own = derivations.withoutAlias(value);
      Set<Variable> read = Terms.variables(value);
      boolean isDependent = !read.isEmpty() && dependent.containsAll(read);
      // A group has the same key whichever branch or row of a list gives it.
      boolean goesByValue = derivations.isGroupKey(value) && !isSetIndex(own, derivations);
      parts.add(
          ofBranches(own, call, derivations, isDependent)
              .map(
                  part ->
                      goesByValue
                          ? new KeyPart(List.of(""), List.of(derivations.of(value)), isDependent)
                          : part)
              .orElseGet(() -> ofValue(value, asked, derivations, isDependent)));
    }
    return new Key(values, parts);
  }

  /**
   * Two readings of one table are told apart by which of the call's inputs they give, and by their
   * joins.
   */
  private static KeyPart ofValue(
      Term value, List<Derivations.Input> asked, Derivations derivations, boolean dependent) {
    List<Derivations.Input> inputs = derivations.inputsOf(List.of(value));
    List<Rel.Scan> scans = Lists.transform(inputs, Derivations.Input::scan);
    boolean isPlace = inputs.stream().anyMatch(input -> input.position() < 0);
    List<Object> detail =
        List.of(
            derivations.of(value),
            Lists.transform(scans, Derivations::nameOf),
            isPlace ? derivations.joinsOf(scans) : List.of(),
            Lists.transform(asked, input -> scans.contains(input.scan())));
    return new KeyPart(
        List.of(sourceOf(value, derivations)), List.of(Derivations.hash(detail)), dependent);
  }

  /** Empty unless a union gives the value, or it numbers grouping sets or the rows of a list. */
  private static Optional<KeyPart> ofBranches(
      Term value, Term.ModelAnswer call, Derivations derivations, boolean dependent) {
    for (Rel node : derivations.nodes()) {
      if (node instanceof Rel.SetOperation union && union.variables().contains(value)) {
        int column = union.variables().indexOf(value);
        List<Query> branches = union.branches();
        return Optional.of(
            new KeyPart(
                branches.stream().map(b -> sourceOf(b.outputs().get(column), derivations)).toList(),
                branches.stream()
                    .map(branch -> detailOf(union, branch, call, derivations))
                    .toList(),
                dependent));
      }
      if (node instanceof Rel.Rows list
          && !list.variables().isEmpty()
          && list.variables().getLast().equals(value)) {
        List<String> rows =
            list.rows().stream()
                .limit(MOST_LISTED_ROWS)
                .map(
                    row ->
                        Derivations.hash(
                            Lists.transform(row.subList(0, row.size() - 1), derivations::of)))
                .toList();
        return Optional.of(new KeyPart(Collections.nCopies(rows.size(), ""), rows, dependent));
      }
      if (node instanceof Rel.Generate generate
          && value.equals(generate.ordinal())
          && Rels.terms(generate).size() == 1
          && Rels.terms(generate).getFirst() instanceof Term.Literal(SqlType type, List<?> elements)
          && type.equals(SqlType.arrayOf(SqlType.TEXT))) {
        List<String> rows =
            elements.stream()
                .limit(MOST_LISTED_ROWS)
                .map(element -> Derivations.hash(List.of(String.valueOf(element))))
                .toList();
        return Optional.of(new KeyPart(Collections.nCopies(rows.size(), ""), rows, dependent));
      }
      if (node instanceof Rel.Expand expand && expand.setIndex().equals(value)) {
        List<String> sets =
            expand.sets().stream()
                .map(
                    set ->
                        set.stream().map(i -> sourceOf(expand.keys().get(i).value(), derivations)))
                .map(keys -> Derivations.hash(keys.sorted().toList()))
                .toList();
        return Optional.of(new KeyPart(sets, sets, dependent));
      }
    }
    return Optional.empty();
  }

  private static boolean isSetIndex(Term value, Derivations derivations) {
    return derivations.nodes().stream()
        .anyMatch(node -> node instanceof Rel.Expand expand && expand.setIndex().equals(value));
  }

  /** A branch is known by its rows, by what it gives the call, and by any text that labels it. */
  private static String detailOf(
      Rel.SetOperation union, Query branch, Term.ModelAnswer call, Derivations derivations) {
    List<Term> read = derivations.partsOf(call.withoutRowKey());
    Stream<String> outputs =
        union.columnsOf(branch).entrySet().stream()
            .filter(
                column ->
                    read.contains(column.getKey())
                        || (derivations.partsOf(List.of(column.getValue())).getLast()
                                instanceof Term.Literal(_, String _)
                            && derivations.inputsOf(List.of(column.getValue())).isEmpty()))
            .map(column -> derivations.of(column.getValue()));
    return Derivations.hash(List.of(derivations.ofRows(branch.rel()), outputs.sorted().toList()));
  }

  private static String sourceOf(Term value, Derivations derivations) {
    List<String> columns =
        derivations.inputsOf(List.of(value)).stream()
            .map(Derivations.Input::id)
            .distinct()
            .toList();
    return columns.isEmpty() ? "" : Derivations.hash(columns);
  }

  /** The variables of the sides that have at most one row for each row of the other side. */
  private static Set<Variable> dependentBelow(Rel node) {
    Set<Variable> found = new HashSet<>();
    for (Rel below : SharedQueries.nodes(node).reversed()) {
      switch (below) {
        case Rel.Join join
            when Rels.hasAtMostOneRow(join.right())
                && (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.INNER) ->
            found.addAll(Rels.variables(join.right()));
        case Rel.Compute compute ->
            compute.assignments().stream()
                .filter(one -> !Terms.variables(one.value()).isEmpty())
                .filter(one -> found.containsAll(Terms.variables(one.value())))
                .forEach(one -> found.add(one.variable()));
        case Rel.Shared reader ->
            IntStream.range(0, reader.columns().size())
                .filter(i -> found.contains(reader.columns().get(i)))
                .forEach(i -> found.add(reader.variables().get(i)));
        default -> {}
      }
    }
    return found;
  }
}
