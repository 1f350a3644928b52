package dev.lanternfish.calls.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.Peer;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OutboxTest {
  /** A link whose messages have no room to grow past 8 kB. */
  private static final class TightLink extends AbstractByteBufAllocator implements Link {
    final List<ByteBuf> sent = new ArrayList<>();
    final CompletableFuture<SqlException> closed = new CompletableFuture<>();

    @Override
    protected ByteBuf newHeapBuffer(int initial, int most) {
      return Unpooled.buffer(initial, 8192);
    }

    @Override
    protected ByteBuf newDirectBuffer(int initial, int most) {
      return newHeapBuffer(initial, most);
    }

    @Override
    public boolean isDirectBufferPooled() {
      return false;
    }

    @Override
    public Peer peer() {
      return null;
    }

    @Override
    public ByteBufAllocator allocator() {
      return this;
    }

    @Override
    public void send(ByteBuf message) {
      if (!closed.isDone()) {
        sent.add(message);
      }
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public CompletableFuture<Void> whenWritable() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<SqlException> closed() {
      return closed;
    }

    @Override
    public void close() {
      closed.complete(null);
    }
  }

  @Test
  void nothingFollowsAFrameThatCouldNotBeWritten() {
    var link = new TightLink();
    var outbox = new Outbox(link);
    CallKey key = new CallKey(1, 2, 3, 4);
    outbox.add(new Frame.Asks(1, 1, new CallKey[] {key}, new byte[1][10_000]));
    outbox.add(new Frame.Asks(1, 2, new CallKey[] {key}, new byte[1][12]));
    outbox.flush();
    assertThat(link.sent).isEmpty();
    assertThat(link.closed).isDone();
  }
}
