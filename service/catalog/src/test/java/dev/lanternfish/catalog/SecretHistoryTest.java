package dev.lanternfish.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecretHistoryTest {
  /** A word is one coordinator's secrets, a letter each. */
  @ParameterizedTest
  @CsvSource({
    "a ab b, a",
    "a ba b, a",
    "a ab b ab b, a",
    "a ab b bc c, ab",
    "a ab a, ''",
    "a ab a b, a",
    "a ab b ba a, ''",
    "a x a, ''",
    "a ab b x, a"
  })
  void aSecretIsWithdrawnOnlyForANewerOne(String seen, String withdrawn) {
    SecretHistory history = SecretHistory.NONE;
    for (String secrets : Splitter.on(' ').split(seen)) {
      history = history.after(Splitter.fixedLength(1).splitToList(secrets));
    }

    assertThat(String.join("", history.withdrawn())).isEqualTo(withdrawn);
  }
}
