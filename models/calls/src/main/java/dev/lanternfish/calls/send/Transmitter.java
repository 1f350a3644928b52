package dev.lanternfish.calls.send;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.gateway.http.Exchange;
import dev.lanternfish.gateway.http.GatewayClient;
import dev.lanternfish.gateway.http.Post;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A node's connections to one gateway, as {@link GatewayClient} describes them. */
public interface Transmitter extends AutoCloseable {
  interface Factory {
    /** {@code onReady} runs when it is worth asking {@link #ready} again after a no. */
    Transmitter open(Gateway gateway, Runnable onReady);
  }

  /** {@code alone} asks for a connection that carries nothing else. */
  boolean ready(int waiting, boolean alone);

  /** Only straight after {@link #ready} said yes. Returns the way to hang up. */
  Runnable send(Post post, boolean alone, Exchange.Listener listener);

  boolean abortsFreeSlots();

  /** Writes what was sent, when more is about to follow. */
  void write(BooleanSupplier allowed);

  void flush(BooleanSupplier allowed);

  GatewayClient.@Nullable Trouble trouble();

  @Override
  void close();
}
