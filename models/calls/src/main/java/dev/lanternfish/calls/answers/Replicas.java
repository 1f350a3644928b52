package dev.lanternfish.calls.answers;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import io.airlift.slice.Slices;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Other workers' answers that the store lacks. A row may have been given one, so it must outlive
 * its buyer. They are held, in memory and then in scratch files, until the buyer has uploaded them.
 * If it falls silent, this node adopts them: it spools, claims and uploads them as its own. This
 * lives on the loop.
 */
final class Replicas {
  private static final int SHARD_BYTES = ShardAssignment.SHARDS / Byte.SIZE;

  /** Rows wait for this, so another worker is soon tried. */
  static final Method<byte[], Void> HOLD =
      new Method<>("answers.hold", byte[].class, Void.class, Duration.ofMillis(500));

  private static final Method<String, Long> UPLOADED =
      new Method<>("answers.uploaded", String.class, Long.class, Duration.ofSeconds(3));

  /**
   * @param spooledAtNanos by the buyer's clock
   */
  record Group(CacheNamespace namespace, List<Entry> entries, long spooledAtNanos) {
    byte[] encode() {
      BitSet shards = new BitSet();
      entries.forEach(entry -> shards.set(RunDirectory.shardOf(entry.position())));
      byte[] name = Json.write(namespace);
      ByteBuffer out =
          ByteBuffer.allocate(
              Math.toIntExact(
                  Integer.BYTES + name.length + SHARD_BYTES + Long.BYTES + Entry.size(entries)));
      out.putInt(name.length)
          .put(name)
          .put(Arrays.copyOf(shards.toByteArray(), SHARD_BYTES))
          .putLong(spooledAtNanos);
      entries.forEach(entry -> out.put(entry.bytes()));
      return out.array();
    }

    /** The answers stay as they were sent. */
    static Held decode(byte[] frame, Texts texts) {
      ByteBuffer in = ByteBuffer.wrap(frame);
      byte[] name = new byte[in.getInt()];
      byte[] shards = new byte[SHARD_BYTES];
      long spooledAtNanos = in.get(name).get(shards).getLong();
      return new Held(
          Json.read(name, CacheNamespace.class),
          BitSet.valueOf(shards),
          spooledAtNanos,
          texts.keep(Slices.wrappedBuffer(frame, in.position(), in.remaining())));
    }
  }

  /** A group as it is kept. Whoever takes it from here must release it. */
  record Held(CacheNamespace namespace, BitSet shards, long spooledAtNanos, Texts.Text records) {
    void release() {
      records.release();
    }
  }

  private final Rpc rpc;
  private final Texts texts;
  private final Loop loop;
  private final long mostBytes;
  private final Consumer<Held> adopter;
  private final Map<Peer, Deque<Held>> byBuyer = new HashMap<>();
  private long bytes;

  /**
   * Registers its handlers.
   *
   * @param uploadedAtNanos when this node's last upload that left nothing behind began
   */
  Replicas(
      Rpc rpc,
      Loop loop,
      Texts texts,
      long mostBytes,
      LongSupplier uploadedAtNanos,
      Consumer<Held> adopter) {
    this.rpc = rpc;
    this.loop = loop;
    this.texts = texts;
    this.mostBytes = mostBytes;
    this.adopter = adopter;
    rpc.handle(HOLD, (from, frame) -> CompletableFuture.runAsync(() -> hold(from, frame), loop));
    rpc.handle(UPLOADED, (_, _) -> CompletableFuture.completedFuture(uploadedAtNanos.getAsLong()));
  }

  long bytes() {
    return bytes;
  }

  List<Peer> buyers() {
    return List.copyOf(byBuyer.keySet());
  }

  void adopt(Peer buyer) {
    if (byBuyer.get(buyer) instanceof Deque<Held> groups) {
      remove(groups, _ -> true).forEach(adopter);
    }
  }

  void erase(long namespace) {
    byBuyer
        .values()
        .forEach(
            groups ->
                remove(groups, held -> held.namespace().id() == namespace).forEach(Held::release));
  }

  /** If there is no room or the disk fails, the buyer hears so, and tries another worker. */
  private void hold(Peer buyer, byte[] frame) {
    if (bytes > mostBytes) {
      throw new SqlException(SqlState.DISK_FULL, "this worker holds all the replicas that it can");
    }
    Held held = Group.decode(frame, texts);
    if (!byBuyer.containsKey(buyer)) {
      askLater(buyer);
    }
    byBuyer.computeIfAbsent(buyer, _ -> new ArrayDeque<>()).add(held);
    bytes += held.records().length();
  }

  private void askLater(Peer buyer) {
    loop.schedule(
        () ->
            rpc.call(buyer, UPLOADED, "")
                .whenCompleteAsync((uploadedAt, _) -> heard(buyer, uploadedAt), loop),
        SECONDS.toNanos(1));
  }

  private void heard(Peer buyer, @Nullable Long uploadedAtNanos) {
    Deque<Held> groups = requireNonNull(byBuyer.get(buyer));
    if (uploadedAtNanos == null) {
      adopt(buyer);
    } else {
      remove(groups, held -> uploadedAtNanos - held.spooledAtNanos() > 0).forEach(Held::release);
    }
    if (groups.isEmpty()) {
      byBuyer.remove(buyer);
    } else {
      askLater(buyer);
    }
  }

  private List<Held> remove(Deque<Held> groups, Predicate<Held> chosen) {
    List<Held> removed = groups.stream().filter(chosen).toList();
    groups.removeIf(chosen);
    bytes -= removed.stream().mapToLong(held -> held.records().length()).sum();
    return removed;
  }
}
