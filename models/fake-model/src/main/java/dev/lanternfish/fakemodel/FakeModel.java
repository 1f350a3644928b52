package dev.lanternfish.fakemodel;

import dev.lanternfish.net.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;

/** A listening fake model service. */
public final class FakeModel implements AutoCloseable {
  private static final int MAX_THREADS = 8;

  private final Transport threads;
  private final URI url;
  private final ModelService service;

  private FakeModel(Transport threads, URI url, ModelService service) {
    this.service = service;
    this.threads = threads;
    this.url = url;
  }

  /** Starts on a free loopback port, with the given options of {@link Behavior}. */
  public static FakeModel start(Map<String, ?> options) {
    return start("127.0.0.1", 0, new Behavior().with(options));
  }

  public static FakeModel start(String host, int port, Behavior behavior) {
    ModelService service = new ModelService(behavior);
    Transport threads =
        new Transport(
            "fake-model", Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()));
    ServerBootstrap server =
        threads
            .server()
            .option(ChannelOption.SO_BACKLOG, 65_535)
            .option(ArrivalClock.SO_TIMESTAMPNS, 1)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.config().setRecvByteBufAllocator(new ArrivalClock(channel));
                    if (service.behavior().roundTrip.isPositive()) {
                      channel.pipeline().addLast(new Distance(service.behavior().roundTrip));
                    }
                    channel.pipeline().addLast(new ProtocolChooser(service));
                  }
                });
    Channel listener = Transport.listen(server, host, port, "model requests");
    int boundPort = ((InetSocketAddress) listener.localAddress()).getPort();
    return new FakeModel(threads, URI.create("http://" + host + ":" + boundPort + "/v1"), service);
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
    threads.close();
    service.close();
  }
}
