package dev.lanternfish.gateway.http;

import com.google.common.primitives.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reply's bytes so far, in the small pieces that they came in. */
final class ReplyBody {
  /** What a reply that does not state its length is taken to need. */
  private static final int USUAL_LARGE_BYTES = 2 << 20;

  private final ReplyBudget room;
  private final long expectedBytes;
  private final Runnable proceed;
  private final List<byte[]> pieces = new ArrayList<>(1);
  private int size;
  private boolean waiting;
  private long held;

  /** {@code proceed} runs when a reply that had to wait may be read on. */
  ReplyBody(ReplyBudget room, @Nullable Integer length, int maxBytes, Runnable proceed) {
    this.room = room;
    this.proceed = proceed;
    expectedBytes = Math.clamp(length == null ? USUAL_LARGE_BYTES : length, 1, maxBytes);
  }

  int size() {
    return size;
  }

  /** Whether the sender should be held back until {@code proceed} runs. */
  boolean isWaiting() {
    return waiting;
  }

  void add(ByteBuf piece) {
    size += piece.readableBytes();
    pieces.add(ByteBufUtil.getBytes(piece));
    if (size > ReplyBudget.FREE_BYTES && !waiting && held == 0) {
      waiting = true;
      room.request(this, expectedBytes, proceed);
    }
  }

  void admitted(long bytes) {
    waiting = false;
    held = bytes;
  }

  byte[] finish(ByteBuf last) {
    pieces.add(ByteBufUtil.getBytes(last));
    byte[] whole = Bytes.concat(pieces.toArray(byte[][]::new));
    discard();
    return whole;
  }

  void discard() {
    pieces.clear();
    if (waiting || held > 0) {
      long returned = held;
      waiting = false;
      held = 0;
      room.leave(this, returned);
    }
  }
}
