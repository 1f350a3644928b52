package dev.lanternfish.scheduler.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.exchange.Inlet;
import dev.lanternfish.exec.memory.MemoryPool;
import dev.lanternfish.scheduler.protocol.PieceSpec;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.connector.SourcePage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagedFileTest {
  private static final List<SqlType> TYPES = List.of(SqlType.BIGINT);

  private boolean denied;

  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public Reader open(String key) {
          if (denied) {
            denied = false;
            throw StoreException.missing(key);
          }
          return super.open(key);
        }

        @Override
        public <T> T require(String key, Supplier<Optional<T>> read) {
          return super.require(key, () -> read.get().or(read));
        }
      };

  private Split whole;

  /** Pages of ten numbers from 0 to 59, which go to three buckets in turn. */
  @BeforeEach
  void write(@TempDir Path directory) {
    try (StagedWriter writer =
        new StagedWriter(
            store, "job/", directory, new MemoryPool(0).newDiskBuffer(directory), 3, 1)) {
      for (int page = 0; page < 6; page++) {
        writer.buckets().get(page % 3).add(Values.page(TYPES, numbers(10 * page, 10 * page + 10)));
      }
      writer.buckets().forEach(Inlet::finishWriter);
      writer.stored().join();
      whole = writer.files().getFirst();
    }
  }

  private static List<List<Object>> numbers(long from, long to) {
    return LongStream.range(from, to).mapToObj(List::<Object>of).toList();
  }

  private List<List<Object>> read(Split split, PieceSpec.Input input) {
    List<List<Object>> rows = new ArrayList<>();
    try (StagedReader reader = new StagedReader(store, split, input)) {
      for (SourcePage page = reader.next(); page != null; page = reader.next()) {
        rows.addAll(Values.rows(TYPES, page.getPage()));
      }
    }
    return rows;
  }

  @Test
  void aBucketHasItsOwnRowsInOrder() {
    assertThat(read(whole, new PieceSpec.Input(null, 1, 1)))
        .isEqualTo(Stream.concat(numbers(10, 20).stream(), numbers(40, 50).stream()).toList());
  }

  @Test
  void aFileThatTheStoreDeniesForAMomentIsRead() {
    denied = true;

    assertThat(read(whole, PieceSpec.Input.allBucketsOf(null))).hasSize(60);
  }

  @Test
  void rangesMeetInsidePages() {
    List<List<Object>> rows = new ArrayList<>();
    for (int start = 0; start < 60; start += 7) {
      rows.addAll(
          read(
              new Split(whole.file(), start, 7, 7, List.of()), PieceSpec.Input.allBucketsOf(null)));
    }
    assertThat(rows).containsExactlyInAnyOrderElementsOf(numbers(0, 60));
  }

  @Test
  void damageToAnyByteNamesTheFile() {
    String key = whole.file().uri();
    byte[] intact = store.get(key).orElseThrow().clone();
    for (int position = 0; position < intact.length; position++) {
      byte[] damaged = intact.clone();
      damaged[position] ^= 4;
      store.replace(key, damaged);
      assertThatThrownBy(() -> read(whole, PieceSpec.Input.allBucketsOf(null)))
          .hasMessageContainingAll(key, "damaged");
    }
  }
}
