package dev.lanternfish.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RacingCheckTest {
  @Test
  void aStoreThatIgnoresTheConditionIsRefused() {
    assertRefused(
        new InMemoryStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) {
            replace(key, content);
            return true;
          }
        });
  }

  @Test
  void aStoreThatLooksBeforeItWritesIsRefused() {
    Map<String, Phaser> races = new ConcurrentHashMap<>();
    assertRefused(
        new InMemoryStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) {
            boolean absent = stat(key).isEmpty();
            races.computeIfAbsent(key, _ -> new Phaser(RacingCheck.RACERS)).arriveAndAwaitAdvance();
            if (absent) {
              replace(key, content);
            }
            return absent;
          }
        });
  }

  @Test
  void aStoreThatIsStillComingUpIsTriedAgain() {
    AtomicInteger puts = new AtomicInteger();
    RacingCheck.verify(
        new InMemoryStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) {
            if (puts.incrementAndGet() <= 64) {
              throw StoreException.unclear("S3 answered 503 SlowDownWrite", null);
            }
            return super.putIfAbsent(key, content);
          }
        });
    assertThat(puts).hasValue(96);
  }

  private static void assertRefused(ObjectStore store) {
    assertThatThrownBy(() -> RacingCheck.verify(store))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("would lose commits");
  }

  @Test
  void aStoreThatIgnoresIfMatchIsRefused() {
    ObjectStore store =
        new InMemoryStore() {
          @Override
          public boolean swap(String key, Cell expected, String value) {
            return super.swap(key, cell(key).orElse(null), value);
          }
        };

    assertThatThrownBy(() -> RacingCheck.verify(store)).hasMessageContaining("If-Match");
  }
}
