package dev.lanternfish.fakemodel;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A listening fake model service. */
public final class FakeModel implements AutoCloseable {
  private static final int MAX_THREADS = 8;

  private final EventLoopGroup threads;
  private final URI url;

  private FakeModel(EventLoopGroup threads, URI url) {
    this.threads = threads;
    this.url = url;
  }

  /** Starts on a free loopback port, with the given options of {@link Behavior}. */
  public static FakeModel start(Map<String, ?> options) {
    return start("127.0.0.1", 0, new Behavior().with(options));
  }

  public static FakeModel start(String host, int port, Behavior behavior) {
    ModelService service = new ModelService(behavior);
    EventLoopGroup threads =
        new MultiThreadIoEventLoopGroup(
            Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()),
            EpollIoHandler.newFactory());
    ChannelFuture bound =
        new ServerBootstrap()
            .group(threads)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, 65_535)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new ProtocolChooser(service));
                  }
                })
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      threads.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      throw new SqlException(
          SqlState.SYSTEM_ERROR,
          "cannot listen on " + host + ":" + port + ": " + bound.cause().getMessage());
    }
    int boundPort = ((InetSocketAddress) bound.channel().localAddress()).getPort();
    return new FakeModel(threads, URI.create("http://" + host + ":" + boundPort + "/v1"));
  }

  /** What CREATE GATEWAY takes as its url. */
  public URI url() {
    return url;
  }

  public FakeModelClient client() {
    return new FakeModelClient(url);
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
