package dev.lanternfish.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ExternalColumnsTest {
  @Test
  void aSourceThatHangsIsReadOnceAndUsedAgainWhenItAnswers() {
    var source = new CompletableFuture<List<Column>>();
    var reads = new AtomicInteger();
    var columns =
        new ExternalColumns(
            _ -> {
              reads.incrementAndGet();
              return source.join();
            },
            Duration.ofMillis(50));
    assertThat(columns.find("lake")).isEmpty();
    assertThat(columns.find("lake")).isEmpty();
    await().untilAsserted(() -> assertThat(reads).hasValue(1));

    List<Column> answer = List.of(new Column("id", SqlType.BIGINT));
    source.complete(answer);
    await().untilAsserted(() -> assertThat(columns.find("lake")).contains(answer));
  }
}
