package dev.lanternfish.calls.outcomes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.calls.outcomes.RangeReads.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RangeReadsTest {
  private static final int FILE_BYTES = 4 << 20;

  private record Request(Range range, CompletableFuture<byte[]> reply) {}

  private final byte[] content = new byte[FILE_BYTES + 100];
  private final List<Request> open = new ArrayList<>();
  private int requests;
  private final RangeReads reads =
      new RangeReads(
          range -> {
            requests++;
            open.add(new Request(range, new CompletableFuture<>()));
            return open.getLast().reply();
          });

  RangeReadsTest() {
    new Random(1).nextBytes(content);
  }

  /** A file's name is a number, by which its content is shifted. */
  private byte[] bytesOf(Range range) {
    int from = Integer.parseInt(range.key()) + range.offset();
    return Arrays.copyOfRange(content, from, from + range.length());
  }

  private void answer(int which) {
    assertThat(open).hasSizeLessThanOrEqualTo(RangeReads.REQUESTS_AT_ONCE);
    Request request = open.remove(which);
    request.reply().complete(bytesOf(request.range()));
  }

  @Test
  void aReplayOfManyVectorsTakesAFewRequestsForEachFile() {
    List<CompletableFuture<?>> all = new ArrayList<>();
    for (int offset = 0; offset + 6144 <= FILE_BYTES; offset += 6144) {
      for (int file = 0; file < 30; file++) {
        all.add(reads.read("" + file, offset, 6144).thenAccept(_ -> {}));
      }
    }

    while (!open.isEmpty()) {
      assertThat(open).allMatch(each -> each.range().length() <= RangeReads.PIECE_BYTES);
      answer(0);
    }

    assertThat(all).hasSizeGreaterThan(20_000).allMatch(CompletableFuture::isDone);
    assertThat(requests).isLessThanOrEqualTo(RangeReads.REQUESTS_AT_ONCE + 30 * 5);
  }

  @Test
  void eachReadGetsItsOwnBytesInAnyOrderOfReadsAndReplies() {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      List<CompletableFuture<Boolean>> right = new ArrayList<>();
      for (int step = 0; step < 500; step++) {
        int length = random.nextInt(random.nextInt(50) == 0 ? 2 << 20 : 1 << random.nextInt(14));
        int offset = random.nextInt(FILE_BYTES - length) / 4096 * 4096;
        var range = new Range("" + random.nextInt(3), offset, length);
        right.add(
            reads
                .read(range.key(), offset, length)
                .thenApply(bytes -> Arrays.equals(bytes, bytesOf(range))));
        if (random.nextInt(20) == 0) {
          answer(random.nextInt(open.size()));
        }
      }
      while (!open.isEmpty()) {
        answer(random.nextInt(open.size()));
      }
      assertThat(right).as("seed %d", seed).allMatch(each -> each.getNow(false));
    }
  }

  /** So they do once their home is closed. */
  @Test
  void allFailIfEveryFurtherRequestFailsAtOnce() {
    var failure = new CompletableFuture<byte[]>();
    var failing = new RangeReads(_ -> failure);
    List<CompletableFuture<byte[]>> all = new ArrayList<>();
    for (int file = 0; file < 50_000; file++) {
      all.add(failing.read("" + file, 0, 1));
    }

    failure.completeExceptionally(new EpochEnded());

    assertThat(all).allMatch(CompletableFuture::isCompletedExceptionally);
  }
}
