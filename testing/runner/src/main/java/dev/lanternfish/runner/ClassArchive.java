package dev.lanternfish.runner;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A class data sharing (CDS) archive for the acceptance tests and their nodes. Each of these JVMs
 * would otherwise spend seconds on parsing and verifying the same classes.
 *
 * @param module the acceptance tests' folder
 */
record ClassArchive(Path module) {
  /** Nodes use this option, and a JVM can map only an archive that agrees with it. */
  private static final String HEADERS = "-XX:+UseCompactObjectHeaders";

  /** Records the classes that a short session on a cluster loads, and archives them. */
  Counts build(TestJvms jvms, List<String> tuning, Session session)
      throws IOException, InterruptedException {
    TestClass training = new TestClass(module, "dev.lanternfish.acceptance.ArchiveTraining");
    Path lists = Files.createDirectories(folder().resolve("lists"));
    List<String> recording = new ArrayList<>(tuning);
    recording.add("-XX:DumpLoadedClassList=" + lists.resolve("%p"));
    List<String> failures = jvms.run(training, ".*", recording, session).failures();
    if (!failures.isEmpty()) {
      return new Counts(0, 0, failures);
    }
    Path unfinished = folder().resolve("unfinished.jsa");
    List<String> dump =
        List.of(
            TestJvms.JAVA,
            "-Xshare:dump",
            HEADERS,
            "-XX:+UseG1GC",
            "--add-modules=jdk.incubator.vector",
            "--enable-native-access=ALL-UNNAMED",
            "-XX:SharedClassListFile=" + Files.write(folder().resolve("classes"), merged(lists)),
            "-XX:SharedArchiveFile=" + unfinished,
            "-cp",
            String.join(File.pathSeparator, TestJvms.jars(training)));
    Counts dumped = session.run(dump, module);
    if (dumped.failures().isEmpty()) {
      Files.move(unfinished, file(), ATOMIC_MOVE);
    }
    return dumped;
  }

  /** The first tests of a run do not wait for the archive, and get no options. */
  List<String> jvmOptions() {
    return Files.exists(file()) ? List.of(HEADERS, "-XX:SharedArchiveFile=" + file()) : List.of();
  }

  /** A list numbers its classes, and only the lines of other class loaders use those numbers. */
  private static Set<String> merged(Path lists) throws IOException {
    Set<String> lines = new LinkedHashSet<>();
    try (Stream<Path> files = Files.list(lists)) {
      for (Path file : files.sorted().toList()) {
        Files.readAllLines(file).stream()
            .filter(line -> !line.contains(" source: ") && !line.startsWith("@cp "))
            .forEach(line -> lines.add(line.replaceFirst(" id: \\d+$", "")));
      }
    }
    return lines;
  }

  private Path folder() {
    return module.resolve("target/class-archive");
  }

  private Path file() {
    return folder().resolve("classes.jsa");
  }
}
