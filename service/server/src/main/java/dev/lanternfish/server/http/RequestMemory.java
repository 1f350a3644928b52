package dev.lanternfish.server.http;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds what connections hold before their requests are answered. That needs no login, and is the
 * native memory that the node's links use too. Past the bound the largest holder is closed, so
 * small requests such as health checks always get through. It belongs to the server's one thread.
 */
final class RequestMemory {
  private static final long MAX_BYTES = 16 << 20;
  private static final long CONNECTION_BYTES = 8 << 10;

  /** Oldest first. */
  private final Map<Channel, Long> held = new LinkedHashMap<>();

  private long total;

  /** The first handler of a new connection. */
  ChannelHandler meter(Channel channel) {
    held.put(channel, 0L);
    channel.closeFuture().addListener(_ -> forget(channel));
    charge(channel, CONNECTION_BYTES);
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        // A decoder that keeps a part of a buffer keeps all of it.
        charge(channel, ((ByteBuf) message).capacity());
        context.fireChannelRead(message);
      }
    };
  }

  void answered(Channel channel) {
    if (forget(channel)) {
      held.put(channel, 0L);
      charge(channel, CONNECTION_BYTES);
    }
  }

  private void charge(Channel channel, long bytes) {
    if (held.computeIfPresent(channel, (_, before) -> before + bytes) != null) {
      total += bytes;
    }
    while (total > MAX_BYTES) {
      Channel largest = Collections.max(held.entrySet(), Map.Entry.comparingByValue()).getKey();
      forget(largest);
      largest.close();
    }
  }

  @CanIgnoreReturnValue
  private boolean forget(Channel channel) {
    Long bytes = held.remove(channel);
    total -= bytes == null ? 0 : bytes;
    return bytes != null;
  }
}
