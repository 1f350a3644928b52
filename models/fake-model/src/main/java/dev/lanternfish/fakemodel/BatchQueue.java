package dev.lanternfish.fakemodel;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Tier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The batches of both APIs, from their creation to their end. Its methods block. */
final class BatchQueue implements AutoCloseable {
  final BatchFiles files = new BatchFiles();

  private final Supplier<ArrivalLedger> ledger;
  private final PromptCache cache;
  private final ScheduledExecutorService timers =
      Executors.newScheduledThreadPool(
          8, Thread.ofPlatform().name("fake-batches").daemon().factory());
  private final SequencedMap<String, Batch> batches = new LinkedHashMap<>();
  private final Set<Batch> running = new HashSet<>();
  private final Set<HashCode> contents = new HashSet<>();
  private long accepted;

  BatchQueue(Supplier<ArrivalLedger> ledger, PromptCache cache) {
    this.ledger = ledger;
    this.cache = cache;
  }

  void count(Consumer<BatchStats> change) {
    ledger.get().countBatches(change);
  }

  /**
   * Starts a batch, unless the queue has no room for it.
   *
   * @param input lines with a {@code custom_id} and a {@code body}. The queue deletes the file
   */
  Optional<Batch> start(String endpoint, Path input, Behavior rules) throws IOException {
    Set<String> ids = new HashSet<>();
    Hasher content = Hashing.murmur3_128().newHasher();
    long tokens = 0;
    try (MappingIterator<JsonNode> lines = BatchResults.lines(input)) {
      while (lines.hasNextValue()) {
        JsonNode line = lines.nextValue();
        String id = line.path("custom_id").asText();
        checkArgument(id.matches("[\\w-]{1,64}") && ids.add(id), "bad or repeated custom_id");
        checkArgument(line.path("url").asText(endpoint).equals(endpoint), "a line has another url");
        byte[] body = Json.write(line.path("body"));
        content.putBytes(body);
        tokens += new ModelRequest(endpoint, body, Tier.BATCH, rules, cache).question.inputTokens;
      }
    }
    checkArgument(
        !ids.isEmpty() && ids.size() <= rules.batchMaxRequests, "too few or too many requests");
    var batch = new Batch(endpoint, input, ids.size(), tokens, rules);
    if (admit(batch, content.hash())) {
      return Optional.of(batch);
    }
    Files.delete(input);
    return Optional.empty();
  }

  private synchronized boolean admit(Batch batch, HashCode content) {
    Behavior rules = batch.rules;
    long queued = batch.tokens + running.stream().mapToLong(each -> each.tokens).sum();
    if (rules.batchQueueTokens > 0 && queued > rules.batchQueueTokens) {
      count(stats -> stats.refused++);
      return false;
    }
    batches.put(batch.id, batch);
    running.add(batch);
    boolean stalls = rules.batchStallEvery > 0 && ++accepted % rules.batchStallEvery == 0;
    boolean repeats = !contents.add(content);
    count(
        stats -> {
          stats.created++;
          stats.open++;
          stats.stalled += stalls ? 1 : 0;
          stats.createdTwice += repeats ? 1 : 0;
          stats.maxQueuedTokens = Math.max(stats.maxQueuedTokens, queued);
        });
    if (!stalls) {
      double spread = Math.exp(rules.batchSigma * ThreadLocalRandom.current().nextGaussian());
      endAfter(
          batch,
          Batch.Cause.COMPLETED,
          Duration.ofNanos((long) (rules.batchMedian.toNanos() * spread)));
    }
    endAfter(batch, Batch.Cause.EXPIRED, rules.batchExpiry);
    return true;
  }

  synchronized Batch get(String id) {
    return Optional.ofNullable(batches.get(id)).orElseThrow();
  }

  /** Newest first, without those that are too new to be listed. */
  synchronized List<Batch> list(Gateway.Api api) {
    Instant now = Instant.now();
    return batches.sequencedValues().reversed().stream()
        .filter(
            batch -> batch.api == api && !batch.created.plus(batch.rules.batchListLag).isAfter(now))
        .toList();
  }

  synchronized void cancel(Batch batch) {
    if (batch.cancelledAt == null && running.contains(batch)) {
      batch.cancelledAt = Instant.now();
      count(stats -> stats.cancelled++);
      endAfter(batch, Batch.Cause.CANCELLED, batch.rules.batchCancelDelay);
    }
  }

  synchronized void forget(Batch batch) {
    batches.remove(batch.id);
  }

  private void endAfter(Batch batch, Batch.Cause cause, Duration delay) {
    var _ = timers.schedule(() -> end(batch, cause), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void end(Batch batch, Batch.Cause cause) {
    synchronized (this) {
      if (!running.remove(batch)) {
        return;
      }
    }
    try {
      Batch.Ending ending = new BatchResults(batch, cause, ledger.get(), cache).write(files);
      Files.delete(batch.input);
      count(stats -> stats.open--);
      batch.ending = ending;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    timers.shutdownNow();
    timers.close();
    files.close();
  }
}
