package dev.lanternfish.pgwire;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketImpl;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * A socket that gives the kernel only what the client has room for. Nothing is then left unsent
 * while a client does not read, so keep-alive probes go on, and show if it has vanished. It polls
 * for room, so it is used only where {@link NativeSocket#boundProbeInterval} fails.
 */
final class PacedSocket extends Socket {
  /**
   * Every client has room for so much, which spares short connections the search for a descriptor.
   */
  private static final int FIRST_WINDOW_BYTES = 8 << 10;

  private static final Duration FIRST_PAUSE = Duration.ofNanos(50_000);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(20);

  /** Accepts plain sockets, unless the kernel would be slow to notice their vanished clients. */
  static class Listener extends ServerSocket {
    private final boolean paced;

    Listener(InetSocketAddress address, int backlog, Predicate<NativeSocket> boundProbeInterval)
        throws IOException {
      super(address.getPort(), backlog, address.getAddress());
      paced = SilentPeers.listener(getLocalPort()).filter(boundProbeInterval.negate()).isPresent();
    }

    @Override
    public Socket accept() throws IOException {
      if (!paced) {
        return super.accept();
      }
      var socket = new PacedSocket();
      implAccept(socket);
      return socket;
    }
  }

  private Optional<NativeSocket> own = Optional.empty();
  private long written;
  private long windowEnd = FIRST_WINDOW_BYTES;

  private PacedSocket() throws SocketException {
    super((SocketImpl) null);
  }

  /** For one thread at a time. */
  @Override
  public OutputStream getOutputStream() throws IOException {
    return new FilterOutputStream(super.getOutputStream()) {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
          int part = (int) Math.min(length - done, awaitRoom());
          out.write(bytes, offset + done, part);
          written += part;
          done += part;
        }
      }
    };
  }

  private long awaitRoom() throws IOException {
    for (long pause = 0;
        written >= windowEnd;
        pause = Math.clamp(pause + pause / 2, FIRST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos())) {
      LockSupport.parkNanos(pause);
      if (isClosed()) {
        throw new SocketException("Socket closed");
      }
      if (own.isEmpty()) {
        own = SilentPeers.connection(this);
      }
      windowEnd = own.flatMap(NativeSocket::windowEnd).orElse(Long.MAX_VALUE);
    }
    return windowEnd - written;
  }
}
