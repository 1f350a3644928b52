package dev.lanternfish.calls.outcomes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.store.InMemoryStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutcomeStorageTest {
  private static OutcomeSeries ofTwoFiles(long home) {
    return new OutcomeSeries(1, OutcomeStorage.prefix(null, 1, home), 0, 2, List.of());
  }

  @Test
  void aHomesFilesAreDeletedWithoutAListingEvenIfItReportedOnlySome() {
    var store =
        new InMemoryStore() {
          @Override
          public List<Listed> list(String prefix) {
            throw new AssertionError("listed " + prefix);
          }
        };
    OutcomeSeries ended = ofTwoFiles(1);
    List<String> written = IntStream.range(0, 4).mapToObj(ended::key).toList();
    written.forEach(key -> store.put(key, new byte[1]));
    String another = ofTwoFiles(2).key(0);
    store.put(another, new byte[1]);

    OutcomeStorage.delete(store, ended);

    assertThat(written).allMatch(key -> store.stat(key).isEmpty());
    assertThat(store.stat(another)).isPresent();
  }
}
