package dev.lanternfish.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlState;
import org.junit.jupiter.api.Test;

class SealedTest {
  record Today(int rows) {}

  record Tomorrow(int rows, String owner) {}

  @Test
  void anIntactRecordWithAnUnknownFieldIsOfANewerRelease() {
    byte[] file = Sealed.write(new Tomorrow(1, "ana"));
    assertThatThrownBy(() -> Sealed.read(file, Today.class, "jobs/1"))
        .hasFieldOrPropertyWithValue("state", SqlState.FEATURE_NOT_SUPPORTED)
        .hasMessageContaining("\"jobs/1\" was written by a newer release");
  }

  @Test
  void aFieldThatDamageRenamedIsDamage() {
    byte[] file = Sealed.write(new Today(1));
    file[file.length - "s\":1}}".length()]++;
    assertThatThrownBy(() -> Sealed.read(file, Today.class, "jobs/1"))
        .hasFieldOrPropertyWithValue("state", SqlState.DATA_CORRUPTED);
  }
}
