package dev.lanternfish.planner.calls;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Window;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Lazy;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a large group of {@code ai_agg} from being one value. Its texts are reduced in parts on
 * their way to the aggregate, which collects the parts' answers. Other groups make the same
 * requests as without this rule.
 *
 * <pre>
 * Compute ai_agg(texts)              Compute ai_agg(coalesce(texts, answers))
 *   Aggregate texts by team            Aggregate texts of the small groups, answers by team
 *     tickets                            Compute answer = ai_agg(part)
 *                                          Window part = text_parts(body) where size is large
 *                                            Window size = sum(octet_length(body)) by team
 *                                              tickets
 * </pre>
 */
public final class StreamLargeGroups {
  private static final long LARGE_GROUP_BYTES = 4 << 20;

  /**
   * The rule costs two sorts, but a missed large group fails, so this allows for a bad estimate.
   */
  private static final double SURELY_SMALL_BYTES = 256 << 10;

  /** A part's size over that of the longest usual answer. */
  private static final double SHRINKAGE = 350;

  private static final Rel.Frame WHOLE_GROUP =
      new Rel.Frame(
          Window.Unit.ROWS,
          new Rel.Bound(Window.BoundKind.UNBOUNDED_PRECEDING, null),
          new Rel.Bound(Window.BoundKind.UNBOUNDED_FOLLOWING, null),
          Window.Exclusion.NO_OTHERS);

  /** The texts of the rows that are {@code present}. A NULL among them is a part that failed. */
  private record Texts(Term text, Term present, List<Ordering> order, boolean distinct) {}

  private final List<Assignment> keys = new ArrayList<>();
  private final List<Rel.AggregateValue> values;
  private final long largeBytes;
  private Rel rows;

  private StreamLargeGroups(Rel.Aggregate aggregate, long largeBytes) {
    this.largeBytes = largeBytes;
    rows = aggregate.input();
    values = new ArrayList<>(aggregate.calls());
    aggregate.keys().forEach(key -> keys.add(new Assignment(key.variable(), column(key.value()))));
  }

  public static Rel apply(Rel rel, Estimator estimator) {
    return apply(rel, estimator, LARGE_GROUP_BYTES);
  }

  /** Takes the size from which a group is large. */
  static Rel apply(Rel rel, Estimator estimator, long largeBytes) {
    Map<Term, Term> streamed = new HashMap<>();
    Map<Term.ModelAnswer, List<List<Term>>> calls = calls(rel);
    Rel result =
        calls.isEmpty()
            ? rel
            : Rels.rewrite(
                rel,
                node ->
                    node instanceof Rel.Aggregate aggregate
                        ? stream(aggregate, calls, estimator, largeBytes, streamed)
                        : node);
    return streamed.isEmpty()
        ? rel
        : Rels.rewrite(
            result,
            node ->
                Rels.mapTerms(
                    node, term -> Terms.rewrite(term, part -> streamed.getOrDefault(part, part))));
  }

  /** Whether this rule will put calls below a node of the relation. */
  static boolean applies(Rel node, Rel rel, Estimator estimator) {
    return node instanceof Rel.Aggregate aggregate
        && calls(rel).keySet().stream()
            .flatMap(call -> textsOf(call, aggregate).stream())
            .anyMatch(texts -> bytes(texts, aggregate, estimator) > SURELY_SMALL_BYTES);
  }

  /** Each {@code ai_agg}, with its guard at each place where it is written. */
  static Map<Term.ModelAnswer, List<List<Term>>> calls(Rel rel) {
    Map<Term.ModelAnswer, List<List<Term>>> calls = new LinkedHashMap<>();
    Lazy finder =
        new Lazy(
            part ->
                part instanceof Term.ModelAnswer call && call.function() == ModelFunction.AGGREGATE,
            (part, guard) -> {
              calls.computeIfAbsent((Term.ModelAnswer) part, _ -> new ArrayList<>()).add(guard);
              return part;
            });
    Rels.nodes(rel)
        .forEach(node -> Rels.terms(node).forEach(term -> finder.walk(term, Lazy.Wanted.VALUE)));
    return calls;
  }

