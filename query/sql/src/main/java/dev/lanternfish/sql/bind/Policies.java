package dev.lanternfish.sql.bind;

import com.google.common.collect.Streams;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.RowPolicies;
import dev.lanternfish.sql.parse.StatementParser;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies a table's row policies to the rows that a statement reads. */
final class Policies {
  private Policies() {}

  /**
   * The rows of a scan that all these commands may reach. They stand behind a barrier, as those of
   * a view do that hides rows.
   */
  static Rel restrict(
      QualifiedName table, Rel.Scan scan, List<RowPolicies> commands, Environment environment) {
    Rel.Scan whole = withAllColumns(scan, commands.getFirst().source());
    // A policy reads copies, so that its columns do not count among those that the statement reads.
    Output row = Output.of(whole, whole.variables()).computed();
    environment.findings().volatileReads().note(new VolatileReads.Read(table, row.values()));
    List<Term> conditions = new ArrayList<>();
    for (RowPolicies policies : commands) {
      requirements(policies, RowPolicies.Policy::using, row.values(), environment)
          .forEach(each -> conditions.add(each.condition()));
    }
    return new Rel.Barrier(new Rel.Filter(row.rel(), Terms.and(conditions)), true);
  }

  /** A policy may use a column that was added after the view which reads the table. */
  private static Rel.Scan withAllColumns(Rel.Scan scan, ScanSource source) {
    if (scan.source().columns().size() == source.columns().size()) {
      return scan;
    }
    Rel.Scan all = (Rel.Scan) TableBinder.scan(source).rel();
    List<Variable> added = all.variables().subList(scan.variables().size(), all.variables().size());
    return new Rel.Scan(source, Terms.concat(scan.variables(), added), all.positions());
  }

  /**
   * Something that a row must pass.
   *
   * @param policy the name of a restrictive one, or null for the permissive ones together
   */
  record Requirement(@Nullable String policy, Term condition) {}

  /**
   * @param part picks a policy's condition. A policy without one has no effect.
   * @param row begins with the table's columns
   */
  static List<Requirement> requirements(
      RowPolicies policies,
      Function<RowPolicies.Policy, RowPolicies.@Nullable Condition> part,
      List<Term> row,
      Environment environment) {
    List<Term> permissive = new ArrayList<>();
    for (RowPolicies.Policy policy : policies.policies()) {
      if (!policy.restrictive() && part.apply(policy) instanceof RowPolicies.Condition condition) {
        permissive.add(bind(condition, row, environment));
      }
    }
    List<Requirement> all = new ArrayList<>(List.of(new Requirement(null, Terms.or(permissive))));
    for (RowPolicies.Policy policy : policies.policies()) {
      if (policy.restrictive()
          && !permissive.isEmpty()
          && part.apply(policy) instanceof RowPolicies.Condition condition) {
        all.add(new Requirement(policy.name(), bind(condition, row, environment)));
      }
    }
    return all;
  }

  private static Term bind(
      RowPolicies.Condition condition, List<Term> row, Environment environment) {
    Output columns =
        new Output(
            Rel.ONE_ROW,
            Streams.zip(condition.columns().stream(), row.stream(), Field::new).toList());
    return bind(
        condition.sql(),
        condition.table(),
        columns,
        environment.forStoredText(condition.catalog().get(), Parameters.none()));
  }

  /** Binds a new condition, and notes the columns that it uses. */
  static void define(QualifiedName table, String sql, Environment environment) {
    Output columns = TableBinder.scan((Relation.Table) TableBinder.find(table, environment));
    environment.findings().noteRelation(table, columns.fields());
    var _ = bind(sql, table, columns, environment);
  }

  private static Term bind(
      String sql, QualifiedName table, Output columns, Environment environment) {
    Term condition =
        Scope.root(environment)
            .inner(Source.of(columns, table, null), Clause.POLICY)
            .condition(StatementParser.parseExpression(sql), "POLICY");
    environment.catalog().checkPolicy(new Query(new Rel.Filter(Rel.ONE_ROW, condition), List.of()));
    return condition;
  }
}
