package dev.lanternfish.store;

import dev.lanternfish.core.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Holds one part at a time. An object that fits in one part is sent as a single PUT, unless it is
 * an export. S3 takes only 10,000 parts, so they double in size as the object grows.
 */
final class S3Upload extends Exports.Upload {
  private static final Logger LOG = LoggerFactory.getLogger(S3Upload.class);
  static final int FIRST_PART_BYTES = PartBuffer.BLOCK_BYTES;

  /** With this many parts of each size, 10,000 parts hold 5.3 TB. */
  static final int PARTS_OF_EACH_SIZE = 1000;

  /** Metadata that tells this upload's object from an earlier one under the same key. */
  private static final String WRITER = "writer";

  private final String writer = UUID.randomUUID().toString();
  private final S3Client client;
  private final String bucket;
  private final String key;
  private final boolean mayOverwrite;
  private final List<String> parts = new ArrayList<>();
  private final int partsOfEachSize;
  private final PartBuffer part = new PartBuffer();
  private boolean isExport;
  private volatile @Nullable String uploadId;

  S3Upload(S3Client client, String bucket, String key, boolean mayOverwrite) {
    this(client, bucket, key, mayOverwrite, PARTS_OF_EACH_SIZE);
  }

  S3Upload(S3Client client, String bucket, String key, boolean mayOverwrite, int partsOfEachSize) {
    this.partsOfEachSize = partsOfEachSize;
    this.mayOverwrite = mayOverwrite;
    this.client = client;
    this.bucket = bucket;
    this.key = key;
  }

