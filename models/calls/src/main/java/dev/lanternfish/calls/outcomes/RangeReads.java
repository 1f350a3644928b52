package dev.lanternfish.calls.outcomes;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads single outcomes of one home's files with few requests at a time. The reads that wait for
 * their turn share a request with their neighbours, so a replay of a whole file takes only a few.
 * It lives on the loop.
 */
final class RangeReads {
  static final int REQUESTS_AT_ONCE = 8;
  static final int PIECE_BYTES = 1 << 20;

  /** Reading through a gap this small is quicker than another request. */
  private static final int BRIDGED_BYTES = 128 << 10;

  record Range(String key, int offset, int length) {}

  private record Wanted(int offset, int end, CompletableFuture<byte[]> bytes) {}

  private record Piece(Range range, List<Wanted> reads) {}

  private final Function<Range, CompletableFuture<byte[]>> request;
  private final SequencedMap<String, List<Wanted>> byFile = new LinkedHashMap<>();
  private final Deque<Piece> pieces = new ArrayDeque<>();
  private int open;
  private boolean starting;

  /**
   * @param request completes on the loop
   */
  RangeReads(Function<Range, CompletableFuture<byte[]>> request) {
    this.request = request;
  }

  CompletableFuture<byte[]> read(String key, int offset, int length) {
    var wanted = new Wanted(offset, offset + length, new CompletableFuture<>());
    byFile.computeIfAbsent(key, _ -> new ArrayList<>()).add(wanted);
    startRequests();
    return wanted.bytes;
  }

  /** A request may end at once, and must not start the next one from within this. */
  private void startRequests() {
    if (starting) {
      return;
    }
    starting = true;
    try {
      while (open < REQUESTS_AT_ONCE && !(pieces.isEmpty() && byFile.isEmpty())) {
        if (pieces.isEmpty()) {
          cutIntoPieces(byFile.pollFirstEntry());
        }
        start(pieces.remove());
      }
    } finally {
      starting = false;
    }
  }

  private void cutIntoPieces(Map.Entry<String, List<Wanted>> file) {
    List<Wanted> all = file.getValue();
    all.sort(Comparator.comparingInt(Wanted::offset));
    for (int next = 0; next < all.size(); ) {
      int first = next;
      int from = all.get(first).offset;
      int to = all.get(next++).end;
      while (next < all.size()
          && all.get(next).offset - to <= BRIDGED_BYTES
          && all.get(next).end <= Math.max(to, from + PIECE_BYTES)) {
        to = Math.max(to, all.get(next++).end);
      }
      pieces.add(new Piece(new Range(file.getKey(), from, to - from), all.subList(first, next)));
    }
  }

  private void start(Piece piece) {
    open++;
    int from = piece.range.offset();
    request
        .apply(piece.range)
        .whenComplete(
            (bytes, failure) -> {
              for (Wanted each : piece.reads) {
                if (failure == null) {
                  each.bytes.complete(
                      Arrays.copyOfRange(bytes, each.offset - from, each.end - from));
                } else {
                  each.bytes.completeExceptionally(failure);
                }
              }
              open--;
              startRequests();
            });
  }
}
