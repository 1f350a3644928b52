package dev.lanternfish.fakemodel;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Holds back all that a connection sends by a whole round trip, so arrival times stay exact. */
final class Distance extends ChannelOutboundHandlerAdapter {
  private final long nanos;
  private List<Runnable> unflushed = new ArrayList<>();

  Distance(Duration roundTrip) {
    nanos = roundTrip.toNanos();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    unflushed.add(() -> context.write(message, promise));
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    List<Runnable> writes = unflushed;
    unflushed = new ArrayList<>();
    later(
        context,
        () -> {
          writes.forEach(Runnable::run);
          context.flush();
        });
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    flush(context);
    later(context, () -> context.close(promise));
  }

  private void later(ChannelHandlerContext context, Runnable step) {
    context.executor().schedule(step, nanos, TimeUnit.NANOSECONDS);
  }
}
