package dev.lanternfish.fakemodel;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * When Linux received the bytes that a connection read last, so that our own pauses do not bunch
 * the arrivals. Netty drops that stamp, so this peeks at it when asked for a read's buffer size.
 * TCP_INFO has it only to a clock tick, which is more than the margin that the quota keeps.
 */
final class ArrivalClock extends DefaultMaxMessagesRecvByteBufAllocator {
  /** For the listening socket, whose connections inherit it. */
  static final ChannelOption<Integer> SO_TIMESTAMPNS =
      new IntegerUnixChannelOption("SO_TIMESTAMPNS", 1, 35);

  private static final int READ_BYTES = 64 * 1024;
  private static final int PEEK_WITHOUT_WAITING = 0x42;

  // One block holds a 64-bit struct msghdr, its iovec, its control message and a byte of data.
  private static final int MESSAGE_VECTOR = 16;
  private static final int MESSAGE_CONTROL = 32;
  private static final int MESSAGE_CONTROL_BYTES = 40;
  private static final int VECTOR = 56;
  private static final int CONTROL = 72;
  private static final int STAMP = CONTROL + 16;
  private static final int DATA = STAMP + 16;

  private static final MethodHandle RECVMSG =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("recvmsg"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT));
  private static final ThreadLocal<MemorySegment> MESSAGE =
      ThreadLocal.withInitial(ArrivalClock::newMessage);

  private final Channel channel;
  private long lastReadNanos;

  ArrivalClock(Channel channel) {
    this.channel = channel;
  }

  static long arrivalNanos(Channel channel) {
    return channel.config().<ArrivalClock>getRecvByteBufAllocator().lastReadNanos;
  }

  @Override
  @SuppressWarnings("deprecation") // Netty's own signature.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        lastReadNanos = peek();
        return READ_BYTES;
      }
    };
  }

  private long peek() {
    if (!(channel instanceof EpollSocketChannel socket)) {
      return System.nanoTime();
    }
    MemorySegment message = MESSAGE.get();
    message.set(JAVA_LONG, MESSAGE_CONTROL_BYTES, DATA - CONTROL);
    long bytes;
    try {
      bytes = (long) RECVMSG.invokeExact(socket.fd().intValue(), message, PEEK_WITHOUT_WAITING);
    } catch (Throwable e) {
      throw new IllegalStateException("recvmsg could not be called", e);
    }
    if (bytes <= 0 || message.get(JAVA_LONG, MESSAGE_CONTROL_BYTES) == 0) {
      return System.nanoTime();
    }
    Instant stamp =
        Instant.ofEpochSecond(message.get(JAVA_LONG, STAMP), message.get(JAVA_LONG, STAMP + 8));
    long before;
    long after;
    Instant now;
    // Tried again if this thread was held up between reading the two clocks.
    int tries = 0;
    do {
      before = System.nanoTime();
      now = Instant.now();
      after = System.nanoTime();
    } while (after - before > 50_000 && ++tries < 5);
    return after - Math.max(0, stamp.until(now, ChronoUnit.NANOS));
  }

  private static MemorySegment newMessage() {
    MemorySegment message = Arena.ofAuto().allocate(DATA + 1, 8);
    message.set(ADDRESS, MESSAGE_VECTOR, message.asSlice(VECTOR));
    message.set(JAVA_LONG, MESSAGE_VECTOR + 8, 1);
    message.set(ADDRESS, MESSAGE_CONTROL, message.asSlice(CONTROL));
    message.set(ADDRESS, VECTOR, message.asSlice(DATA));
    message.set(JAVA_LONG, VECTOR + 8, 1);
    return message;
  }
}
