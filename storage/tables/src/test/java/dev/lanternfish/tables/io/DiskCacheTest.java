package dev.lanternfish.tables.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCacheTest {
  private static final int RANGE = 256 << 10;
  private static final int LIMIT = 10 * RANGE;

  @TempDir Path directory;
  private final AtomicLong diskSize = new AtomicLong(1L << 40);
  private final AtomicLong nanos = new AtomicLong();
  private DiskCache cache;

  @BeforeEach
  void open() {
    cache = new DiskCache(directory, LIMIT, () -> diskSize.get() - usedBytes(), nanos::get);
  }

  private List<File> files() {
    File[] files = directory.toFile().listFiles();
    return files == null ? List.of() : List.of(files);
  }

  private long usedBytes() {
    return files().stream().mapToLong(File::length).sum();
  }

  private static Slice content(int number) {
    byte[] bytes = new byte[RANGE];
    new Random(number).nextBytes(bytes);
    return Slices.wrappedBuffer(bytes);
  }

  /** Reads as a scan does, and says whether it was a hit. */
  private boolean read(int number) {
    Slice found = cache.get("file" + number, Excerpt.whole(new ByteRange(0, RANGE)));
    if (found == null) {
      cache.put("file" + number, 0, content(number));
      return false;
    }
    assertThat(found.equals(content(number))).isTrue();
    return true;
  }

  @Test
  void racingReadersGetTheirOwnBytesAndLeaveNoMoreThanTheLimit() {
    IntStream.range(0, 600)
        .parallel()
        .forEach(
            i -> {
              read(i * i % 17);
              if (i % 50 == 0) {
                cache.erase(Set.of("file1", "file4"));
              }
            });

    read(100);
    assertThat(usedBytes()).isBetween(1L, (long) LIMIT);
    cache.close();
    assertThat(files()).isEmpty();
  }

  @Test
  void aLongScanNeitherWritesNorEvictsOnceTheCacheIsFull() {
    IntStream.range(0, 10).forEach(this::read);
    List<File> before = files();

    IntStream.range(10, 200).forEach(this::read);

    assertThat(files()).containsExactlyInAnyOrderElementsOf(before);
    assertThat(IntStream.range(0, 10)).allMatch(this::read);
  }

  @Test
  void scansOfThreeTimesItsSizeKeepAThirdAndWriteNothing() {
    IntStream.range(0, 30).forEach(this::read);
    List<File> before = files();

    for (int pass = 0; pass < 5; pass++) {
      assertThat(IntStream.range(0, 30).filter(this::read).count()).isEqualTo(10);
    }

    assertThat(files()).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  void anyExcerptOfACopyIsCutFromIt() {
    read(1);
    Random random = new Random(1);
    ByteRange part = new ByteRange(0, RANGE);
    for (int i = 0; i < 200; i++) {
      int from = random.nextInt(RANGE);
      ByteRange range = new ByteRange(from, 1 + random.nextInt(RANGE - from));

      assertThat(
              range.cutFrom(part, content(1)).equals(cache.get("file1", new Excerpt(range, part))))
          .isTrue();
    }
  }

  @Test
  void whatAnotherNodeKeepsIsTakenOnlyTheSecondTime() {
    cache.putIfRepeated("file1", 0, content(1));
    assertThat(files()).isEmpty();

    cache.putIfRepeated("file1", 0, content(1));
    assertThat(read(1)).isTrue();
  }

  @Test
  void aFullCacheComesToHoldWhatIsReadOften() {
    IntStream.range(0, 10).forEach(this::read);

    IntStream.range(0, 10).forEach(_ -> read(50));

    assertThat(read(50)).isTrue();
    assertThat(usedBytes()).isLessThanOrEqualTo(LIMIT);
  }

  @Test
  void itShrinksToAQuarterOfTheSpaceThatOthersLeave() {
    IntStream.range(0, 10).forEach(this::read);
    diskSize.set(12L * RANGE);

    IntStream.range(10, 20).forEach(this::read);

    assertThat(usedBytes()).isLessThanOrEqualTo(3L * RANGE);
  }

  @Test
  void aCopyIsGoneAfterADayHoweverOftenItIsRead() {
    read(1);
    nanos.addAndGet(Duration.ofHours(23).toNanos());
    assertThat(read(1)).isTrue();
    nanos.addAndGet(Duration.ofHours(2).toNanos());

    assertThat(cache.get("file1", Excerpt.whole(new ByteRange(0, RANGE)))).isNull();
    assertThat(files()).isEmpty();
  }

  @Test
  void whatAKilledNodeLeavesOnItsDiskShowsNoRow() throws IOException {
    Slice rows = Slices.utf8Slice("an erased row, ".repeat(100));
    cache.put("file", 0, rows);

    assertThat(Files.readString(files().getFirst().toPath(), StandardCharsets.ISO_8859_1))
        .doesNotContain("erased row");
    assertThat(cache.get("file", Excerpt.whole(new ByteRange(0, rows.length())))).isEqualTo(rows);
  }

  @Test
  void onlyTheOwnerCanReadItsFiles() throws IOException {
    read(1);

    assertThat(Files.getPosixFilePermissions(files().getFirst().toPath()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void withoutItsDirectoryEveryReadIsAMiss() throws IOException {
    Files.delete(directory);

    assertThat(List.of(read(1), read(1))).containsOnly(false);
  }
}
