package dev.lanternfish.calls.answers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.calls.FaultyStore;
import dev.lanternfish.calls.wire.CallKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AnswersTest {
  private static final Shelf SHELF = new Shelf(7, "main");
  private static final long NOW = System.currentTimeMillis();
  private static final long DAY = 86_400_000;

  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore();
  private LocalAnswers first;
  private LocalAnswers second;
  private SegmentWriter writer;

  @BeforeEach
  void open(@TempDir Path directory) throws Exception {
    first = LocalAnswers.open(directory.resolve("first"), 4 << 20, 1 << 20);
    second = LocalAnswers.open(directory.resolve("second"), 4 << 20, 1 << 30);
    writer = new SegmentWriter(store, first, 64 << 20);
  }

  @AfterEach
  void close() {
    first.close();
    second.close();
  }

  @Test
  void aNewOwnerLoadsItsShardsAndReadsNothingTwice() {
    List<Entry> entries = upload(entries(5000, NOW, NOW + DAY));
    BitSet shards = new BitSet();
    IntStream.of(0, 3, 700, 1023).forEach(shards::set);

    load(second, shards);
    int openedOnce = store.opened.get();
    load(second, shards);
    load(first, shards);

    assertThat(kept(second, entries))
        .isNotEmpty()
        .isEqualTo(entries.stream().filter(entry -> shards.get(entry.key().shard())).toList());
    assertThat(store.opened).hasValue(openedOnce);
    load(second, Segment.allShards());
    assertThat(kept(second, entries)).isEqualTo(entries);
  }

  @Test
  void aSegmentOfOtherShardsIsNotOpened() {
    upload(
        entries(5000, NOW, NOW + DAY).stream().filter(entry -> entry.key().shard() == 5).toList());
    BitSet shards = new BitSet();
    shards.set(6, 100);

    load(second, shards);

    assertThat(store.opened).hasValue(0);
  }

  @Test
  void aLoadDoesNotReplaceAFresherAnswer() {
    Entry old = upload(entries(1, NOW, NOW + DAY)).getFirst();
    List<Entry> fresh =
        List.of(new Entry(SHELF, old.key(), new Stored(NOW + 1, NOW + DAY, 2, new byte[1])));
    second.put(fresh);

    load(second, Segment.allShards());

    assertThat(kept(second, fresh)).isEqualTo(fresh);
  }

  @Test
  void smallSegmentsAreMergedAndExpiredOnesDeleted() {
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < 250; i++) {
      entries.addAll(upload(entries(2, NOW + i, NOW + DAY)));
    }
    assertThat(store.list(Shelf.ROOT)).hasSizeLessThanOrEqualTo(20);
    load(second, Segment.allShards());
    assertThat(kept(second, entries)).isEqualTo(entries);

    writer.deleteExpired(NOW + DAY - 1);
    assertThat(store.list(Shelf.ROOT)).isNotEmpty();
    writer.deleteExpired(NOW + DAY);
    assertThat(store.list(Shelf.ROOT)).isEmpty();
  }

  @Test
  void answersWaitForAStoreThatIsDown() {
    store.refusesWrites = true;
    List<Entry> entries = upload(entries(10, NOW, NOW + DAY));
    store.refusesWrites = false;
    writer.upload();

    load(second, Segment.allShards());
    assertThat(kept(second, entries)).isEqualTo(entries);
  }

  @Test
  void aDamagedSegmentGivesNothingAndSpoilsNoOther() {
    List<Entry> damaged = upload(entries(1, NOW, NOW + DAY));
    String key = store.list(Shelf.ROOT).getFirst().key();
    byte[] bytes = store.get(key).orElseThrow().clone();
    bytes[bytes.length - 1] ^= 1;
    store.put(key, bytes);
    List<Entry> good = upload(entries(10, NOW + 1, NOW + DAY));

    load(second, Segment.allShards());

    assertThat(second.get(List.of(LocalAnswers.key(SHELF, damaged.getFirst().key()))))
        .containsOnlyNulls();
    assertThat(kept(second, good)).isEqualTo(good);
  }

  @Test
  void theOldestGoWhenTheDiskIsOverItsCapAndTheExpiredAtAnyTime() {
    List<List<Entry>> batches =
        IntStream.range(0, 30).mapToObj(i -> entries(1000, NOW + i, NOW + DAY + i)).toList();
    batches.forEach(first::put);
    assertThat(first.isOverCap()).isTrue();

    for (int round = 0; round < 10 && first.isOverCap(); round++) {
      first.trim(NOW);
    }

    assertThat(first.isOverCap()).isFalse();
    assertThat(kept(first, batches.getFirst())).isEmpty();
    first.trim(NOW + DAY + 28);
    assertThat(kept(first, batches.get(28))).isEmpty();
    assertThat(kept(first, batches.get(29))).hasSize(1000);
  }

  private void load(LocalAnswers local, BitSet shards) {
    new SegmentLoader(store, local, SHELF).load(shards).join();
  }

  private List<Entry> upload(List<Entry> entries) {
    writer.add(entries);
    writer.upload();
    return entries;
  }

  private List<Entry> entries(int count, long storedAt, long expiresAt) {
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      byte[] value = new byte[100];
      random.nextBytes(value);
      CallKey key = new CallKey(random.nextLong(), random.nextLong(), 0, 0);
      entries.add(new Entry(SHELF, key, new Stored(storedAt, expiresAt, 1, value)));
    }
    return entries;
  }

  private static List<Entry> kept(LocalAnswers local, List<Entry> entries) {
    return entries.stream()
        .filter(
            entry ->
                local.get(List.of(LocalAnswers.key(SHELF, entry.key()))).getFirst()
                        instanceof Stored found
                    && Arrays.equals(found.encode(), entry.stored().encode()))
        .toList();
  }
}
