package dev.lanternfish.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import dev.lanternfish.core.SqlState;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.paginators.ListObjectsV2Iterable;
import software.amazon.awssdk.utils.BinaryUtils;

/** A store under a prefix of an S3 bucket. Put-if-absent is a PUT with {@code If-None-Match: *}. */
public final class S3Store implements ObjectStore {
  private static final Logger LOG = LoggerFactory.getLogger(S3Store.class);

  /** How long an object that must exist is asked for. */
  public static final Duration DENIAL_LIMIT = Duration.ofSeconds(20);

  /** Once an object has proved to be lost, others may be too, and are not each waited for. */
  private static final Duration BELIEF = Duration.ofMinutes(1);

  private static final int KEYS_PER_DELETE = 1000;
  private static final int FORBIDDEN = 403;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int NOT_IMPLEMENTED = 501;
  private static final int INSUFFICIENT_STORAGE = 507;

  private final S3Client client;

  /** Null for the cluster's own store, whose requests {@link WatchedStore} paces. */
  private final @Nullable StoreGate gate;

  private final String bucket;
  private final String prefix;
  private final @Nullable URI endpoint;
  private volatile long believeUntilNanos = System.nanoTime();

  /** Takes a prefix that is empty or ends with a slash. Makes no request. */
  public S3Store(String bucket, String prefix, S3Settings settings) {
    this(bucket, prefix, settings, S3Clients.client(settings, prefix), null);
  }

  private S3Store(
      String bucket,
      String prefix,
      S3Settings settings,
      S3Client client,
      @Nullable StoreGate gate) {
    this.gate = gate;
    this.bucket = bucket;
    this.prefix = prefix;
    this.endpoint = settings.endpoint();
    this.client = client;
  }

  /**
   * One whose connections and timers belong to the process, so that it needs no closing. Large
   * statements yield it while it is busy, since its servers may be the store's too.
   */
  public static S3Store onSharedConnections(String bucket, S3Settings settings) {
    return new S3Store(
        bucket, "", settings, S3Clients.onSharedConnections(settings), new StoreGate());
  }

  @Override
  public boolean isRemote() {
    return true;
  }

  @Override
  public String uri(String key) {
    return "s3://" + bucket + "/" + prefix + key;
  }

  @Override
  public boolean contains(ObjectStore other) {
    return other instanceof S3Store s3
        && Objects.equals(endpoint, s3.endpoint)
        && ObjectStore.super.contains(other);
  }

  @Override
  public Optional<byte[]> get(String key) {
    return ifPresent(
        key,
        inTurn(
            () ->
                client
                    .getObjectAsBytes(get -> get.bucket(bucket).key(prefix + key))
                    .asByteArrayUnsafe()));
  }

  @Override
  public Optional<Listed> stat(String key) {
    return ifPresent(
            key, inTurn(() -> client.headObject(head -> head.bucket(bucket).key(prefix + key))))
        .map(head -> new Listed(key, head.contentLength(), head.lastModified(), tag(head.eTag())));
  }

  @Override
  public void put(String key, byte[] content) {
    PutObjectRequest.Builder put =
        PutObjectRequest.builder().bucket(bucket).key(prefix + key).contentMD5(md5(content));
    Write write =
        condition ->
            client.putObject(
                put.overrideConfiguration(condition).build(), RequestBody.fromBytes(content));
    BooleanSupplier mayBeOurs =
        () -> get(key).map(found -> Arrays.equals(found, content)).orElse(true);
    if (!createOnly(uri(key), write, mayBeOurs)
        && !Arrays.equals(content, require(key, () -> get(key)))) {
      throw StoreException.exists(uri(key));
    }
  }

  /** Sends a request that makes an object, with the headers that a condition adds. */
  interface Write {
    void send(Consumer<AwsRequestOverrideConfiguration.Builder> condition);
  }

