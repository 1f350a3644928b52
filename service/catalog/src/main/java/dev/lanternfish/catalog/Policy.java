package dev.lanternfish.catalog;

import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One of a table's row policies. Each condition is stored as a view's query is, and the first of
 * its dependencies is the table itself.
 *
 * @param command null for ALL
 * @param revision changes with its conditions, and stays the same when what they name is renamed
 */
public record Policy(
    String name,
    @Nullable Privilege command,
    boolean restrictive,
    List<String> roles,
    RelationEntry.@Nullable View using,
    RelationEntry.@Nullable View check,
    long revision) {

  public List<RelationEntry.View> conditions() {
    return Stream.of(using, check).filter(Objects::nonNull).toList();
  }

  public Policy withRoles(List<String> others) {
    return new Policy(name, command, restrictive, others, using, check, revision);
  }

  public Policy withName(String other) {
    return new Policy(other, command, restrictive, roles, using, check, revision);
  }

  /** With a change to what its conditions know of a relation. */
  public Policy following(QualifiedName relation, UnaryOperator<Dependency> change) {
    return new Policy(
        name,
        command,
        restrictive,
        roles,
        using == null ? null : using.following(relation, change),
        check == null ? null : check.following(relation, change),
        revision);
  }

  public boolean hasDependency(Predicate<Dependency> test) {
    return conditions().stream()
        .flatMap(condition -> condition.dependencies().stream())
        .anyMatch(test);
  }

  boolean appliesTo(Principal user, Privilege privilege) {
    return (command == null || command == privilege)
        && roles.stream().anyMatch(user.roles()::contains);
  }

  /** A policy that was dropped and created again as it was counts as the same. */
  boolean hasEffectOf(Policy other) {
    return restrictive == other.restrictive
        && (revision == other.revision
            || (Objects.equals(using, other.using) && Objects.equals(check, other.check)));
  }
}
