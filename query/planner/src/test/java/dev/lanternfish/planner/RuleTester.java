package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.plan.logical.Query;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs one pass on a tiny plan, with no cluster. The plan is a query over {@link Quillfield}'s
 * tables, as the earlier passes leave it. The invariants are checked after each.
 */
record RuleTester(String before, String after) {
  /**
   * @param name as in {@link Pipeline}. Of several passes with that name, it is the first.
   */
  static RuleTester pass(String name, String sql) {
    Pipeline pipeline = Quillfield.pipeline();
    Query plan = Planner.withNamedOutputs(Quillfield.bind(sql, Quillfield.CONTEXT).query(), null);
    for (Phase phase : Phase.values()) {
      for (Pass pass : pipeline.passes(phase)) {
        Query next = Pipeline.run(pass, plan, phase.earlier());
        if (pass.name().equals(name)) {
          return new RuleTester(LogicalText.of(plan), LogicalText.of(next));
        }
        plan = next;
      }
    }
    throw new IllegalArgumentException("no pass is named " + name);
  }

  /** The plan now prints these texts in this order, parents first, and did not before. */
  void gives(String... texts) {
    assertThat(after).containsSubsequence(texts);
    assertThat(before)
        .as("before the pass")
        .doesNotContainPattern(
            Stream.of(texts).map(Pattern::quote).collect(Collectors.joining("(?s:.*)")));
  }

  void doesNotFire() {
    assertThat(after).isEqualTo(before);
  }
}
