package dev.lanternfish.expr.library;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.expr.function.Declaration;
import org.junit.jupiter.api.Test;

class RepeatableTest {
  @Test
  void theListNamesOnlyFunctionsThatExist() {
    assertThat(Repeatable.FUNCTIONS).allMatch(name -> Functions.kindOf(name).isPresent());
  }

  /** That one is volatile only so that it is never folded, and it gives no value. */
  @Test
  void noListedFunctionIsVolatileButTheOneThatRaisesErrors() {
    assertThat(
            Builtins.LIBRARY.declarations().stream()
                .filter(Declaration::isVolatile)
                .map(Declaration::name)
                .filter(Repeatable.FUNCTIONS::contains))
        .containsOnly("raise_error");
  }
}
