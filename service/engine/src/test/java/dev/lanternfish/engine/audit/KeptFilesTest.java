package dev.lanternfish.engine.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class KeptFilesTest {
  private static final String KEY = KeptFiles.key(7, 1);
  private boolean deletedMeanwhile;

  private final ObjectStore store =
      new InMemoryStore() {
        @Override
        public Optional<byte[]> get(String key) {
          if (deletedMeanwhile) {
            delete(key);
          }
          return Optional.empty();
        }
      };

  private final KeptFiles files = new KeptFiles(store);

  /** Whoever reads a lost coordinator's files deletes them next. */
  @Test
  void aFileThatIsListedButDeniedIsNotTakenForSaved() {
    files.write(KEY, List.of());

    assertThatThrownBy(() -> files.read(files.of(_ -> true))).hasMessageContaining(KEY);
    assertThatThrownBy(() -> KeptFiles.readAll(store)).hasMessageContaining(KEY);
  }

  @Test
  void aStrangersFileIsNoCoordinatorsThoughItsNameIsANumber() {
    for (String key : List.of("audit/20270109.csv", "audit/old/2026.1", "audit/1.2.3")) {
      store.put(key, new byte[1]);
    }
    files.write(KEY, List.of());

    files.write("audit/-8", List.of());

    assertThat(files.of(_ -> true))
        .containsExactly(new KeptFiles.KeptFile("audit/-8", -8), new KeptFiles.KeptFile(KEY, 7));
  }

  @Test
  void oneThatIsNamedLikeOursIsNotDeletedEither() {
    var bucket = new InMemoryStore();
    var kept = new KeptFiles(bucket);
    bucket.put("audit/2027.01", new byte[100]);
    kept.write(KEY, List.of());
    List<KeptFiles.KeptFile> found = kept.of(_ -> true);

    assertThat(kept.read(found)).isEmpty();
    kept.delete(found.stream().map(KeptFiles.KeptFile::key).toList());

    assertThat(bucket.list(""))
        .extracting(ObjectStore.Listed::key)
        .containsExactly("audit/2027.01");
  }

  @Test
  void oneThatWasDeletedAfterTheListingIs() {
    files.write(KEY, List.of());
    files.write(KeptFiles.key(7, 10), List.of());
    deletedMeanwhile = true;

    assertThat(files.read(files.of(_ -> true).subList(0, 1))).isEmpty();
  }
}
