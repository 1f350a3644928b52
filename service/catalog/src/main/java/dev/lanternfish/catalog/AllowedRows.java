package dev.lanternfish.catalog;

import java.util.List;

/**
 * The rows of a table that one command may reach: all, or those that pass any permissive one of
 * these policies and each restrictive one.
 */
public record AllowedRows(boolean all, List<Policy> policies) {
  public static final AllowedRows ALL = new AllowedRows(true, List.of());
  public static final AllowedRows NONE = new AllowedRows(false, List.of());

  /** Whether these are sure to include the others, whatever the table holds. */
  boolean include(AllowedRows others) {
    if (all || others.all) {
      return all;
    }
    return others.policies.stream().allMatch(Policy::restrictive)
        || (others.policies.stream().allMatch(policy -> policy.restrictive() || has(policy))
            && policies.stream().filter(Policy::restrictive).allMatch(others::has));
  }

  private boolean has(Policy policy) {
    return policies.stream().anyMatch(policy::hasEffectOf);
  }
}
