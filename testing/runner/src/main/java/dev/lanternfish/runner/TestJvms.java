package dev.lanternfish.runner;

import dev.lanternfish.runner.build.Modules;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Runs each test class in a JVM of its own.
 *
 * @param properties the {@code -D} options for every one of them
 */
record TestJvms(List<String> properties) {
  static final String JAVA = Path.of(System.getProperty("java.home"), "bin", "java").toString();

  /** Surefire gets the same options and properties from the root's pom.xml. */
  private static final List<String> COMMON =
      List.of(
          "-ea",
          "-Xmx3g",
          "--add-modules=jdk.incubator.vector",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Djunit.jupiter.execution.timeout.default=10m",
          "-Djunit.jupiter.execution.timeout.threaddump.enabled=true");

  /**
   * @param methods a regular expression for the methods to run
   * @param tuning JVM options, which the class's clusters get too
   */
  Counts run(TestClass testClass, String methods, List<String> tuning, Session session)
      throws IOException, InterruptedException {
    Path counts = session.file("counts");
    List<String> words = new ArrayList<>(List.of(JAVA));
    words.addAll(COMMON);
    words.addAll(tuning);
    words.add("-Dlanternfish.node.options=" + quoted(tuning));
    words.addAll(properties);
    words.addAll(List.of("-cp", classPath(testClass), RunClass.class.getName()));
    words.addAll(List.of(testClass.name(), methods, counts.toString()));
    Counts exit = session.run(words, testClass.module());
    if (!Files.exists(counts)) {
      return exit.failures().isEmpty() ? Counts.failure("exited before its tests had ended") : exit;
    }
    Counts tests = Counts.read(counts);
    Files.delete(counts);
    return tests.plus(exit);
  }

  /** The jars that the class needs, and this module's own. */
  static List<String> jars(TestClass testClass) throws IOException {
    Set<String> jars = new LinkedHashSet<>(Modules.dependencies(testClass.module()));
    jars.addAll(List.of(System.getProperty("java.class.path").split(File.pathSeparator)));
    return List.copyOf(jars);
  }

  /** A {@link ClassArchive} serves only a class path that begins with its jars. */
  private static String classPath(TestClass testClass) throws IOException {
    List<String> entries = new ArrayList<>(jars(testClass));
    entries.addAll(
        testClass.isAcceptance() ? entries.size() : 0,
        List.of(
            testClass.module().resolve("target/test-classes").toString(),
            testClass.module().resolve("target/classes").toString()));
    return String.join(File.pathSeparator, entries);
  }

  private static String quoted(List<String> options) {
    return String.join(" ", options.stream().map(option -> '"' + option + '"').toList());
  }
}
