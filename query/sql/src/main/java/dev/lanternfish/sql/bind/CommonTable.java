package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.syntax.With;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A query named by WITH. Each use gets its own copy, so that filters and unused columns of one use
 * save calls there. The copies must then agree with each other.
 */
final class CommonTable {
  private final With.Item item;
  private final boolean recursive;
  private final Scope scope;
  private final boolean isVolatile;
  private final boolean arbitrary;
  private final int height;
  private @Nullable Output unused;

  /** Binds the first copy at once, which reports the query's errors even if nothing reads it. */
  private CommonTable(With.Item item, boolean recursive, Scope scope) {
    this.item = item;
    this.recursive = recursive;
    this.scope = scope;
    Findings findings = scope.findings();
    int volatileBefore = findings.volatileCalls();
    int choicesBefore = findings.arbitraryChoices();
    this.height = findings.height(() -> unused = copy());
    this.isVolatile = findings.volatileCalls() > volatileBefore;
    this.arbitrary = findings.arbitraryChoices() > choicesBefore;
  }

  /** The scope with the clause's tables in it. */
  static Scope define(With with, Scope outer) {
    Environment environment = outer.environment();
    StatementLimits.check(
        with.items().size(), StatementLimits.MAX_RELATIONS, "tables and subqueries");
    for (With.Item item : with.recursive() ? with.items() : List.<With.Item>of()) {
      environment = environment.with(item.name(), CommonTable::refuseRecursion);
    }
    Set<String> names = new HashSet<>();
    for (With.Item item : with.items()) {
      if (!names.add(item.name())) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name \"" + item.name() + "\" specified more than once");
      }
      boolean unsteady = environment.findings().unsteadyCtes().contains(item.name());
      Scope inside = outer.with(unsteady ? environment.madeRepeatable() : environment);
      environment =
          environment.with(item.name(), new CommonTable(item, with.recursive(), inside)::use);
    }
    return outer.with(environment);
  }

  private static Output refuseRecursion() {
    throw SqlException.unsupported(
        "reading a later WITH query, or reading one inside itself other than after its last UNION,");
  }

  private Output use() {
    scope.findings().reach(height);
    Output first = unused;
    unused = null;
    if (isVolatile) {
      scope.findings().noteVolatileCall();
    }
    if (first != null) {
      return first;
    }
    if (isVolatile) {
      throw SqlException.unsupported(
          "reading WITH query \"%s\" twice, when it calls a volatile function or a model above temperature 0,"
              .formatted(item.name()));
    }
    if (arbitrary) {
      scope.findings().unsteadyCtes().add(item.name());
    }
    return copy();
  }

  private Output copy() {
    Optional<Output> unrolled = recursive ? Recursion.bind(item, scope) : Optional.empty();
    return unrolled.orElseGet(
        () ->
            QueryBinder.typed(item.query(), scope.inner(Source.NONE, Clause.FROM))
                .renamed(item.name(), item.columnNames()));
  }
}
