package dev.lanternfish.store;

import java.util.Set;
import java.util.function.Function;
import software.amazon.awssdk.services.s3.DelegatingS3Client;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Request;

/** Repeats a refused request once with new keys. S3 refuses expired ones with 400 or with 403. */
final class RenewingClient extends DelegatingS3Client {
  private static final Set<Integer> REFUSALS = Set.of(400, 403);

  private final S3Settings.KeySource keys;

  RenewingClient(S3Client client, S3Settings.KeySource keys) {
    super(client);
    this.keys = keys;
  }

  @Override
  protected <T extends S3Request, R> R invokeOperation(T request, Function<T, R> operation) {
    S3Settings.Keys used = keys.current();
    try {
      return operation.apply(request);
    } catch (S3Exception e) {
      if (!REFUSALS.contains(e.statusCode())) {
        throw e;
      }
      keys.discard(used);
      if (keys.current().equals(used)) {
        throw e;
      }
      return operation.apply(request);
    }
  }
}