  private static Optional<Rel.AggregateValue> textsOf(Term call, Rel.Aggregate aggregate) {
    return aggregate.calls().stream()
        .filter(value -> value.variable().equals(call.arguments().getFirst()))
        .findFirst();
  }

  /** Of all groups together, since one may hold nearly all. */
  static double bytes(Rel.AggregateValue texts, Rel.Aggregate aggregate, Estimator estimator) {
    Estimate input = estimator.of(aggregate.input());
    return Math.max(input.rows(), estimator.largestScan(aggregate.input()))
        * input.of(texts.arguments().getFirst()).bytes();
  }

  private static Rel stream(
      Rel.Aggregate aggregate,
      Map<Term.ModelAnswer, List<List<Term>>> calls,
      Estimator estimator,
      long largeBytes,
      Map<Term, Term> streamed) {
    StreamLargeGroups groups = new StreamLargeGroups(aggregate, largeBytes);
    calls.forEach(
        (call, guards) ->
            textsOf(call, aggregate)
                .ifPresent(
                    texts -> {
                      double bytes = bytes(texts, aggregate, estimator);
                      if (bytes > SURELY_SMALL_BYTES
                          && call.withoutRowKey().stream()
                              .skip(1)
                              .allMatch(term -> isKnownEarly(term, aggregate))) {
                        List<Term> needed =
                            guards.stream()
                                .map(
                                    guard ->
                                        guard.stream().filter(one -> isKnownEarly(one, aggregate)))
                                .map(guard -> Logic.and(guard.toList()))
                                .toList();
                        streamed.put(
                            call,
                            groups.stream(
                                call,
                                promptOfParts(call, aggregate),
                                texts,
                                Logic.or(needed),
                                bytes));
                      }
                    }));
    return groups.values.equals(aggregate.calls())
        ? aggregate
        : new Rel.Aggregate(groups.rows, List.copyOf(groups.keys), List.copyOf(groups.values));
  }

  static List<Term> prompt(Term call) {
    return call.arguments().subList(1, call.arguments().size());
  }

  /** A random call's parts have its key or, if their rows cannot tell that, one for their group. */
  private static List<Term> promptOfParts(Term.ModelAnswer call, Rel.Aggregate aggregate) {
    List<Term> group = new ArrayList<>(List.of(Terms.bigint(call.occurrence())));
    aggregate.keys().forEach(key -> group.add(key.variable()));
    return prompt(call).stream()
        .map(term -> isKnownEarly(term, aggregate) ? term : RowOrigins.digestOf(group))
        .toList();
  }

  /** Whether a term about a group can be computed for each of its rows. */
  private static boolean isKnownEarly(Term term, Rel.Aggregate aggregate) {
    List<Variable> known =
        Stream.concat(
                aggregate.keys().stream().map(Assignment::variable),
                aggregate.calls().stream()
                    .filter(value -> !value.distinct() && value.orderBy().isEmpty())
                    .filter(value -> value.arguments().stream().noneMatch(Terms::isVolatile))
                    .map(Rel.AggregateValue::variable))
            .toList();
    return known.containsAll(Terms.variables(term))
        && !Terms.hasCalls(term)
        && !Terms.isVolatile(term);
  }

  /** Returns the call that is to stand for the given one. */
  private Term stream(
      Term.ModelAnswer call,
      List<Term> promptOfParts,
      Rel.AggregateValue value,
      Term needed,
      double bytes) {
    List<Term> prompt = promptOfParts.stream().map(this::forEachRow).toList();
    Term wanted = forEachRow(needed);
    Term text = value.arguments().getFirst();
    Term present = column(Logic.isTrue(requireNonNull(value.filter())));
    Term column = column(Logic.when(present, text));
    Texts texts =
        new Texts(
            column,
            present,
            value.orderBy().stream()
                .map(key -> key.value().equals(text) ? key.withValue(column) : key)
                .toList(),
            value.distinct());
    List<Term> arrays = new ArrayList<>();
    double left = bytes;
    do {
      texts = reduceLarge(texts, wanted, call, prompt, arrays);
      left /= SHRINKAGE;
    } while (left > largeBytes);
    arrays.add(collect(texts.text, texts.present, texts.order));
    return about(call, arrays.stream().reduce(Logic::coalesce).orElseThrow(), prompt(call));
  }

