package dev.lanternfish.catalog;

import static java.util.function.Predicate.not;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A table's row policies, in the order of their names.
 *
 * @param enabled whether they apply at all
 * @param forced whether they apply to the table's owner too
 */
public record RowSecurity(boolean enabled, boolean forced, List<Policy> policies) {
  public static final RowSecurity NONE = new RowSecurity(false, false, List.of());

  public Optional<Policy> policy(String name) {
    return policies.stream().filter(policy -> policy.name().equals(name)).findFirst();
  }

  public RowSecurity withPolicies(Stream<Policy> changed) {
    return new RowSecurity(
        enabled, forced, changed.sorted(Comparator.comparing(Policy::name)).toList());
  }

  /** A policy that then names no role is dropped. */
  public RowSecurity withoutRole(String role) {
    return withPolicies(
        policies.stream()
            .map(
                policy ->
                    policy.withRoles(policy.roles().stream().filter(not(role::equals)).toList()))
            .filter(policy -> !policy.roles().isEmpty()));
  }

  public boolean names(String role) {
    return policies.stream().anyMatch(policy -> policy.roles().contains(role));
  }
}
