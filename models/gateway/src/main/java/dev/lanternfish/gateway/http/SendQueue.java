package dev.lanternfish.gateway.http;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Asks Linux whether the peer has acknowledged all that was written to a socket. TCP_INFO's count
 * of unacknowledged packets would not do: it is also zero while data waits to be sent.
 */
final class SendQueue {
  private static final long SIOCOUTQ = 0x5411;
  private static final MethodHandle IOCTL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
              Linker.Option.firstVariadicArg(2));

  private static final ThreadLocal<MemorySegment> COUNT =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_INT));

  private SendQueue() {}

  /** False where the transport cannot tell, so that only a reply proves an arrival. */
  static boolean isEmpty(Channel channel) {
    if (!(channel instanceof UnixChannel socket) || !channel.isActive()) {
      return false;
    }
    MemorySegment bytes = COUNT.get();
    try {
      int result = (int) IOCTL.invokeExact(socket.fd().intValue(), SIOCOUTQ, bytes);
      return result == 0 && bytes.get(JAVA_INT, 0) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("ioctl could not be called", e);
    }
  }

  /** Whether the peer has acknowledged all that was sent, and has no room for the rest. */
  static boolean isHeldByPeer(Channel channel) {
    return channel instanceof EpollSocketChannel socket
        && socket.isActive()
        && socket.tcpInfo().unacked() == 0
        && !isEmpty(socket);
  }
}
