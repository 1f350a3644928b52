package dev.lanternfish.calls.outcomes;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.outcomes.RangeReads.Range;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.store.Deletions;
import dev.lanternfish.store.InsistentReader;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes {@link OutcomeFile}s. A worker that the store fails goes through the statement's
 * coordinator, so it holds up no job.
 */
public final class OutcomeStorage {
  private static final Logger LOG = LoggerFactory.getLogger(OutcomeStorage.class);

  /** For the files of statements that have no folder of their own, by namespace. */
  private static final String TEMPORARY = "outcomes/";

  /** Holds the folders of all jobs. */
  private static final String JOBS = "jobs/";

  private static final Pattern KEY = Pattern.compile(".*/outcomes-([0-9a-f]{16}-){2}\\d+");
  private static final Duration ABANDONED_AFTER = Duration.ofDays(7);
  private static final long PATIENCE = SECONDS.toNanos(3);
  private static final long RELAY_FOR = SECONDS.toNanos(30);
  private static final long RETRY_AFTER = SECONDS.toNanos(1);
  private static final int MOST_RELAYED_READS = 128;
  private static final Method<Content, Void> WRITE =
      new Method<>("outcomes.write", Content.class, Void.class, Duration.ofSeconds(30));
  private static final Method<Range, byte[]> READ =
      new Method<>("outcomes.read", Range.class, byte[].class, Duration.ofSeconds(30));

  record Content(String key, byte[] bytes) {}

  private final ObjectStore store;
  private final Executor blocking;
  private final Rpc rpc;
  private final Loop loop;
  private final Semaphore relayedReads = new Semaphore(MOST_RELAYED_READS);
  private long relayUntil;

  /**
   * Registers its handlers.
   *
   * @param blocking runs what waits for the store
   */
  public OutcomeStorage(ObjectStore store, Executor blocking, Rpc rpc, Loop loop) {
    this.store = store;
    this.blocking = blocking;
    this.rpc = rpc;
    this.loop = loop;
    rpc.handle(WRITE, (_, content) -> writeHere(content));
    rpc.handle(READ, (_, range) -> readForAnother(range));
  }

  /**
   * @param folder null if the statement has none
   */
  static String prefix(@Nullable String folder, long namespace, long home) {
    return requireNonNullElse(folder, temporaryFolder(namespace))
        + nameStart(namespace)
        + CacheNamespace.hex(home)
        + "-";
  }

  private static String nameStart(long namespace) {
    return "outcomes-" + CacheNamespace.hex(namespace) + "-";
  }

  private static String temporaryFolder(long namespace) {
    return TEMPORARY + CacheNamespace.hex(namespace) + "/";
  }

  /** Deletes what stopped jobs and crashed statements have left of an erased namespace. Blocks. */
  public static void erase(ObjectStore store, CacheNamespace namespace) {
    delete(store, temporaryFolder(namespace.id()), _ -> true);
    delete(store, JOBS, file -> file.key().contains("/" + nameStart(namespace.id())));
  }

  /** A job's files stay, and go with its folder. */
  void deleteIfTemporary(OutcomeSeries series) {
    if (series.files() > 0 && series.prefix().startsWith(TEMPORARY)) {
      deleteSoon(() -> delete(store, series));
    }
  }

  /**
   * Goes by the files' numbers, since listing a directory costs as much as all statements' files in
   * it. A home that was lost may have written more than it reported.
   */
  static void delete(ObjectStore store, OutcomeSeries series) {
    store.deleteAll(
        IntStream.iterate(
                0,
                file -> file < series.files() || store.stat(series.key(file)).isPresent(),
                file -> file + 1)
            .mapToObj(file -> checked(series.key(file)))
            .toList());
  }

  void deleteAbandoned() {
    Instant oldest = Instant.ofEpochMilli(loop.epochMillis()).minus(ABANDONED_AFTER);
    deleteSoon(() -> delete(store, TEMPORARY, file -> file.modified().isBefore(oldest)));
  }

  private void deleteSoon(Runnable deletion) {
    blocking.execute(
        () -> {
          try {
            deletion.run();
          } catch (SqlException e) {
            LOG.debug("left files of outcomes for later", e);
          }
        });
  }

