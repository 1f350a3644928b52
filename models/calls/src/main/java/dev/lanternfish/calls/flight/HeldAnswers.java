package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.gateway.provider.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** A page of answers that wait for one asker. Their statements are charged for them meanwhile. */
final class HeldAnswers {
  private static final int FULL_BYTES = 32 << 10;
  private static final int FIRST_CAPACITY = 8;
  private static final long OVERHEAD_BYTES = 128;

  private int[] lanes = new int[FIRST_CAPACITY];
  private int[] ids = new int[FIRST_CAPACITY];
  private Frame.Source[] sources = new Frame.Source[FIRST_CAPACITY];
  private Result[] results = new Result[FIRST_CAPACITY];
  private CallBudget.Share[] shares = new CallBudget.Share[FIRST_CAPACITY];
  private final List<Frame.ToAsker> followers = new ArrayList<>();
  private int count;
  private long bytes;

  static long bytesOf(Result result) {
    return OVERHEAD_BYTES + (result instanceof Result.Value value ? value.bytes().length : 0);
  }

  boolean isFull() {
    return bytes >= FULL_BYTES;
  }

  void add(int lane, int id, Frame.Source source, Result result, CallBudget.Share share) {
    if (count == ids.length) {
      grow(4 * count);
    }
    lanes[count] = lane;
    ids[count] = id;
    sources[count] = source;
    results[count] = result;
    shares[count++] = share;
    bytes += bytesOf(result);
    share.holdAnswer(bytesOf(result));
  }

  /** The frame must not overtake these answers. */
  void follow(Frame.ToAsker frame) {
    followers.add(frame);
  }

  /** Ends the page. The answers of lanes that have closed are dropped. */
  void send(IntPredicate isOpen, Consumer<Frame.ToAsker> link) {
    int kept = 0;
    for (int from = 0, to; from < count; from = to) {
      long charged = 0;
      for (to = from; to < count && lanes[to] == lanes[from] && shares[to] == shares[from]; to++) {
        charged += bytesOf(results[to]);
      }
      shares[from].holdAnswer(-charged);
      if (isOpen.test(lanes[from])) {
        move(from, kept, to - from);
        kept += to - from;
      }
    }
    if (kept > 0) {
      link.accept(new Frame.Answers(kept, lanes, ids, sources, results));
    }
    followers.forEach(link);
  }

  private void move(int from, int to, int length) {
    if (from != to) {
      System.arraycopy(lanes, from, lanes, to, length);
      System.arraycopy(ids, from, ids, to, length);
      System.arraycopy(sources, from, sources, to, length);
      System.arraycopy(results, from, results, to, length);
    }
  }

  private void grow(int capacity) {
    lanes = Arrays.copyOf(lanes, capacity);
    ids = Arrays.copyOf(ids, capacity);
    sources = Arrays.copyOf(sources, capacity);
    results = Arrays.copyOf(results, capacity);
    shares = Arrays.copyOf(shares, capacity);
  }
}