  /**
   * Sends a write under a condition, so that an attempt which arrives late overwrites nothing. If
   * an attempt finds what an earlier one left, that may be {@linkplain #canTear torn}, and is
   * written over.
   *
   * @return false if another call made the key
   */
  static boolean createOnly(String uri, Write write, BooleanSupplier mayBeOurs) {
    return request(
        "write",
        uri,
        () -> {
          try {
            write.send(options -> options.putHeader("If-None-Match", "*"));
            return true;
          } catch (S3Exception e) {
            boolean exists = e.statusCode() == PRECONDITION_FAILED;
            // Only the cluster's own store must have conditions, and a lake's need not.
            if (!exists && e.statusCode() != NOT_IMPLEMENTED) {
              throw e;
            } else if (exists && (wasOnlyAttempt(e) || !mayBeOurs.getAsBoolean())) {
              return false;
            }
          }
          write.send(_ -> {});
          return true;
        });
  }

  private static boolean wasOnlyAttempt(S3Exception reply) {
    return reply.numAttempts() == null || reply.numAttempts() <= 1;
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) {
    return putIf(key, content, put -> put.ifNoneMatch("*"));
  }

  /** MinIO denies having objects while one of its nodes restarts; 12 s of that has been seen. */
  @Override
  public <T> T require(String key, Supplier<Optional<T>> read) {
    for (RetryDeadline patience = new RetryDeadline(Sleeper.SYSTEM, DENIAL_LIMIT);
        ;
        patience.pause()) {
      Optional<T> found = read.get();
      if (found.isEmpty() && patience.isSpent()) {
        believeUntilNanos = System.nanoTime() + BELIEF.toNanos();
      }
      if (found.isPresent()
          || System.nanoTime() - believeUntilNanos < 0
          || Thread.currentThread().isInterrupted()) {
        return found.orElseThrow(() -> StoreException.missing(uri(key)));
      }
    }
  }

  @Override
  public Optional<Cell> cell(String key) {
    return ifPresent(
            key, () -> client.getObjectAsBytes(get -> get.bucket(bucket).key(prefix + key)))
        .map(
            found ->
                new Cell(
                    new String(found.asByteArray(), US_ASCII),
                    found.response().eTag()
                        + " "
                        + requireNonNullElse(found.response().versionId(), "")));
  }

  @Override
  public boolean swap(String key, @Nullable Cell expected, String value) {
    byte[] content = value.getBytes(US_ASCII);
    if (expected == null) {
      return putIfAbsent(key, content);
    }
    List<String> tagAndVersion = Splitter.on(' ').limit(2).splitToList(expected.tag());
    boolean swapped = putIf(key, content, put -> put.ifMatch(tagAndVersion.getFirst()));
    if (swapped) {
      deleteVersion(key, tagAndVersion.getLast());
    }
    return swapped;
  }

  /** A versioned bucket keeps each value of a cell, and MinIO gets slower with every one. */
  private void deleteVersion(String key, String version) {
    // "null" is the id that the new value has too, if versioning is suspended.
    if (version.isEmpty() || version.equals("null")) {
      return;
    }
    try {
      client.deleteObject(it -> it.bucket(bucket).key(prefix + key).versionId(version));
    } catch (SdkException e) {
      LOG.debug("Could not delete an old version of {}", uri(key), e);
    }
  }

  private boolean putIf(String key, byte[] content, Consumer<PutObjectRequest.Builder> condition) {
    // MinIO ends the connection after a 412 without saying so, which would leave it in the pool.
    PutObjectRequest request =
        PutObjectRequest.builder()
            .bucket(bucket)
            .key(prefix + key)
            .contentMD5(md5(content))
            .applyMutation(condition)
            .overrideConfiguration(options -> options.putHeader("Connection", "close"))
            .build();
    try {
      client.putObject(request, RequestBody.fromBytes(content));
      return true;
    } catch (SdkException e) {
      // Amazon answers If-Match on a key that is gone with 404.
      if (e instanceof S3Exception reply
          && (reply.statusCode() == PRECONDITION_FAILED
              || (request.ifMatch() != null
                  && "NoSuchKey".equals(reply.awsErrorDetails().errorCode())))) {
        return false;
      }
      throw failure("write", uri(key), e);
    }
  }

