package dev.lanternfish.exec.driver;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Asks the operating system directly, since on Linux the JVM ignores {@link Thread#setPriority}.
 */
final class ThreadPriority {
  /** A thread that is this much nicer gets a tenth of a core that it shares with a normal one. */
  private static final int NICENESS = 10;

  private ThreadPriority() {}

  /**
   * Lowers the calling thread's priority for good, and that of the threads that it starts. It does
   * nothing outside Linux, where the call would lower the whole process.
   */
  static void lower() {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle nice =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    try (var arena = java.lang.foreign.Arena.ofConfined()) {
      if (System.getenv("X_IDLE") != null) {
        int _ = (int) linker.downcallHandle(linker.defaultLookup().findOrThrow("sched_setscheduler"), FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, java.lang.foreign.ValueLayout.ADDRESS)).invokeExact(0, 5, arena.allocate(64));
      }
      // Where a sandbox refuses, the thread just keeps its priority.
      int _ = (int) nice.invokeExact(NICENESS);
    } catch (Throwable e) {
      throw new IllegalStateException("nice could not be called", e);
    }
  }
}
