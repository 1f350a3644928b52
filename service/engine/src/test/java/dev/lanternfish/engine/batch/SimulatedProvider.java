package dev.lanternfish.engine.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.lanternfish.gateway.batch.BatchApi;
import dev.lanternfish.gateway.batch.BatchException;
import dev.lanternfish.gateway.batch.BatchException.Kind;
import dev.lanternfish.gateway.batch.RemoteBatch;
import dev.lanternfish.gateway.batch.RemoteBatch.Stage;
import dev.lanternfish.gateway.http.Reply;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * A provider's batches in simulated time, with stalls, bad lines, lost replies and a lagging list.
 */
final class SimulatedProvider implements BatchApi {
  private static final int MOST_LAG_SECONDS = 14;

  private final class Batch {
    final List<byte[]> bodies;
    final Instant listed = soon(MOST_LAG_SECONDS);
    final int[] copies;
    Instant end = random.nextInt(5) == 0 && stalls ? Instant.MAX : soon(30);
    int finished;
    boolean cancelled;

    Batch(List<byte[]> bodies) {
      this.bodies = bodies;
      finished = bodies.size();
      copies =
          random.ints(finished, 0, 20).map(draw -> draw == 0 ? 0 : draw == 1 ? 2 : 1).toArray();
    }

    boolean hasEnded() {
      return !clock.instant().isBefore(end);
    }
  }

  /** The tags whose files have not been deleted. */
  final Set<String> files = new HashSet<>();

  long maxQueuedTokens;
  boolean faulty = true;
  boolean stalls = true;
  boolean givesCounts = true;
  boolean lacksErrorFile;

  /** Is asked at each poll and download whether that is to be spoiled. */
  BooleanSupplier spoilsPoll = () -> false;

  BooleanSupplier spoilsDownload = () -> false;

  /** How many requests' lines a spoiled download has. */
  IntUnaryOperator linesLeft = _ -> 0;

  private final Random random;
  private final InstantSource clock;

  /** A batch's id is its tag. */
  private final Map<String, Batch> batches = new LinkedHashMap<>();

  SimulatedProvider(Random random, InstantSource clock) {
    this.random = random;
    this.clock = clock;
  }

  /** The reply to a request, live or in a batch. */
  static Reply answer(byte[] body) {
    String reply =
        """
        {"choices": [{"finish_reason": "stop", "message": {"content": "%s"}}],
         "usage": {"prompt_tokens": 10, "completion_tokens": 5}}"""
            .formatted(Hashing.sha256().hashBytes(body));
    return new Reply(200, Duration.ZERO, false, reply.getBytes(UTF_8));
  }

  /** The bodies of all batches. */
  List<String> sent() {
    return batches.values().stream()
        .flatMap(batch -> batch.bodies.stream())
        .map(body -> new String(body, UTF_8))
        .toList();
  }

  /** The billed bodies that have at most so many result lines. */
  List<String> billed(int mostCopies) {
    return batches.values().stream()
        .flatMap(
            batch ->
                IntStream.range(0, batch.finished)
                    .filter(i -> batch.copies[i] > 0 && batch.copies[i] <= mostCopies)
                    .mapToObj(i -> new String(batch.bodies.get(i), UTF_8)))
        .toList();
  }

  @Override
  public RemoteBatch create(
      String tag, String operation, BatchApi.Bodies bodies, BooleanSupplier wanted) {
    List<byte[]> lines = new ArrayList<>();
    bodies.forEach(lines::add);
    if (!wanted.getAsBoolean()) {
      throw new BatchException(Kind.TRANSIENT, "stopped");
    }
    files.add(tag);
    mayFail(Kind.TRANSIENT);
    mayFail(Kind.IN_DOUBT);
    assertThat(batches.put(tag, new Batch(lines))).as("a batch with the same tag").isNull();
    long queued =
        batches.values().stream()
            .filter(batch -> !batch.hasEnded())
            .flatMap(batch -> batch.bodies.stream())
            .mapToLong(body -> body.length / 4)
            .sum();
    maxQueuedTokens = Math.max(maxQueuedTokens, queued);
    mayFail(Kind.IN_DOUBT);
    return new RemoteBatch(tag, "running", Stage.RUNNING, null);
  }

  @Override
  public RemoteBatch find(String tag, int requests, Instant since, Set<String> others) {
    if (!batches.containsKey(tag) || clock.instant().isBefore(batches.get(tag).listed)) {
      throw new BatchException(Kind.MISSING, "not listed");
    }
    return get(tag);
  }

  @Override
  public RemoteBatch get(String id) {
    mayFail(Kind.TRANSIENT);
    Batch batch = batches.get(id);
    if (spoilsPoll.getAsBoolean()) {
      throw new BatchException(Kind.MISSING, "HTTP 404");
    }
    int succeeded =
        (int) IntStream.range(0, batch.finished).filter(i -> batch.copies[i] > 0).count();
    return new RemoteBatch(
        id,
        "any",
        batch.hasEnded() ? Stage.ENDED : batch.cancelled ? Stage.CANCELLING : Stage.RUNNING,
        batch.hasEnded() && givesCounts ? succeeded : null);
  }

  @Override
  public void cancel(String id) {
    mayFail(Kind.TRANSIENT);
    Batch batch = batches.get(id);
    batch.cancelled = true;
    batch.finished = random.nextInt(batch.finished + 1);
    batch.end = soon(20);
  }

  @Override
  public void results(String tag, String id, BatchApi.Results results) {
    if (!files.contains(id)) {
      throw new BatchException(Kind.MISSING, "deleted");
    }
    Batch batch = batches.get(id);
    int given =
        spoilsDownload.getAsBoolean() ? linesLeft.applyAsInt(batch.finished) : batch.finished;
    for (int i = given - 1; i >= 0; i--) {
      for (int copy = 0; copy < batch.copies[i]; copy++) {
        results.accept(i, answer(batch.bodies.get(i)));
      }
    }
    if (lacksErrorFile) {
      throw new BatchException(Kind.MISSING, "HTTP 404");
    }
    mayFail(Kind.TRANSIENT);
  }

  @Override
  public void delete(String id) {
    mayFail(Kind.TRANSIENT);
    assertThat(!batches.containsKey(id) || batches.get(id).hasEnded())
        .as("a deleted batch has ended")
        .isTrue();
    files.remove(id);
    mayFail(Kind.TRANSIENT);
  }

  @Override
  public void discard(String tag) {
    delete(tag);
  }

  @Override
  public void close() {}

  private void mayFail(Kind kind) {
    if (faulty && random.nextInt(8) == 0) {
      throw new BatchException(kind, "a fault");
    }
  }

  private Instant soon(int mostSeconds) {
    return clock.instant().plusSeconds(random.nextInt(mostSeconds + 1));
  }
}