  @Override
  public List<Listed> list(String keyPrefix) {
    return listing(
        keyPrefix,
        () ->
            pages(keyPrefix).contents().stream()
                .map(this::listed)
                // Not every S3 service lists in order.
                .sorted(Comparator.comparing(Listed::key))
                .toList());
  }

  /** Each page takes a turn of its own, since the action may take long. */
  @Override
  public void forEachListed(String keyPrefix, Consumer<Listed> action) {
    Iterator<ListObjectsV2Response> pages = pages(keyPrefix).iterator();
    while (pages.hasNext()) {
      listing(keyPrefix, pages::next).contents().stream().map(this::listed).forEach(action);
    }
  }

  private ListObjectsV2Iterable pages(String keyPrefix) {
    // XML cannot hold every character of a key. The client decodes them.
    return client.listObjectsV2Paginator(
        list -> list.bucket(bucket).prefix(prefix + keyPrefix).encodingType(EncodingType.URL));
  }

  private Listed listed(S3Object found) {
    return new Listed(relative(found.key()), found.size(), found.lastModified(), tag(found.eTag()));
  }

  private <T> T listing(String keyPrefix, Supplier<T> listing) {
    return request("list", uri(keyPrefix), () -> gate == null ? listing.get() : gate.list(listing));
  }

  /** The same look-up, which first waits for its turn if the bucket is busy. */
  private <T> Supplier<T> inTurn(Supplier<T> lookUp) {
    return gate instanceof StoreGate turns ? () -> turns.lookUp(lookUp) : lookUp;
  }

  @Override
  public void delete(String key) {
    request(
        "delete", uri(key), () -> client.deleteObject(it -> it.bucket(bucket).key(prefix + key)));
  }

  @Override
  public void deleteAll(List<String> keys) {
    for (List<String> some : Lists.partition(keys, KEYS_PER_DELETE)) {
      if (!request("delete", uri(some.getFirst()), () -> deleteInBulk(some))) {
        Requests.forEach(some, this::delete);
      }
    }
  }

  /** False if the store refused any key, or the request, which not every S3 service has. */
  private boolean deleteInBulk(List<String> keys) {
    List<ObjectIdentifier> objects =
        keys.stream().map(key -> ObjectIdentifier.builder().key(prefix + key).build()).toList();
    try {
      return client
          .deleteObjects(it -> it.bucket(bucket).delete(all -> all.objects(objects).quiet(true)))
          .errors()
          .isEmpty();
    } catch (S3Exception e) {
      return false;
    }
  }

  @Override
  public Reader open(String key) {
    return new Reader() {
      @Override
      public void readFully(long position, byte[] buffer, int offset, int length) {
        if (gate == null) {
          read(position, buffer, offset, length);
        } else {
          CancellableRequest.run(
              () ->
                  gate.pass(
                      StoreGate.Kind.READ, length, () -> read(position, buffer, offset, length)));
        }
      }

      private void read(long position, byte[] buffer, int offset, int length) {
        if (length > 0
            && !ifPresent(key, () -> readRange(key, position, buffer, offset, length))
                .orElseThrow(() -> StoreException.missing(uri(key)))) {
          throw StoreException.damaged(uri(key), null);
        }
      }

      @Override
      public void close() {}
    };
  }

  /** False if the object ends within the range. */
  private boolean readRange(String key, long position, byte[] buffer, int offset, int length) {
    String range = "bytes=" + position + "-" + (position + length - 1);
    return client.getObject(
        get -> get.bucket(bucket).key(prefix + key).range(range),
        (reply, body) -> {
          if (reply.contentLength() instanceof Long sent && sent < length) {
            return false;
          }
          try {
            ByteStreams.readFully(body, buffer, offset, length);
            return true;
          } catch (IOException e) {
            throw RetryableException.create("the reply was cut short", e);
          }
        });
  }

