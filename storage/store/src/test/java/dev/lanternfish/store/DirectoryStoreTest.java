package dev.lanternfish.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  ObjectStore emptyStore() {
    return ObjectStores.open(directory + "/new/store", S3Settings.NONE);
  }

  @Test
  void aFullDiskIsNamedAndIsNoCauseForDoubt() {
    StoreException failure =
        DirectoryStore.failure("write", directory, new IOException("No space left on device"));
    assertThat(failure.state()).isEqualTo(SqlState.DISK_FULL);
    assertThat(failure.isUnclear()).isFalse();
  }

  @Test
  void whatACrashedWriterLeftIsDiscarded() {
    ObjectStore store = emptyStore();
    try (ObjectStore.Upload _ = store.create("old");
        ObjectStore.Upload live = store.create("live")) {
      store.discardUploads("", "old"::equals);
      live.finish();
      assertThat(directory.resolve("new/store").toFile().list()).containsExactly("live");
    }
  }
}
