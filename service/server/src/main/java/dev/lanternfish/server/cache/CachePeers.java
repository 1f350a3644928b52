package dev.lanternfish.server.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.net.Link;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.net.Transport;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.io.FileHomes;
import dev.lanternfish.tables.io.RangeCache;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A worker's part in the cluster's cache: it is the home of some files, and reads the others from
 * theirs. This traffic has its own links and thread, so it holds up no call and no heartbeat.
 * Coordinators take no part, so that planning depends on no worker.
 */
public final class CachePeers implements Rpc.Receiver, AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final int BUDGET_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 32, 8 << 20, 256 << 20);

  private final Transport transport = new Transport("table-data", 1);
  private final Peer self;
  private final Storage storage;
  private final RangeCache cache;
  private final HomeClient client;
  private final HomeServer server;
  private volatile FileHomes<Peer> homes = new FileHomes<>(List.of(), Peer::name);

  public CachePeers(Rpc rpc, Storage storage, RangeCache cache) {
    this(rpc, storage, cache, PATIENCE, BUDGET_BYTES);
  }

  CachePeers(Rpc rpc, Storage storage, RangeCache cache, Duration patience, int budgetBytes) {
    this.storage = storage;
    this.cache = cache;
    self = rpc.self();
    EventLoop thread = transport.group().next();
    client = new HomeClient(rpc, this::homeOf, patience);
    server =
        new HomeServer(
            storage.sharedRanges(), storage::storeSilence, thread, patience, budgetBytes);
    rpc.receive(Frames.TOPIC, this, thread);
    storage.sharedRanges().useHomes(client);
  }

  /** Says which workers are homes from now on. */
  public void shareAmong(List<Peer> workers) {
    homes = new FileHomes<>(workers, Peer::name);
  }

  private Optional<Peer> homeOf(String key) {
    FileHomes<Peer> now = homes;
    return now.isEmpty()
        ? Optional.empty()
        : Optional.of(now.of(storage.store().uri(key))).filter(home -> !home.equals(self));
  }

  @Override
  public void onMessage(Link link, ByteBuf message) {
    Frames.Kind kind = Frames.Kind.values()[message.readByte()];
    long id = message.readLong();
    switch (kind) {
      case READ -> server.onRead(link, id, ByteBufUtil.getBytes(message));
      case WITHDRAW -> server.onWithdrawn(link, id);
      case DISCARD -> {
        String key = message.toString(UTF_8);
        Thread.startVirtualThread(() -> cache.discard(key));
      }
      case BYTES -> client.onBytes(id, message);
      case DECLINED, FAILED -> client.onEnded(id, kind);
    }
  }

  @Override
  public void onClosed(Link link) {
    client.onClosed(link);
    server.onClosed(link);
  }

  @Override
  public void close() {
    shareAmong(List.of());
    transport.close();
  }
}
