package dev.lanternfish.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * A node's way to the other nodes, and to itself. Both ends of each connection have proved the
 * cluster's secret. No method blocks. Futures complete on a network thread.
 */
public interface Rpc {
  Peer self();

  /**
   * Sends a request, at most once. The future fails with the handler's SqlException, or with a
   * {@link PeerLostException} if no response came, in which case the handler may have run.
   */
  <Q, R> CompletableFuture<R> call(Peer to, Method<Q, R> method, Q request);

  /** Answers a method. The handler runs on a network thread, in order of arrival. */
  <Q, R> void handle(Method<Q, R> method, BiFunction<Peer, Q, CompletableFuture<R>> handler);

  /** Answers a method on a virtual thread for each request, so the handler may block. */
  <Q, R> void handleBlocking(Method<Q, R> method, BiFunction<Peer, Q, R> handler);

  /**
   * The link that this node opened to the peer for the topic, or a new one if that has closed. It
   * can be used at once: messages wait while it connects.
   */
  Link link(Peer to, Topic topic);

  /** Takes the topic's messages from all links, whichever end opened them. */
  void receive(Topic topic, Receiver receiver);

  /**
   * The same for a receiver that lives on a network thread of its own. All the topic's links then
   * use that thread, which saves waking another for each message.
   */
  void receive(Topic topic, Receiver receiver, EventLoop thread);

  /** Closes every link to and from a peer, failing the calls that wait on it. */
  void disconnect(Peer peer);

  /** Runs on the link's network thread and must not block. If it throws, the link closes. */
  interface Receiver {
    /** The message is released on return: retain or copy what must outlive the call. */
    void onMessage(Link link, ByteBuf message);

    /** Called once for each link, after its last message. */
    default void onClosed(Link link) {}
  }
}
