package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.syntax.With;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A query named by WITH. Each use gets its own copy, so that filters and unused columns of one use
 * save calls there. The copies must then agree with each other.
 */
final class CommonTable {
  private final With.Item item;
  private final @Nullable Scope scope;
  private @Nullable Output unused;
  private boolean isVolatile;
  private boolean arbitrary;

  /** Without a scope, it stands for a table that its own or an earlier query may not read. */
  private CommonTable(With.Item item, @Nullable Scope scope) {
    this.item = item;
    this.scope = scope;
  }

  /** The scope with the clause's tables in it. */
  static Scope define(With with, Scope outer) {
    Environment environment = outer.environment();
    StatementLimits.check(
        with.items().size(), StatementLimits.MAX_RELATIONS, "tables and subqueries");
    if (with.recursive()) {
      for (With.Item item : with.items()) {
        environment = environment.with(new CommonTable(item, null));
      }
    }
    Set<String> names = new HashSet<>();
    for (With.Item item : with.items()) {
      if (!names.add(item.name())) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name \"" + item.name() + "\" specified more than once");
      }
      boolean unsteady = environment.findings().unsteadyCtes().contains(item.name());
      CommonTable table =
          new CommonTable(item, outer.with(unsteady ? environment.madeRepeatable() : environment));
      table.bindFirstCopy(environment.findings());
      environment = environment.with(table);
    }
    return outer.with(environment);
  }

  String name() {
    return item.name();
  }

  Output use(Findings findings) {
    Output first = unused;
    unused = null;
    if (isVolatile) {
      findings.noteVolatileCall();
    }
    if (first != null) {
      return first;
    }
    if (isVolatile) {
      throw SqlException.unsupported(
          "reading WITH query \""
              + name()
              + "\" twice, when it calls a volatile function or a model above temperature 0,");
    }
    if (arbitrary) {
      findings.unsteadyCtes().add(name());
    }
    return copy();
  }

  /** This reports the query's errors even if nothing reads it. */
  private void bindFirstCopy(Findings findings) {
    int volatileBefore = findings.volatileCalls();
    int choicesBefore = findings.arbitraryChoices();
    unused = copy();
    isVolatile = findings.volatileCalls() > volatileBefore;
    arbitrary = findings.arbitraryChoices() > choicesBefore;
  }

  private Output copy() {
    if (scope == null) {
      throw SqlException.unsupported("a recursive WITH query");
    }
    return QueryBinder.typed(item.query(), scope).renamed(name(), item.columnNames());
  }
}
