package dev.lanternfish.server.warmup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.calls.CallService;
import dev.lanternfish.calls.StatementCalls;
import dev.lanternfish.core.attachment.LocationFiles;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import io.airlift.slice.Slices;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Makes calls through a whole {@link CallService} of its own, to a {@link StubGateway}, so that the
 * JVM has compiled that code before real calls come. It shares nothing with the node: its store is
 * in memory, and its sockets are on the loopback address.
 */
final class WarmUp {
  /** The JVM's last tier compiles a method after some thousands of uses. */
  private static final int MOST_CALLS = 20_000;

  private static final int CALLS_PER_STATEMENT = 250;

  /** Every so many calls, one repeats an earlier statement's text, and finds its answer stored. */
  private static final int CALLS_PER_REPEAT = 8;

  private static final String TEXT = "The words of a ticket, which has a number. ".repeat(8);
  private static final long MEMORY_BYTES = 8 << 20;
  private static final long DISK_BYTES = 64 << 20;

  private final CallService calls;
  private final CallSite site;
  private final long endNanos;

  private WarmUp(CallService calls, StubGateway stub, long endNanos) {
    this.calls = calls;
    this.endNanos = endNanos;
    var gateway =
        new Gateway(
            "",
            stub.url(),
            new Quota(0, 0, 0, 0),
            null,
            Duration.ofSeconds(10),
            Gateway.Http.HTTP_2);
    site =
        new CallSite(
            0,
            ModelFunction.SUMMARIZE,
            new Model(
                "stub", gateway, Model.Kind.CHAT, "stub", 1, 1, 0, 0, 1, Duration.ofDays(1), 0));
  }

  /**
   * Blocks for about so long at most, and returns how many calls were answered.
   *
   * @param scratch a folder for it alone, which it deletes
   * @param wanted is asked now and then, and may end it early
   */
  static int run(Path scratch, LocationFiles files, Duration longest, BooleanSupplier wanted)
      throws IOException {
    long endNanos = System.nanoTime() + longest.toNanos();
    delete(scratch);
    var config =
        new CallService.Config(
            scratch.resolve("answers"), MEMORY_BYTES, MEMORY_BYTES, DISK_BYTES, Map.of());
    var address =
        new RpcServer.Config(
            "warm-up", StubGateway.LOOPBACK, null, 0, UUID.randomUUID().toString());
    try (ObjectStore store = new InMemoryStore();
        var transport = new Transport("warm-up", 1);
        var stub = new StubGateway(transport);
        RpcServer rpc = RpcServer.start(transport, address);
        var calls = new CallService(rpc, new SoloCluster(rpc.self()), store, files, config)) {
      return new WarmUp(calls, stub, endNanos).makeCalls(wanted);
    } finally {
      delete(scratch);
    }
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private int makeCalls(BooleanSupplier wanted) {
    int answered = 0;
    for (int first = 0;
        first < MOST_CALLS && endNanos - System.nanoTime() > 0 && wanted.getAsBoolean(); ) {
      answered += runStatement(first);
      first += CALLS_PER_STATEMENT;
    }
    return answered;
  }

  /** Jobs and small queries take turns. */
  private int runStatement(int first) {
    boolean job = first / CALLS_PER_STATEMENT % 2 == 0;
    var statement =
        new StatementContext(
            "warm-up-" + first,
            "warm-up",
            "",
            job,
            Instant.now(),
            ZoneOffset.UTC,
            ModelSettings.DEFAULT);
    try (StatementCalls books = calls.open(statement, Long.MAX_VALUE, !job);
        ModelCaller caller = calls.caller(statement, books.outcomes().epoch().id())) {
      List<CompletableFuture<Answer>> answers =
          IntStream.range(first, first + CALLS_PER_STATEMENT)
              .map(row -> row % CALLS_PER_REPEAT == 0 ? row / 2 : row)
              .mapToObj(row -> caller.ask(site, List.of(Slices.utf8Slice(TEXT + row)), row))
              .toList();
      CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
          .completeOnTimeout(null, endNanos - System.nanoTime(), NANOSECONDS)
          .join();
      var expected = new Answer.Value(StubGateway.ANSWER);
      return (int) answers.stream().filter(each -> expected.equals(each.getNow(null))).count();
    }
  }
}