  private static void delete(
      ObjectStore store, String prefix, Predicate<ObjectStore.Listed> which) {
    Deletions.under(store, prefix, file -> KEY.matcher(file.key()).matches() && which.test(file));
  }

  private CompletableFuture<Void> writeHere(Content content) {
    return CompletableFuture.runAsync(
        () -> store.put(checked(content.key()), content.bytes()), blocking);
  }

  /** Many workers may lose the store together. One that is refused tries again in a second. */
  private CompletableFuture<byte[]> readForAnother(Range range) {
    if (!relayedReads.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new SqlException(SqlState.OUT_OF_MEMORY, "this node reads all the outcomes that it can"));
    }
    return readHere(range).whenComplete((_, _) -> relayedReads.release());
  }

  private CompletableFuture<byte[]> readHere(Range range) {
    return CompletableFuture.supplyAsync(
        () -> {
          byte[] bytes = new byte[range.length()];
          if (bytes.length > 0) {
            try (ObjectStore.Reader reader = new InsistentReader(store, checked(range.key()))) {
              reader.readFully(range.offset(), bytes, 0, bytes.length);
            } catch (StoreException e) {
              long end = (long) range.offset() + range.length();
              boolean tooShort =
                  store.stat(range.key()).filter(file -> file.size() < end).isPresent();
              throw tooShort ? StoreException.damaged(store.uri(range.key()), e) : e;
            }
          }
          return bytes;
        },
        blocking);
  }

  private static String checked(String key) {
    checkState(KEY.matcher(key).matches(), "not a file of outcomes: %s", key);
    return key;
  }

  /** Whether trying again is of no use. */
  static boolean isFinal(Throwable failure) {
    return Set.of(SqlState.UNDEFINED_FILE, SqlState.DATA_CORRUPTED)
        .contains(SqlException.from(failure).state());
  }

  /**
   * One home's use of the store. It outwaits any outage, and fails only for a file that is missing
   * or damaged. It lives on the loop.
   */
  final class Access {
    private final Peer coordinator;
    private final RangeReads outcomes = new RangeReads(this::read);
    private boolean closed;

    Access(Peer coordinator) {
      this.coordinator = coordinator;
    }

    String uri(String key) {
      return store.uri(key);
    }

    CompletableFuture<Void> write(String key, byte[] bytes) {
      var content = new Content(key, bytes);
      return persist(() -> writeHere(content), () -> rpc.call(coordinator, WRITE, content));
    }

    CompletableFuture<byte[]> read(String key, int offset, int length) {
      return read(new Range(key, offset, length));
    }

    /** The same, for the reads that may come by the thousand. */
    CompletableFuture<byte[]> readOutcome(String key, int offset, int length) {
      return outcomes.read(key, offset, length);
    }

    private CompletableFuture<byte[]> read(Range range) {
      return persist(() -> readHere(range), () -> rpc.call(coordinator, READ, range));
    }

    /** What is under way fails. */
    void close() {
      closed = true;
    }

    private <T> CompletableFuture<T> persist(
        Supplier<CompletableFuture<T>> direct, Supplier<CompletableFuture<T>> relayed) {
      CompletableFuture<T> result = new CompletableFuture<>();
      attempt(direct, relayed, result);
      return result;
    }

    private <T> void attempt(
        Supplier<CompletableFuture<T>> direct,
        Supplier<CompletableFuture<T>> relayed,
        CompletableFuture<T> result) {
      if (closed) {
        result.completeExceptionally(new EpochEnded());
        return;
      }
      boolean relays = loop.nanos() < relayUntil;
      CompletableFuture<T> tried = relays ? relayed.get() : impatient(direct.get());
      tried.whenCompleteAsync(
          (value, failure) -> {
            if (closed) {
              result.completeExceptionally(new EpochEnded());
            } else if (failure == null) {
              result.complete(value);
            } else if (isFinal(failure)) {
              result.completeExceptionally(failure);
            } else {
              relayUntil = relays ? 0 : loop.nanos() + RELAY_FOR;
              loop.schedule(() -> attempt(direct, relayed, result), relays ? RETRY_AFTER : 0);
            }
          },
          loop);
    }

    private <T> CompletableFuture<T> impatient(CompletableFuture<T> request) {
      loop.schedule(() -> request.cancel(false), PATIENCE);
      return request;
    }
  }
}
