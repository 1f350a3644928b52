package dev.lanternfish.net;

import com.google.common.base.Throwables;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** A few network threads, on epoll where the platform has it and on NIO elsewhere. */
public final class Transport implements AutoCloseable {
  public static final boolean EPOLL = Epoll.isAvailable();

  /** Ends a network thread that stopped by itself, since its links and timers went with it. */
  public static final class ThreadLost extends Error {

    private ThreadLost() {
      super("a network thread has stopped", null, false, false);
    }
  }

  private final EventLoopGroup group;
  private volatile boolean closed;

  /** Starts daemon threads whose names begin with {@code name}. */
  public Transport(String name, int threads) {
    ThreadFactory named = new DefaultThreadFactory(name, true);
    // Made beforehand, since the usual cause is a full heap.
    var lost = new ThreadLost();
    ThreadFactory watched =
        loop ->
            named.newThread(
                () -> {
                  loop.run();
                  if (!closed) {
                    throw lost;
                  }
                });
    group =
        new MultiThreadIoEventLoopGroup(
            threads, watched, EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  public EventLoopGroup group() {
    return group;
  }

  public Bootstrap client() {
    return new Bootstrap()
        .group(group)
        .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.TCP_NODELAY, true);
  }

  public ServerBootstrap server() {
    return new ServerBootstrap()
        .group(group)
        .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true);
  }

  /** Has the kernel drop the connection once sent bytes go unacknowledged so long. Needs epoll. */
  public static void limitUnacknowledged(Channel channel, Duration limit) {
    if (EPOLL) {
      channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, (int) limit.toMillis());
    }
  }

  /**
   * Blocks until the server listens.
   *
   * @param purpose completes "cannot listen for ..." in the error, such as "SQL clients"
   */
  public static Channel listen(ServerBootstrap server, String host, int port, String purpose) {
    ChannelFuture bound = server.bind(new InetSocketAddress(host, port)).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new SqlException(
          SqlState.SYSTEM_ERROR,
          "cannot listen for %s on %s:%d: %s".formatted(purpose, host, port, reason(bound.cause())),
          bound.cause());
    }
    return bound.channel();
  }

  /** The root cause, in words. */
  public static String reason(Throwable failure) {
    Throwable root = Throwables.getRootCause(failure);
    return root.getMessage() == null ? root.getClass().getSimpleName() : root.getMessage();
  }

  @Override
  public void close() {
    closed = true;
    group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
  }
}