  @Override
  public Upload create(String key) {
    return new S3Upload(client, bucket, prefix + key, /* mayOverwrite= */ false);
  }

  @Override
  public Upload createOrReplace(String key) {
    return new S3Upload(client, bucket, prefix + key, /* mayOverwrite= */ true);
  }

  @Override
  public Exports exports() {
    return new Exports() {
      @Override
      public S3Upload start(String key) {
        return S3Upload.export(client, bucket, prefix + key);
      }

      @Override
      public boolean finish(String key, Token token, @Nullable Listed replaced) {
        return start(key).finishParked(token, replaced);
      }

      @Override
      public void discard(String key, String id) {
        start(key).discard(id);
      }
    };
  }

  @Override
  public void discardUploads(String keyPrefix, Predicate<String> keys) {
    // MinIO takes the prefix of this listing for a whole key, so the filtering is done here.
    for (MultipartUpload upload : unfinishedUploads()) {
      if (upload.key().startsWith(prefix + keyPrefix) && keys.test(relative(upload.key()))) {
        S3Upload.abort(client, bucket, upload.key(), upload.uploadId());
      }
    }
  }

  /** None without the permission, which covers the whole bucket and so is often withheld. */
  private List<MultipartUpload> unfinishedUploads() {
    try {
      return client.listMultipartUploadsPaginator(list -> list.bucket(bucket)).uploads().stream()
          .toList();
    } catch (SdkException e) {
      if (e instanceof S3Exception reply && reply.statusCode() == FORBIDDEN) {
        LOG.warn(
            "Unfinished uploads stay in {}: allow s3:ListBucketMultipartUploads, or let a lifecycle rule abort them",
            uri(""));
        return List.of();
      }
      throw failure("list", uri(""), e);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  /** Some stores quote an ETag in a header, and not in a listing. */
  private static @Nullable String tag(@Nullable String eTag) {
    return eTag == null ? null : eTag.replace("\"", "");
  }

  private String relative(String fullKey) {
    return fullKey.substring(prefix.length());
  }

  private <T> Optional<T> ifPresent(String key, Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (NoSuchKeyException e) {
      return Optional.empty();
    } catch (SdkException e) {
      throw failure("read", uri(key), e);
    }
  }

  /** The one checksum that every S3 store checks. A bucket with Object Lock demands one. */
  @SuppressWarnings("deprecation")
  private static String md5(byte[] content) {
    return BinaryUtils.toBase64(Hashing.md5().hashBytes(content).asBytes());
  }

  static <T> T request(String verb, String uri, Supplier<T> request) {
    try {
      return request.get();
    } catch (SdkException e) {
      throw failure(verb, uri, e);
    }
  }

  private static StoreException failure(String verb, String uri, SdkException cause) {
    String action = "could not " + verb + " \"" + uri + "\": ";
    if (!(cause instanceof S3Exception reply)) {
      return StoreException.unclear(action + Throwables.getRootCause(cause).getMessage(), cause);
    }
    int status = reply.statusCode();
    String message = action + "S3 answered " + status + " " + reply.awsErrorDetails().errorCode();
    if (status == RANGE_NOT_SATISFIABLE) {
      return StoreException.damaged(uri, cause);
    }
    // A refusal speaks for its own attempt only: an earlier one may have landed.
    boolean onlyAttempt = wasOnlyAttempt(reply);
    if (status == INSUFFICIENT_STORAGE && onlyAttempt) {
      return StoreException.full(uri, cause);
    }
    return onlyAttempt && List.of(301, 400, 401, 403, 404, 405, 501).contains(status)
        ? StoreException.refused(SqlState.IO_ERROR, message, cause)
        : StoreException.unclear(message, cause);
  }
}
