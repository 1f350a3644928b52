package dev.lanternfish.sql.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.EnumValues;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.ColumnCheck;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What is learned and counted across one statement while it is bound. */
final class Findings {
  private NewFiles newFiles = NewFiles.NOWHERE;
  private ScanSource.@Nullable Files load;
  private final Map<QualifiedName, List<Field>> relations = new LinkedHashMap<>();
  private final Set<Term> columnsRead = Sets.newIdentityHashSet();
  private final Map<Term, Runnable> guards = new IdentityHashMap<>();
  private final Set<Term> wholeRows = Sets.newIdentityHashSet();

  private final TimeLiterals timeLiterals = new TimeLiterals();
  private final VolatileReads volatileReads = new VolatileReads(columnsRead);
  private final Views views = new Views();
  private final Draws draws = new Draws();
  private final UserCalls userCalls = new UserCalls();
  private final Map<Term, Integer> calls = new HashMap<>();
  private boolean expandsArrays;
  private int depth;
  private int deepest;
  private long terms;
  private int sources;
  private boolean hasHiddenSource;
  private int groupingsWithSets;
  private boolean readsEnums;

  void countGroupingWithSets() {
    groupingsWithSets++;
  }

  /** How many queries with several grouping sets have been bound. */
  int groupingsWithSets() {
    return groupingsWithSets;
  }

  /** Binds something that may contain itself. */
  <T> T nested(Supplier<T> step) {
    depth++;
    reach(0);
    countTerms(1);
    T result = step.get();
    depth--;
    return result;
  }

  /** Notes that something this many levels high stands at the current depth. */
  void reach(int height) {
    deepest = Math.max(deepest, depth + height);
    StatementLimits.checkDepth(deepest);
  }

  /** How many levels the step goes below the current depth. */
  int height(Runnable step) {
    int before = deepest;
    deepest = depth;
    step.run();
    int height = deepest - depth;
    deepest = Math.max(before, deepest);
    return height;
  }

  /** The term, charged once more against the limit, since later stages will see it again. */
  Term repeated(Term term) {
    countTerms(1);
    Terms.parts(term).forEach(this::repeated);
    return term;
  }

  private void countTerms(int count) {
    terms += count;
    StatementLimits.check(terms, StatementLimits.MAX_TERMS, "expressions");
  }

  void countSource() {
    StatementLimits.check(++sources, StatementLimits.MAX_RELATIONS, "tables and subqueries");
  }

  /** Notes that a view reads a relation or files that the user may not be able to. */
  void noteHiddenSource() {
    hasHiddenSource = true;
  }

  void noteEnumsOf(Rel.Scan scan) {
    readsEnums |= scan.source() instanceof ScanSource.Remote remote && !remote.enums().isEmpty();
  }

  /** Whether a term may give labels of another database's enum. */
  boolean mayBeEnum(Term term) {
    return readsEnums && EnumValues.mayBeIn(term);
  }

  /** Returns whether a hidden source was noted, as the binder enters or leaves a view. */
  boolean swapHiddenSource(boolean noted) {
    boolean before = hasHiddenSource;
    hasHiddenSource = noted;
    return before;
  }

  /** The call with the number that it shares with those that are equal to it. */
  Term numbered(Term.ModelAnswer call) {
    return call.writtenAs(calls.computeIfAbsent(call, _ -> calls.size() + 1));
  }

  Draws draws() {
    return draws;
  }

  UserCalls userCalls() {
    return userCalls;
  }

  VolatileReads volatileReads() {
    return volatileReads;
  }

  Views views() {
    return views;
  }

  void noteArrayExpansion() {
    expandsArrays = true;
  }

  /** Whether the statement calls {@link RowBinder#EXPAND_ARRAY}. */
  boolean expandsArrays() {
    return expandsArrays;
  }

  void noteRelation(QualifiedName name, List<Field> columns) {
    relations.computeIfAbsent(name, _ -> new ArrayList<>()).addAll(columns);
  }

  void noteWholeRow(List<Field> row) {
    row.forEach(column -> wholeRows.add(column.value()));
  }

  /** The columns of the noted relations that have been read, and {@link Relation#WHOLE_ROW}. */
  Map<QualifiedName, Set<String>> columnsUsed() {
    return Maps.transformValues(
        relations,
        columns ->
            columns.stream()
                .filter(column -> columnsRead.contains(column.value()))
                .flatMap(
                    column ->
                        wholeRows.contains(column.value())
                            ? Stream.of(column.name(), Relation.WHOLE_ROW)
                            : Stream.of(column.name()))
                .collect(Collectors.toSet()));
  }

  TimeLiterals timeLiterals() {
    return timeLiterals;
  }

  /** Has each of a relation's columns checked when it is first read. */
  void guard(List<? extends Term> columns, ColumnCheck check) {
    for (int i = 0; i < columns.size(); i++) {
      int position = i;
      guards.put(columns.get(i), () -> check.require(position));
    }
  }

  /** Checks those of a table's columns that have been read, and only if there are any. */
  void checkRead(List<Term> columns, Supplier<ColumnCheck> check) {
    int[] read =
        IntStream.range(0, columns.size())
            .filter(i -> columnsRead.contains(columns.get(i)))
            .toArray();
    if (read.length > 0) {
      IntStream.of(read).forEach(check.get()::require);
    }
  }

  Term read(Field column) {
    if (guards.get(column.value()) instanceof Runnable guard) {
      guard.run();
      guards.remove(column.value());
    }
    columnsRead.add(column.value());
    return repeated(column.value());
  }

  Set<Term> columnsRead() {
    return columnsRead;
  }

  void noteLoad(ScanSource.Files source) {
    load = source;
  }

  /** The source of the call with {@code only_new}, which must have been bound. */
  ScanSource.Files load() {
    return requireNonNull(load);
  }

  NewFiles newFiles() {
    return newFiles;
  }

  void allow(NewFiles places) {
    newFiles = places;
  }
}
