package dev.lanternfish.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;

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

  @ParameterizedTest
  @ValueSource(ints = {100, 6 << 20})
  void anUploadReplacesOnlyTheVersionThatItExpects(int size) {
    try (ObjectStore store = emptyStore()) {
      replace(store, null, size);
      ObjectStore.Listed first = store.stat("key").orElseThrow();
      replace(store, first, size + 1);

      assertThatThrownBy(() -> replace(store, first, size + 2))
          .hasMessageContaining("PreconditionFailed");
      assertThatThrownBy(() -> replace(store, null, size + 3))
          .hasMessageContaining("PreconditionFailed");
      assertThat(store.stat("key").orElseThrow().size()).isEqualTo(size + 1);
    }
  }

  @Test
  void noCompletionLosesItsReply() {
    try (ObjectStore store = emptyStore()) {
      for (int size = 0; size < 100; size++) {
        replace(store, store.stat("key").orElse(null), size);
      }
    }
  }

  private static void replace(ObjectStore store, ObjectStore.@Nullable Listed old, int size) {
    assertThat(store.exports().finish("key", parked(store, size), old)).isTrue();
  }

  private static Exports.Token parked(ObjectStore store, int size) {
    try (Exports.Upload upload = store.exports().start("key")) {
      upload.write(new byte[size], 0, size);
      return upload.park();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, S3Upload.FIRST_PART_BYTES})
  void anExportLandsAtMostOnce(int size) {
    try (ObjectStore store =
        ObjectStores.open("s3://" + Minio.BUCKET + "/once" + size, minio.settings())) {
      Exports.Token landed = parked(store, size);
      Exports.Token discarded = parked(store, size);
      assertThat(store.exports().finish("key", landed, null)).isTrue();
      assertThat(store.stat("key").orElseThrow().size()).isEqualTo(size);
      store.delete("key");
      store.exports().discard("key", discarded.id());

      for (Exports.Token spent : List.of(landed, discarded)) {
        assertThat(store.exports().finish("key", spent, null)).isFalse();
        store.exports().discard("key", spent.id());
      }
      assertThat(store.stat("key")).isEmpty();
    }
  }

  @Test
  void theMostPartsThatS3TakesHoldFiveTerabytes() {
    LongSummaryStatistics sizes =
        IntStream.range(0, 10_000)
            .mapToLong(index -> S3Upload.partBytes(index, S3Upload.PARTS_OF_EACH_SIZE))
            .summaryStatistics();

    assertThat(sizes.getSum()).isGreaterThan(5_000_000_000_000L);
    assertThat(sizes.getMin()).isGreaterThanOrEqualTo(5 << 20);
    assertThat(sizes.getMax()).isLessThanOrEqualTo(5L << 30);
  }

  /** Some stores take no other upload. */
  @Test
  @KnownBug(value = "Z6113", failure = "Expected size: 1 but was: 2")
  void thePartsOfSixGigabytesHaveOneSize() {
    Set<Long> sizes = new HashSet<>();
    long left = 6_000_000_000L;
    for (int index = 0; left > 0; index++) {
      long size = S3Upload.partBytes(index, S3Upload.PARTS_OF_EACH_SIZE);
      sizes.add(size);
      left -= size;
    }
    assertThat(sizes).hasSize(1);
  }

  /** Here each part is twice the one before: 5, 10 and 20 MiB, and then the rest. */
  @ParameterizedTest
  @CsvSource({"15, 0, 2", "15, 1, 3", "35, -1, 3", "41, 77, 4"})
  void partsGrowWithoutGrowingTheHeap(int mebibytes, int more, int parts) {
    var random = new Random(mebibytes + more);
    byte[] content = new byte[(mebibytes << 20) + more];
    random.nextBytes(content);
    try (S3Client client = S3Clients.client(minio.settings(), "");
        ObjectStore store = ObjectStores.open("s3://" + Minio.BUCKET, minio.settings());
        var upload = new S3Upload(client, Minio.BUCKET, "grown", true, 1)) {
      for (int at = 0, count; at < content.length; at += count) {
        count = Math.min(content.length - at, random.nextInt(1 << random.nextInt(25)));
        upload.write(content, at, count);
        assertThat(upload.retainedBytes()).isLessThanOrEqualTo(S3Upload.FIRST_PART_BYTES);
      }
      Exports.Token token = upload.park();

      assertThat(token.parts()).hasSize(parts);
      assertThat(store.exports().finish("grown", token, store.stat("grown").orElse(null))).isTrue();
      assertThat(Arrays.mismatch(store.get("grown").orElseThrow(), content)).isEqualTo(-1);
    }
  }

  @Test
  void aVersionedBucketKeepsOneVersionOfTheHead() {
    minio.createBucket("versioned");
    try (S3Client client = S3Clients.client(minio.settings(), "");
        ObjectStore store = ObjectStores.open("s3://versioned", minio.settings())) {
      client.putBucketVersioning(
          bucket -> bucket.bucket("versioned").versioningConfiguration(it -> it.status("Enabled")));
      Catalog catalog = new Catalog(store);

      IntStream.range(0, 20).forEach(n -> catalog.commit(_ -> Change.NONE.put("n", n)));

      assertThat(new Catalog(store).snapshot().version()).isEqualTo(20);
      assertThat(
              client
                  .listObjectVersions(it -> it.bucket("versioned").prefix("catalog/head"))
                  .versions())
          .extracting(version -> version.key())
          .containsExactly("catalog/head", "catalog/head-next");
    }
  }

  @Test
  void aBucketWithObjectLockTakesCommits() {
    try (S3Client client = S3Clients.client(minio.settings(), "");
        ObjectStore store = ObjectStores.open("s3://locked", minio.settings())) {
      client.createBucket(bucket -> bucket.bucket("locked").objectLockEnabledForBucket(true));
      client.putObjectLockConfiguration(
          bucket ->
              bucket
                  .bucket("locked")
                  .objectLockConfiguration(
                      lock ->
                          lock.objectLockEnabled("Enabled")
                              .rule(
                                  rule ->
                                      rule.defaultRetention(it -> it.mode("GOVERNANCE").days(1)))));

      assertThat(Catalogs.init(store)).isTrue();

      assertThat(new Catalog(store).commit(_ -> Change.NONE.put("n", 1)).version()).isEqualTo(2);
    }
  }

  @Test
  void theSameNameAtAnotherEndpointIsAnotherPlace() {
    try (ObjectStore one = unreached("s3://lake/prod", 1);
        ObjectStore inside = unreached("s3://lake/prod/backup", 1);
        ObjectStore elsewhere = unreached("s3://lake/prod", 2)) {
      assertThat(one.contains(inside)).isTrue();
      assertThat(one.contains(elsewhere)).isFalse();
    }
  }

  private static ObjectStore unreached(String uri, int port) {
    return ObjectStores.open(
        uri, new S3Settings(URI.create("http://127.0.0.1:" + port), Minio.CREDENTIALS));
  }
}
