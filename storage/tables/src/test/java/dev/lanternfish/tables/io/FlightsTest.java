package dev.lanternfish.tables.io;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.core.statement.StatementContext;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FlightsTest {
  private static final StatementContext STATEMENT =
      new StatementContext(
          "s", "", "u", false, Instant.EPOCH, ZoneOffset.UTC, ModelSettings.DEFAULT);

  private final Flights<String, String> flights = new Flights<>(Duration.ofMinutes(5));
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

  /** Starts a second reader of the key, and returns once it waits for the first. */
  private CompletableFuture<String> follow() {
    var waiting = new CompletableFuture<Boolean>();
    var requester =
        new Requester(
            STATEMENT,
            stopped,
            wait -> {
              waiting.complete(true);
              wait.run();
            });
    CompletableFuture<String> result =
        supplyAsync(
            () -> requester.call(() -> flights.share("key", () -> "own")),
            Thread::startVirtualThread);
    waiting.join();
    return result;
  }

  @Test
  void aReaderTakesTheResultOfAFetchUnderWay() {
    try (var first = flights.reader().lead("key")) {
      CompletableFuture<String> second = follow();
      first.complete("shared");

      assertThat(second.join()).isEqualTo("shared");
    }
    assertThat(flights.share("key", () -> "later")).isEqualTo("later");
  }

  @Test
  void aFailedFetchFailsNobodyElse() {
    var first = flights.reader().lead("key");
    CompletableFuture<String> second = follow();
    first.close();

    assertThat(second.join()).isEqualTo("own");
  }

  @Test
  void aStoppedStatementDoesNotGoOnWaiting() {
    try (var _ = flights.reader().lead("key")) {
      CompletableFuture<String> second = follow();
      stopped.complete(true);

      assertThatThrownBy(second::join).hasCauseInstanceOf(SqlException.class);
    }
  }

  @Test
  void aStuckFetchIsRepeated() {
    var impatient = new Flights<String, String>(Duration.ofMillis(10));
    try (var _ = impatient.reader().lead("key")) {
      assertThat(impatient.share("key", () -> "own")).isEqualTo("own");
    }
  }
}