  static S3Upload export(S3Client client, String bucket, String key) {
    var upload = new S3Upload(client, bucket, key, true);
    upload.isExport = true;
    return upload;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      if (room() == 0) {
        CancellableRequest.run(this::sendPart);
      }
      int count = (int) Math.min(length - done, room());
      part.write(bytes, offset + done, count);
      done += count;
    }
  }

  private long room() {
    return partBytes(parts.size(), partsOfEachSize) - part.size();
  }

  /** The size of a part that is not the last. Its index counts from 0. */
  static long partBytes(int index, int partsOfEachSize) {
    return (long) FIRST_PART_BYTES << (index / partsOfEachSize);
  }

  @Override
  public long retainedBytes() {
    return part.retainedBytes();
  }

  @Override
  public void finish() {
    finish(() -> {});
  }

  @Override
  public void finish(Runnable lastCheck) {
    publish(
        write -> {
          lastCheck.run();
          if (mayOverwrite) {
            send(write, _ -> {});
          } else if (!S3Store.createOnly(uri(), write, /* mayBeOurs= */ () -> true)) {
            throw StoreException.unclear(
                "could not write \"" + uri() + "\": it already exists", null);
          }
        });
  }

  @Override
  public String id() {
    if (uploadId == null) {
      uploadId =
          request(
                  () ->
                      client.createMultipartUpload(
                          begin -> begin.bucket(bucket).key(key).metadata(Map.of(WRITER, writer))))
              .uploadId();
    }
    return uploadId;
  }

  @Override
  public Exports.Token park() {
    sendPart();
    var token = new Exports.Token(id(), List.copyOf(parts));
    uploadId = null;
    return token;
  }

  /** See {@link Exports#finish}. */
  boolean finishParked(Exports.Token token, ObjectStore.@Nullable Listed replaced) {
    Consumer<AwsRequestOverrideConfiguration.Builder> unchanged =
        options -> {
          if (replaced == null) {
            options.putHeader("If-None-Match", "*");
          } else if (replaced.tag() != null) {
            options.putHeader("If-Match", '"' + replaced.tag() + '"');
          }
        };
    return unlessGone(() -> complete(token, unchanged));
  }

  void discard(String id) {
    var _ =
        unlessGone(
            () -> client.abortMultipartUpload(abort -> abort.bucket(bucket).key(key).uploadId(id)));
  }

  private boolean unlessGone(Runnable onUpload) {
    return request(
        () -> {
          try {
            onUpload.run();
            return true;
          } catch (S3Exception e) {
            if (e.awsErrorDetails() == null
                || !"NoSuchUpload".equals(e.awsErrorDetails().errorCode())) {
              throw e;
            }
            return false;
          }
        });
  }

  /** S3 can fail after it has sent 200, and then names no object. */
  private void complete(
      Exports.Token token, Consumer<AwsRequestOverrideConfiguration.Builder> condition) {
    List<CompletedPart> all =
        IntStream.range(0, token.parts().size())
            .mapToObj(
                i -> CompletedPart.builder().partNumber(i + 1).eTag(token.parts().get(i)).build())
            .toList();
    String tag =
        client
            .completeMultipartUpload(
                last ->
                    last.bucket(bucket)
                        .key(key)
                        .uploadId(token.id())
                        .overrideConfiguration(condition)
                        .multipartUpload(upload -> upload.parts(all)))
            .eTag();
    if (tag == null) {
      throw incomplete();
    }
  }

  private StoreException incomplete() {
    return StoreException.unclear(
        "could not write \"" + uri() + "\": S3 did not complete the upload", null);
  }

  private void send(
      S3Store.Write write, Consumer<AwsRequestOverrideConfiguration.Builder> condition) {
    request(
        () -> {
          write.send(condition);
          return true;
        });
  }

  /** Takes the way to send the last request. */
  private void publish(Consumer<S3Store.Write> sender) {
    if (uploadId == null && !isExport) {
      sender.accept(
          condition ->
              client.putObject(
                  put ->
                      put.bucket(bucket)
                          .key(key)
                          .metadata(Map.of(WRITER, writer))
                          .contentMD5(part.md5())
                          .overrideConfiguration(condition),
                  part.body()));
      return;
    }
    sendPart();
    StoreException failure;
    try {
      sender.accept(condition -> complete(new Exports.Token(id(), parts), condition));
      // An export may be taken away at once, or go where its writer may not read.
      failure = isExport ? null : incomplete();
    } catch (StoreException e) {
      failure = e;
    }
    // A request that is sent again finds a completed upload gone.
    if (failure != null && !isInPlace()) {
      throw failure;
    }
    uploadId = null;
  }

  @Override
  public void close() {
    part.close();
    if (uploadId instanceof String id) {
      uploadId = null;
      try {
        CancellableRequest.run(() -> abort(client, bucket, key, id));
      } catch (SqlException _) {
        // Its statement has stopped, and the request goes on.
      }
    }
  }

  static void abort(S3Client client, String bucket, String key, String uploadId) {
    try {
      client.abortMultipartUpload(abort -> abort.bucket(bucket).key(key).uploadId(uploadId));
    } catch (SdkException e) {
      LOG.warn("Could not abort the upload of {}; the next collection will", key, e);
    }
  }

  private boolean isInPlace() {
    try {
      return writer.equals(
          client.headObject(head -> head.bucket(bucket).key(key)).metadata().get(WRITER));
    } catch (SdkException e) {
      return false;
    }
  }

  private void sendPart() {
    String id = id();
    int number = parts.size() + 1;
    Duration timeout =
        S3Clients.ATTEMPT_TIMEOUT.multipliedBy(
            Math.max(1, Math.ceilDiv(part.size(), FIRST_PART_BYTES)));
    String tag =
        request(
                () ->
                    client.uploadPart(
                        send ->
                            send.bucket(bucket)
                                .key(key)
                                .uploadId(id)
                                .partNumber(number)
                                .overrideConfiguration(own -> own.apiCallAttemptTimeout(timeout))
                                .contentMD5(part.md5()),
                        part.body()))
            .eTag();
    parts.add(tag);
    part.clear();
  }

  private <T> T request(Supplier<T> request) {
    return S3Store.request("write", uri(), request);
  }

  private String uri() {
    return "s3://" + bucket + "/" + key;
  }
}
