package dev.lanternfish.cli.local;

import dev.lanternfish.server.NodeMemory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The JVM options of each kind of server, and the command that starts one. */
public final class Jvm {
  private static final List<String> COMMON =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+UseG1GC",
          "-Dio.netty.leakDetection.level=disabled");

  /**
   * Left to itself, G1 shrinks the heap after each marking, and takes each page of rows for a
   * humongous object that starts the next one.
   */
  private static final List<String> NODE =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "-XX:G1HeapRegionSize=4m",
          "-XX:MaxHeapFreeRatio=100",
          "-XX:+UseTransparentHugePages");

  /**
   * Every node compiles the same deep library code, and inlining less of it halves the time that
   * takes. The compiled code is as fast, since the loops that matter are shallow.
   */
  private static final List<String> INLINING =
      List.of("-XX:MaxInlineLevel=6", "-XX:InlineSmallCode=800", "-XX:FreqInlineSize=120");

  /**
   * The planner walks a plan by recursion, and 200 levels of nesting take more than the usual 1 MB.
   */
  private static final List<String> STACK = List.of("-Xss4m");

  private Jvm() {}

  public static List<String> forNode(NodeMemory memory) {
    return Stream.of(COMMON, memory.jvmOptions(), NODE, INLINING, STACK)
        .flatMap(List::stream)
        .toList();
  }

  /** Short pauses, since a gateway that is slow to acknowledge requests slows their senders. */
  public static List<String> forFakeModel() {
    return Stream.concat(
            COMMON.stream(), Stream.of("-XX:+ExitOnOutOfMemoryError", "-XX:MaxGCPauseMillis=10"))
        .toList();
  }

  /** Runs {@code lanternfish ARGUMENTS} on this process's JDK and class path. */
  static ProcessBuilder command(List<String> options, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options);
    command.add("dev.lanternfish.cli.Main");
    command.addAll(arguments);
    ProcessBuilder process = new ProcessBuilder(command);
    process.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return process;
  }
}
