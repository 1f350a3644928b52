package dev.lanternfish.tables.postgres;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;
import jdk.net.ExtendedSocketOptions;

/**
 * Sockets that notice a lost server within a minute, where the system's keepalive takes two hours.
 * The driver makes this class by name, and connects each socket itself.
 */
public final class ProbedSockets extends SocketFactory {
  private static final int PROBE_SECONDS = 10;
  private static final int PROBES = 5;

  @Override
  public Socket createSocket() throws IOException {
    var socket =
        new Socket() {
          @Override
          public OutputStream getOutputStream() throws IOException {
            return new ZonelessLogin(super.getOutputStream());
          }
        };
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, PROBE_SECONDS);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, PROBE_SECONDS);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, PROBES);
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
    throw new UnsupportedOperationException();
  }
}
