package dev.lanternfish.tables.iceberg;

import static dev.lanternfish.tables.iceberg.ListingTurns.MANY_FILES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ListingTurnsTest {
  private final ListingTurns turns = new ListingTurns(4);

  @Test
  void whileHalfOfTheCoresListOnlyASmallListingBeginsAndALargeOneCanBeCancelled() {
    var begun = new Semaphore(0);
    var end = new CompletableFuture<String>();
    List<CompletableFuture<String>> large =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () ->
                            turns.list(
                                MANY_FILES,
                                () -> {
                                  begun.release();
                                  return end.join();
                                }),
                        Thread::startVirtualThread))
            .limit(5)
            .toList();
    begun.acquireUninterruptibly(2);

    assertThat(turns.list(MANY_FILES - 1, () -> "small")).isEqualTo("small");
    var reason = new SqlException(SqlState.QUERY_CANCELED, "cancelled");
    try (var _ = CancellationCheck.begin(CompletableFuture.completedFuture(reason))) {
      assertThatThrownBy(() -> turns.list(MANY_FILES, () -> "large")).isSameAs(reason);
    }
    assertThat(begun.availablePermits()).isZero();

    end.complete("listed");
    assertThat(large).allMatch(listing -> listing.join().equals("listed"));
  }

  @Test
  void aListingThatFailsGivesUpItsTurn() {
    for (int i = 0; i < 3; i++) {
      assertThatThrownBy(() -> turns.list(MANY_FILES, () -> List.of().getFirst()))
          .isInstanceOf(RuntimeException.class);
    }
    assertThat(turns.list(MANY_FILES, () -> "listed")).isEqualTo("listed");
  }
}
