package dev.lanternfish.calls.send;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the kernel kill this process if it stays frozen between its last check of a lease and the
 * write. It would write on waking, with permits that others have been given since. A freeze at any
 * other point is harmless, and is left alone. Confined to one thread.
 */
final class WriteFuse {
  private static final Logger LOG = LoggerFactory.getLogger(WriteFuse.class);

  /** It runs on while the machine sleeps. */
  private static final int CLOCK_BOOTTIME = 7;

  private static final int SIGKILL = 9;
  private static final int SIGEVENT_BYTES = 64;
  private static final int SIGNAL_OFFSET = 8;

  private static final @Nullable MethodHandle TIMER_CREATE =
      find("timer_create", JAVA_INT, ADDRESS, ADDRESS);
  private static final @Nullable MethodHandle TIMER_SETTIME =
      find("timer_settime", JAVA_LONG, JAVA_INT, ADDRESS, ADDRESS);

  private final MemorySegment armed;
  private final MemorySegment disarmed = once(Duration.ZERO);
  private final @Nullable Long timer = createTimer();
  private boolean isArmed;

  WriteFuse(Duration length) {
    armed = once(length);
    // The kernel spares a container's first process.
    if (timer == null || ProcessHandle.current().pid() == 1) {
      LOG.warn(
          "A long freeze of this worker could pass a quota. Run it on Linux, and not as process 1");
    }
  }

  /** Runs a writer that asks {@code allowed} just before each write. */
  void guard(Consumer<BooleanSupplier> writer, BooleanSupplier allowed) {
    try {
      writer.accept(
          () -> {
            setArmed(true);
            return allowed.getAsBoolean();
          });
    } finally {
      setArmed(false);
    }
  }

  private void setArmed(boolean wanted) {
    if (wanted == isArmed || timer == null || TIMER_SETTIME == null) {
      return;
    }
    isArmed = wanted;
    MemorySegment setting = wanted ? armed : disarmed;
    try {
      int _ = (int) TIMER_SETTIME.invokeExact(timer.longValue(), 0, setting, MemorySegment.NULL);
    } catch (Throwable e) {
      throw new IllegalStateException("timer_settime could not be called", e);
    }
  }

  private static @Nullable Long createTimer() {
    if (TIMER_CREATE == null) {
      return null;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment event = arena.allocate(SIGEVENT_BYTES, Long.BYTES);
      event.set(JAVA_INT, SIGNAL_OFFSET, SIGKILL);
      MemorySegment id = arena.allocate(JAVA_LONG);
      int result = (int) TIMER_CREATE.invokeExact(CLOCK_BOOTTIME, event, id);
      return result == 0 ? id.get(JAVA_LONG, 0) : null;
    } catch (Throwable e) {
      throw new IllegalStateException("timer_create could not be called", e);
    }
  }

  /** An itimerspec with no interval. */
  private static MemorySegment once(Duration after) {
    return Arena.ofAuto().allocateFrom(JAVA_LONG, 0, 0, after.toSeconds(), after.toNanosPart());
  }

  private static @Nullable MethodHandle find(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(address -> linker.downcallHandle(address, FunctionDescriptor.of(JAVA_INT, arguments)))
        .orElse(null);
  }
}
