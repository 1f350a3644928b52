package dev.lanternfish.planner.decision;

import static java.util.Collections.nCopies;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The places where a list of changes needs answers as values, as under DISTINCT, and not only as
 * conditions. If each asks about one row at a time, the list can be narrowed to the rows that
 * another reading has already asked about.
 */
final class Purchases {
  private final Candidates candidates;
  private final Term change;
  private final Set<Variable> answers;
  private final @Nullable ScanSource asked;

  /** For each place, a hash of the columns that its questions are made from. */
  private final List<Term> hashes = new ArrayList<>();

  private boolean goRowByRow = true;
  private final Rel rel;

  Purchases(Candidates candidates, Term change) {
    this(candidates, change, null);
  }

  private Purchases(Candidates candidates, Term change, @Nullable ScanSource asked) {
    this.candidates = candidates;
    this.change = change;
    this.asked = asked;
    answers = Rels.answers(candidates.rel());
    Rel rows = narrow(candidates.rel());
    goRowByRow &= !asksAboutOtherRows(new Rel.Filter(rows, change));
    rel = goRowByRow ? keep(rows, Terms.variables(change)) : candidates.rel();
  }

  /** The candidates, with the columns that {@link #questions} reads. */
  Rel rel() {
    return rel;
  }

  boolean exist() {
    return needsAnswer(change) || anyIn(candidates.rel());
  }

  boolean goRowByRow() {
    return goRowByRow;
  }

  /** One text with all the hashes of a candidate. */
  Term questions() {
    return exist() && goRowByRow
        ? new Term.Call("concat", List.copyOf(hashes), SqlType.TEXT)
        : Terms.nullOf(SqlType.TEXT);
  }

  /**
   * Some of the candidates, among them all that have one of these {@link #questions}.
   *
   * @param asked has one column
   */
  Purchases narrowedTo(ScanSource asked) {
    return new Purchases(candidates, change, asked);
  }

  /** Notes a place whose calls read these variables, and keeps the rows that were asked about. */
  private Rel keep(Rel rows, Collection<Variable> read) {
    Assignment own = Assignment.of("question", hashOfColumns(read));
    int place = hashes.size();
    hashes.add(own.value());
    if (asked == null) {
      return rows;
    }
    var questions = new Variable("questions", SqlType.TEXT);
    return new Rel.Join(
        JoinKind.SEMI,
        new Rel.Compute(rows, List.of(own)),
        new Rel.Scan(asked, List.of(questions), List.of(0)),
        Logic.compare(own.variable(), "=", Hashes.at(place, questions)));
  }

  /** It goes down only as far as fewer rows below leave the other rows above as they are. */
  private Rel narrow(Rel node) {
    return switch (node) {
      case Rel.Join join when join.kind() == JoinKind.INNER && !Rels.isLateral(join) ->
          Rels.mapInputs(join, this::narrow);
      case Rel.Join join when join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT -> {
        Rel left = narrow(join.left());
        Rel right = join.right();
        yield Rels.isLateral(join) && anyIn(right) && readsNoTable(right)
            ? Rels.rejoin(join, keep(left, Rels.free(right)), right)
            : Rels.rejoin(join, left, whole(right));
      }
      case Rel.Generate generate when takesAnswers(generate) -> {
        goRowByRow &= !asksAboutOtherRows(generate);
        Set<Variable> read = Terms.variables(Rels.terms(generate));
        yield Rels.withInput(generate, keep(narrow(generate.input()), read));
      }
      case Rel.SetOperation union when union.kind() == Rel.SetKind.UNION_ALL && anyIn(union) ->
          narrowBranches(union);
      case Rel.Filter _, Rel.Compute _, Rel.Barrier _, Rel.Generate _, Rel.Sort _
          when !takesAnswers(node) ->
          Rels.mapInputs(node, this::narrow);
      case Rel.Window window when Candidates.numbersInAnyOrder(window) && !takesAnswers(window) ->
          Rels.mapInputs(window, this::narrow);
      default -> whole(node);
    };
  }