  /** Adds the array of a small group's texts, and returns a large one's answers. */
  private Texts reduceLarge(
      Texts texts, Term wanted, Term.ModelAnswer call, List<Term> prompt, List<Term> arrays) {
    Term present = texts.present;
    if (texts.distinct) {
      Rel.WindowValue previous = function("lag", texts.text.type(), List.of(texts.text), null);
      window(texts.order, previous);
      present =
          Logic.and(
              List.of(present, Logic.not(Logic.notDistinct(previous.variable(), texts.text))));
    }
    Term length = new Term.Call("octet_length", List.of(texts.text), SqlType.INTEGER);
    Rel.WindowValue size = function("sum", SqlType.BIGINT, List.of(length), present);
    window(List.of(), size);
    Term large = Logic.isTrue(Logic.compare(size.variable(), ">", Terms.bigint(largeBytes)));
    Rel.WindowValue place = function("row_number", SqlType.BIGINT, List.of(), null);
    Rel.WindowValue part =
        function(
            Window.TEXT_PARTS,
            SqlType.arrayOf(SqlType.TEXT),
            List.of(texts.text),
            Logic.when(large, Logic.and(List.of(present, wanted))));
    window(texts.order, place, part);
    List<Ordering> order = List.of(Ordering.ascending(place.variable()));
    Term small = column(Logic.and(List.of(present, Logic.not(large))));
    arrays.add(collect(column(Logic.when(Logic.not(large), texts.text)), small, order));
    Term isPart = column(Logic.not(Logic.isNull(part.variable())));
    return new Texts(column(about(call, part.variable(), prompt)), isPart, order, false);
  }

  private Term forEachRow(Term aboutGroup) {
    Map<Variable, Term> definitions = new HashMap<>(Terms.definitions(keys));
    for (Rel.AggregateValue value : values) {
      if (Terms.uses(aboutGroup, List.of(value.variable()))) {
        Rel.WindowValue same =
            function(value.function(), value.variable().type(), value.arguments(), value.filter());
        window(List.of(), same);
        definitions.put(value.variable(), same.variable());
      }
    }
    return Terms.substitute(aboutGroup, definitions);
  }

  static Term about(Term.ModelAnswer call, Term texts, List<Term> prompt) {
    return new Term.ModelAnswer(
        call.function(),
        call.model(),
        Stream.concat(Stream.of(texts), prompt.stream()).toList(),
        call.occurrence(),
        null,
        null,
        call.written(),
        call.required());
  }

  private Term collect(Term text, Term present, List<Ordering> order) {
    Variable array = new Variable("texts", SqlType.arrayOf(SqlType.TEXT));
    values.add(new Rel.AggregateValue(array, "array_agg", List.of(text), false, present, order));
    return array;
  }

  private Term column(Term value) {
    if (value instanceof Variable) {
      return value;
    }
    Assignment column = Assignment.of("value", value);
    rows = Rels.compute(rows, List.of(column));
    return column.variable();
  }

  private static Rel.WindowValue function(
      String name, SqlType type, List<Term> arguments, @Nullable Term filter) {
    return new Rel.WindowValue(new Variable(name, type), name, arguments, filter, WHOLE_GROUP);
  }

  private void window(List<Ordering> order, Rel.WindowValue... calls) {
    rows =
        new Rel.Window(rows, keys.stream().map(Assignment::value).toList(), order, List.of(calls));
  }
}
