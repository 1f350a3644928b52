package dev.lanternfish.planner.load;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tells the reader of a load which of its text columns the statement casts to dates or numbers, so
 * that it can refuse a value that the cast would misread.
 *
 * <pre>
 * nullif(due, 'unknown')::date over Scan        the same, with the note CAST_TO_DATE on due
 * </pre>
 *
 * It leaves alone the columns that the user has asked to have as text.
 */
public final class MarkCastColumns {
  private MarkCastColumns() {}

  public static Rel apply(Rel rel) {
    return apply(
        apply(rel, Category.DATETIME, Note.CAST_TO_DATE), Category.NUMBER, Note.CAST_TO_NUMBER);
  }

  private static Rel apply(Rel rel, Category target, Note note) {
    List<Rel> nodes =
        SharedQueries.relations(rel).stream()
            .flatMap(each -> Rels.allNodes(each).stream())
            .toList();
    if (nodes.stream().noneMatch(node -> node instanceof Rel.Scan(ScanSource.Files _, _, _))) {
      return rel;
    }
    Multimap<Variable, Term> definitions = ArrayListMultimap.create();
    Deque<Term> texts = new ArrayDeque<>();
    for (Rel node : nodes) {
      define(node, definitions);
      Rels.terms(node).forEach(term -> findCastTexts(term, target, texts));
    }
    Set<Variable> cast = new HashSet<>();
    while (texts.poll() instanceof Term text) {
      Category category = Category.of(text.type());
      if (category != Category.STRING && category != Category.ARRAY) {
        continue;
      }
      switch (text) {
        case Variable variable ->
            texts.addAll(cast.add(variable) ? definitions.get(variable) : List.of());
        case Term.Subquery subquery -> texts.add(subquery.value());
        case Term.ModelAnswer _ -> {}
        case Term.Call call when Respellings.settles(call, target) -> {}
        default -> texts.addAll(text.arguments());
      }
    }
    return cast.isEmpty()
        ? rel
        : SharedQueries.everywhere(rel, each -> Rels.rewrite(each, node -> mark(node, cast, note)));
  }

  private static void findCastTexts(Term term, Category target, Deque<Term> texts) {
    if (Logic.is(term, Expr.Form.CAST) && Category.of(term.type()) == target) {
      texts.add(term.arguments().getFirst());
    }
    (term instanceof Term.Subquery subquery ? List.of(subquery.value()) : term.arguments())
        .forEach(part -> findCastTexts(part, target, texts));
  }

  private static void define(Rel node, Multimap<Variable, Term> definitions) {
    Consumer<Assignment> assign = one -> definitions.put(one.variable(), one.value());
    switch (node) {
      case Rel.Compute compute -> compute.assignments().forEach(assign);
      case Rel.Aggregate aggregate -> {
        aggregate.keys().forEach(assign);
        aggregate.calls().forEach(call -> definitions.putAll(call.variable(), call.arguments()));
      }
      case Rel.Window window ->
          window.calls().forEach(call -> definitions.putAll(call.variable(), call.arguments()));
      case Rel.SetOperation set ->
          set.branches().forEach(branch -> set.columnsOf(branch).forEach(definitions::put));
      case Rel.Shared reader ->
          Assignment.zip(reader.variables(), reader.columns()).forEach(assign);
      default -> {
        List<Term> terms =
            Rels.terms(node).stream().filter(term -> !(term instanceof Term.Literal)).toList();
        Rels.defined(node).forEach(variable -> definitions.putAll(variable, terms));
      }
    }
  }

  private static Rel mark(Rel node, Set<Variable> cast, Note note) {
    if (!(node instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Files files)) {
      return node;
    }
    ScanSource.Files marked = files;
    for (int i = 0; i < scan.variables().size(); i++) {
      int position = scan.positions().get(i);
      if (position >= 0 && cast.contains(scan.variables().get(i))) {
        Column column = files.columns().get(position);
        marked =
            files.has(Note.UNSURE_TEXT, column) ? marked.withOption(note.key(column), "") : marked;
      }
    }
    return new Rel.Scan(marked, scan.variables(), scan.positions());
  }
}
