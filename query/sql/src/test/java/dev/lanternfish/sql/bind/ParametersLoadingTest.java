package dev.lanternfish.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ParametersLoadingTest {
  /** Its implementations wait for it to be initialized, so it must not wait for them. */
  @Test
  void theInterfaceHoldsNoInstanceOfItself() {
    assertThat(Parameters.class.getDeclaredFields())
        .noneMatch(field -> Parameters.class.isAssignableFrom(field.getType()));
  }
}