  /** A branch's columns cannot be seen above the union, so each of its hashes gets a new one. */
  private Rel narrowBranches(Rel.SetOperation union) {
    goRowByRow &= Rels.nodes(union).stream().noneMatch(Purchases::asksAboutOtherRows);
    int first = hashes.size();
    List<Query> narrowed = new ArrayList<>();
    for (Query branch : union.branches()) {
      List<Term> outputs = new ArrayList<>(branch.outputs());
      outputs.addAll(nCopies(hashes.size() - first, Hashes.NONE));
      int own = hashes.size();
      Rel rows = narrow(branch.rel());
      List<Term> bought = branch.outputs().stream().filter(this::needsAnswer).toList();
      if (!bought.isEmpty()) {
        rows = keep(rows, Terms.variables(bought));
      } else if (hashes.size() == own) {
        // It buys no value, but a model predicate may be asked about its rows.
        rows = keep(rows, Terms.variables(branch.outputs()));
      }
      outputs.addAll(hashes.subList(own, hashes.size()));
      narrowed.add(new Query(rows, outputs));
    }
    List<Variable> columns = new ArrayList<>(union.variables());
    for (int place = first; place < hashes.size(); place++) {
      columns.add(new Variable("question", SqlType.TEXT));
      hashes.set(place, columns.getLast());
    }
    return new Rel.SetOperation(
        union.kind(),
        narrowed.stream().map(branch -> padded(branch, columns.size())).toList(),
        List.copyOf(columns));
  }

  private static Query padded(Query branch, int width) {
    List<Term> outputs = new ArrayList<>(branch.outputs());
    outputs.addAll(nCopies(width - outputs.size(), Hashes.NONE));
    return new Query(branch.rel(), List.copyOf(outputs));
  }

  private Rel whole(Rel rows) {
    goRowByRow &= !anyIn(rows);
    return rows;
  }

  private boolean anyIn(Rel rows) {
    return Rels.nodes(rows).stream().anyMatch(this::takesAnswers);
  }

  private boolean takesAnswers(Rel node) {
    return switch (node) {
      case Rel.Filter _, Rel.Join _, Rel.Compute _ -> false;
      case Rel.Shared _ -> SharedQueries.relations(node).stream().anyMatch(Rels::hasCalls);
      default -> Rels.terms(node).stream().anyMatch(this::needsAnswer);
    };
  }

  private boolean needsAnswer(Term term) {
    return Terms.hasCalls(term) || Terms.uses(term, answers);
  }

  private static boolean readsNoTable(Rel rel) {
    return Rels.allNodes(rel).stream()
        .noneMatch(node -> node instanceof Rel.Scan || node instanceof Rel.Shared);
  }

  /** Whether a subquery of the node may make more than one call for one of the node's rows. */
  private static boolean asksAboutOtherRows(Rel node) {
    return Rels.subqueries(node).stream()
        .anyMatch(
            subquery ->
                SharedQueries.relations(subquery.query()).stream().anyMatch(Rels::hasCalls)
                    || (subquery.kind() != Term.Subquery.Kind.SCALAR
                        && asksAboutItsRows(subquery)));
  }

  /** The call to the left of IN is part of the subquery's value, but reads only the outer row. */
  private static boolean asksAboutItsRows(Term.Subquery subquery) {
    Set<Variable> outer = Terms.variables(subquery);
    return Terms.anyPart(
        subquery.value(),
        part ->
            (part instanceof Term.ModelAnswer || Terms.opensScope(part))
                && Terms.hasCalls(part)
                && !outer.containsAll(Terms.variables(part)));
  }

  /** What is computed may need a call or the time, so what it is computed from stands for it. */
  private Term hashOfColumns(Collection<Variable> variables) {
    Set<Variable> seen = new LinkedHashSet<>();
    variables.forEach(variable -> follow(variable, seen));
    return Hashes.of(seen.stream().filter(each -> candidates.definition(each).isEmpty()).toList());
  }

  private void follow(Variable variable, Set<Variable> seen) {
    if (seen.add(variable)) {
      candidates
          .definition(variable)
          .ifPresent(value -> Terms.variables(value).forEach(each -> follow(each, seen)));
    }
  }
}
