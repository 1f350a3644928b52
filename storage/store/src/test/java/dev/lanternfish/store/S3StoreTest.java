package dev.lanternfish.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3StoreTest extends ObjectStoreContract {
  private static Minio minio;

  @BeforeAll
  static void startMinio(@TempDir Path directory) throws IOException {
    minio = new Minio(directory);
  }

  @AfterAll
  static void stopMinio() {
    minio.close();
  }

  @Override
  ObjectStore emptyStore() {
    return ObjectStores.open("s3://" + Minio.BUCKET + "/" + UUID.randomUUID(), minio.settings());
  }

  @Test
  void aMissingBucketIsNotAnEmptyStore() {
    try (ObjectStore store = ObjectStores.open("s3://no-such-bucket", minio.settings())) {
      assertThatThrownBy(() -> store.get("key")).hasMessageContaining("NoSuchBucket");
    }
  }

  @Test
  void aWrongKeyIsARefusalThatDoesNotShowTheKey() {
    S3Settings wrong =
        new S3Settings(
            minio.endpoint(),
            Map.of("AWS_ACCESS_KEY_ID", "testkey", "AWS_SECRET_ACCESS_KEY", "mistyped"));
    try (ObjectStore store = ObjectStores.open("s3://" + Minio.BUCKET, wrong)) {
      assertThatThrownBy(() -> store.putIfAbsent("key", new byte[1]))
          .hasMessageContaining("403 SignatureDoesNotMatch")
          .hasMessageNotContaining("mistyped")
          .matches(failure -> !((StoreException) failure).isUnclear());
    }
  }

  @Test
  void missingCredentialsAreNamed() {
    assertThatThrownBy(
            () ->
                ObjectStores.open(
                    "s3://" + Minio.BUCKET, new S3Settings(minio.endpoint(), Map.of())))
        .hasMessageContaining("AWS_ACCESS_KEY_ID");
  }

  @Test
  void whatACrashedWriterLeftIsDiscarded() {
    byte[] content = new byte[6 << 20];
    try (ObjectStore store = emptyStore();
        ObjectStore.Upload old = store.create("old");
        ObjectStore.Upload live = store.create("live")) {
      old.write(content, 0, content.length);
      live.write(content, 0, content.length);
      store.discardUploads("", "old"::equals);
      live.finish();
      assertThatThrownBy(old::finish).hasMessageContaining("NoSuchUpload");
    }
  }
}
