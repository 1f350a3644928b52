package dev.lanternfish.engine.ddl;

import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Policy;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RowSecurity;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.SchemaStatement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines a table's row policies, and turns them on and off. */
final class PolicyCommands {
  private final StatementScope scope;
  private final RelationEntry table;

  PolicyCommands(StatementScope scope, RelationEntry table) {
    RelationCommands.requireKind(table, SchemaStatement.RelationKind.TABLE);
    if (!(table.body() instanceof RelationEntry.Stored)) {
      throw SqlException.unsupported("row-level security on another system's table");
    }
    this.scope = scope;
    this.table = table;
  }

  /** Returns the command's tag. */
  static String run(StatementScope scope, SchemaStatement.OnPolicy statement) {
    boolean ifExists = statement instanceof SchemaStatement.DropPolicy drop && drop.ifExists();
    Optional<PolicyCommands> commands =
        new RelationCommands(scope)
            .find(statement.table(), ifExists)
            .map(table -> new PolicyCommands(scope, table));
    return switch (statement) {
      case SchemaStatement.CreatePolicy create -> {
        commands.orElseThrow().create(create);
        yield "CREATE POLICY";
      }
      case SchemaStatement.AlterPolicy alter -> {
        commands.orElseThrow().alter(alter);
        yield "ALTER POLICY";
      }
      case SchemaStatement.RenamePolicy rename -> {
        commands.orElseThrow().rename(rename.name(), rename.newName());
        yield "ALTER POLICY";
      }
      case SchemaStatement.DropPolicy drop -> {
        commands.ifPresent(found -> found.drop(drop));
        yield "DROP POLICY";
      }
    };
  }

  void enable(boolean enabled) {
    change(old -> new RowSecurity(enabled, old.forced(), old.policies()));
  }

  void force(boolean forced) {
    change(old -> new RowSecurity(old.enabled(), forced, old.policies()));
  }

  private void create(SchemaStatement.CreatePolicy create) {
    SchemaStatement.PolicyParts parts = create.parts();
    requireFitting(create.command(), parts);
    var policy =
        new Policy(
            create.name(),
            create.command(),
            create.restrictive(),
            roles(parts).orElse(List.of(Access.PUBLIC)),
            define(parts.using()),
            define(parts.check()),
            ThreadLocalRandom.current().nextLong());
    change(old -> with(old, policy));
  }

  private void alter(SchemaStatement.AlterPolicy alter) {
    SchemaStatement.PolicyParts parts = alter.parts();
    requireFitting(require(table.access().rowSecurity(), alter.name()).command(), parts);
    Optional<List<String>> roles = roles(parts);
    RelationEntry.View using = define(parts.using());
    RelationEntry.View check = define(parts.check());
    long revision = ThreadLocalRandom.current().nextLong();
    replace(
        alter.name(),
        old ->
            new Policy(
                old.name(),
                old.command(),
                old.restrictive(),
                roles.orElse(old.roles()),
                using == null ? old.using() : using,
                check == null ? old.check() : check,
                using == null && check == null ? old.revision() : revision));
  }

  private void rename(String name, String newName) {
    replace(name, old -> old.withName(newName));
  }

  private void drop(SchemaStatement.DropPolicy drop) {
    if (!scope.skips(
        drop.ifExists() && table.access().rowSecurity().policy(drop.name()).isEmpty(),
        () -> missing(drop.name()))) {
      change(old -> without(old, require(old, drop.name())));
    }
  }

  private static void requireFitting(
      @Nullable Privilege command, SchemaStatement.PolicyParts parts) {
    if (parts.check() != null && (command == Privilege.SELECT || command == Privilege.DELETE)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE");
    }
    if (parts.using() != null && command == Privilege.INSERT) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT");
    }
  }

  /** Empty if none are named. They must still exist at the commit. */
  private Optional<List<String>> roles(SchemaStatement.PolicyParts parts) {
    List<String> roles = parts.roles().stream().distinct().sorted().toList();
    if (roles.contains(Access.PUBLIC)) {
      return Optional.of(List.of(Access.PUBLIC));
    }
    scope.change(catalog -> roles.forEach(role -> catalog.require(Keyspace.ROLES, role)));
    return Optional.of(roles).filter(named -> !named.isEmpty());
  }

  private RelationEntry.@Nullable View define(@Nullable String sql) {
    if (sql == null) {
      return null;
    }
    RelationEntry.View condition = StatementCatalog.definePolicy(scope, table, sql);
    if (condition.dependencies().getFirst().wholeRow()) {
      throw SqlException.unsupported("a policy that uses its table's whole row as a value");
    }
    if (condition.dependencies().stream().anyMatch(Dependency::isFiles)) {
      throw SqlException.unsupported("a policy that reads files");
    }
    if (!table.temporary()
        && condition.reads(scope.catalog()).stream().anyMatch(RelationEntry::temporary)) {
      throw SqlException.unsupported("a policy of a lasting table that uses temporary objects");
    }
    new ViewCommands(scope).relyOn(condition);
    return condition;
  }

  private void replace(String name, UnaryOperator<Policy> edit) {
    change(
        old -> {
          Policy policy = require(old, name);
          return with(without(old, policy), edit.apply(policy));
        });
  }

  private RowSecurity with(RowSecurity old, Policy added) {
    if (old.policy(added.name()).isPresent()) {
      throw new SqlException(SqlState.DUPLICATE_OBJECT, describe(added.name()) + " already exists");
    }
    return old.withPolicies(Stream.concat(old.policies().stream(), Stream.of(added)));
  }

  static RowSecurity without(RowSecurity old, Policy dropped) {
    return old.withPolicies(
        old.policies().stream().filter(policy -> !policy.name().equals(dropped.name())));
  }

  private Policy require(RowSecurity security, String name) {
    return security.policy(name).orElseThrow(() -> missing(name));
  }

  private SqlException missing(String name) {
    return new SqlException(SqlState.UNDEFINED_OBJECT, describe(name) + " does not exist");
  }

  private String describe(String name) {
    return "policy \"%s\" for table \"%s\"".formatted(name, table.name());
  }

  private void change(UnaryOperator<RowSecurity> change) {
    scope.changeRelation(table, entry -> entry.withRowSecurity(change));
  }
}
