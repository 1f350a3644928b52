package dev.lanternfish.scheduler.task;

import dev.lanternfish.calls.ModelCalls;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.exec.memory.MemoryPool;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.proxy.ProxyCache;
import dev.lanternfish.tables.Storage;
import java.nio.file.Path;

/** The parts of a node that statements and their tasks use. */
public record NodeServices(
    Rpc rpc,
    Cluster cluster,
    Storage storage,
    ModelCalls calls,
    MemoryPool memory,
    Path spillDirectory,
    ProxyCache proxies) {
  public NodeServices(
      Rpc rpc, Cluster cluster, Storage storage, ModelCalls calls, MemoryPool memory, Path spill) {
    this(
        rpc,
        cluster,
        storage,
        calls,
        memory,
        spill,
        new ProxyCache(key -> storage.store().require(key, () -> storage.store().get(key))));
  }
}
