package dev.lanternfish.pgwire;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/** A socket of this process, for the options of Linux that Java lacks. */
record NativeSocket(int descriptor) {
  private static final int LONGEST_PROBE_GAP_MILLIS = 3000;
  private static final int IPPROTO_TCP = 6;
  private static final int ESTABLISHED = 1;
  private static final int TCP_INFO = 11;
  private static final int TCP_RTO_MAX_MS = 44;

  // Offsets in the kernel's struct tcp_info.
  private static final int STATE = 0;
  private static final int BYTES_ACKED = 120;
  private static final int SEND_WINDOW = 228;
  private static final int INFO_BYTES = SEND_WINDOW + Integer.BYTES;

  private static final MethodHandle SETSOCKOPT = function("setsockopt", JAVA_INT);
  private static final MethodHandle GETSOCKOPT = function("getsockopt", ADDRESS);

  private static MethodHandle function(String name, ValueLayout length) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, length));
  }

  /** Finds one by its name as a file, such as {@code socket:[1234]}. */
  static Optional<NativeSocket> find(Set<Path> names) throws IOException {
    if (names.isEmpty()) {
      return Optional.empty();
    }
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          if (names.contains(Files.readSymbolicLink(descriptor))) {
            return Optional.of(
                new NativeSocket(Integer.parseInt(descriptor.getFileName().toString())));
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed it.
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Bounds the time between the kernel's probes of a client that has stopped reading. It otherwise
   * doubles up to two minutes, and only an unanswered probe shows that such a client has vanished.
   * A listener's connections inherit the bound. Returns false before Linux 6.15.
   */
  boolean boundProbeInterval() {
    try (Arena arena = Arena.ofConfined()) {
      var millis = arena.allocateFrom(JAVA_INT, LONGEST_PROBE_GAP_MILLIS);
      return (int)
              SETSOCKOPT.invokeExact(descriptor, IPPROTO_TCP, TCP_RTO_MAX_MS, millis, Integer.BYTES)
          == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("setsockopt cannot be called", e);
    }
  }

  /**
   * How many bytes the peer has had room for, since it connected. Empty once the connection has
   * ended, and before Linux 5.4.
   */
  Optional<Long> windowEnd() {
    try (Arena arena = Arena.ofConfined()) {
      var info = arena.allocate(INFO_BYTES, Long.BYTES);
      var length = arena.allocateFrom(JAVA_INT, INFO_BYTES);
      return (int) GETSOCKOPT.invokeExact(descriptor, IPPROTO_TCP, TCP_INFO, info, length) == 0
              && length.get(JAVA_INT, 0) == INFO_BYTES
              && info.get(ValueLayout.JAVA_BYTE, STATE) == ESTABLISHED
          ? Optional.of(
              info.get(ValueLayout.JAVA_LONG, BYTES_ACKED) + info.get(JAVA_INT, SEND_WINDOW))
          : Optional.empty();
    } catch (Throwable e) {
      throw new IllegalStateException("getsockopt cannot be called", e);
    }
  }
}
