package dev.lanternfish.sql.bind;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.syntax.With;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A query named by WITH, or a view. It is bound once, which reports its errors even if nothing
 * reads it.
 */
final class CommonTable {
  private final Findings findings;
  private final int height;
  private final Runnable noteCalls;
  private @Nullable SharedQuery query;
  private List<Field> fields = List.of();

  CommonTable(Findings findings, Supplier<Output> bind) {
    this.findings = findings;
    VolatileReads.Mark before = findings.volatileReads().mark();
    this.height = findings.height(() -> query = share(bind.get().computed()));
    this.noteCalls = findings.volatileReads().sharing(before);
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
      Scope scope = outer.with(environment);
      CommonTable table =
          new CommonTable(outer.findings(), () -> bind(item, with.recursive(), scope));
      environment = environment.with(item.name(), table::read);
    }
    return outer.with(environment);
  }

  private static Output refuseRecursion() {
    throw SqlException.unsupported(
        "reading a later WITH query, or reading one inside itself other than after its last UNION,");
  }

  private static Output bind(With.Item item, boolean recursive, Scope scope) {
    Scope inside = scope.inner(Source.NONE, Clause.FROM);
    return (recursive ? Recursion.bind(item, inside) : Optional.<Output>empty())
        .orElseGet(
            () -> QueryBinder.typed(item.query(), inside).renamed(item.name(), item.columnNames()));
  }

  private SharedQuery share(Output rows) {
    fields = rows.fields();
    return new SharedQuery(
        rows.rel(), rows.values().stream().map(Variable.class::cast).toList(), List.of());
  }

  /** For a query that has no other reader. */
  Output unshared() {
    return Output.of(requireNonNull(query).rel(), query.columns());
  }

  Output read() {
    findings.reach(height);
    noteCalls.run();
    List<Variable> columns = requireNonNull(query).columns();
    List<Variable> variables = columns.stream().map(Variable::fresh).toList();
    return Output.of(new Rel.Shared(query, variables, columns, List.of()), variables)
        .placedAs(fields);
  }
}
