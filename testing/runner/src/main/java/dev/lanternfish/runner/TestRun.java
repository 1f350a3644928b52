package dev.lanternfish.runner;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toMap;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/**
 * Runs the selected test classes and the given checks from one queue, the longest first. It is
 * started in the checkout's root. An argument is a {@code -D} property for the tests, or else a
 * check's shell command.
 */
final class TestRun {
  private static final String ARCHIVE = "class archive";

  private static final long BYTES_PER_CORE = 3L << 30;

  /** Most tests end before the optimizing compiler has earned what it costs. */
  private static final List<String> QUICK_COMPILER =
      List.of("-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=240m");

  private final Path home = Path.of("").toAbsolutePath();
  private final ClassArchive archive = new ClassArchive(home.resolve("testing/acceptance"));
  private final List<String> arguments;

  private TestRun(List<String> arguments) {
    this.arguments = arguments;
  }

  static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    Runtime.getRuntime().addShutdownHook(new Thread(Command::endAll));
    System.exit(new TestRun(Arrays.asList(arguments)).run() ? 0 : 1);
  }

  private boolean run() throws IOException, InterruptedException, ExecutionException {
    Selection selection = property("test").map(Selection::new).orElse(Selection.ALL);
    List<TestClass> classes = TestClass.allIn(home);
    List<String> unknown = selection.unknown(classes);
    if (!unknown.isEmpty()) {
      System.err.println("lanternfish: no test class is named " + String.join(" or ", unknown));
      return false;
    }
    List<Part> parts = inOrder(parts(selection, classes));
    int cores = property("cores").map(Integer::parseInt).orElseGet(TestRun::coresOfThisMachine);
    Path logs = Files.createDirectories(home.resolve("target/test-logs"));
    System.out.printf("Running %d parts on %d cores, with logs in %s%n", parts.size(), cores, logs);
    Schedule schedule = new Schedule(cores, logs, System.out);
    List<Schedule.Result> results = schedule.run(parts);
    Files.write(
        home.resolve("target/durations.txt"),
        results.stream().map(result -> result.seconds() + " " + result.name()).toList());
    return schedule.summarize(results);
  }

  private List<Part> parts(Selection selection, List<TestClass> classes) throws IOException {
    List<String> properties = new ArrayList<>(List.of("-Dlanternfish.home=" + home));
    List<Part> parts = new ArrayList<>();
    for (String argument : arguments) {
      if (argument.startsWith("-D")) {
        properties.add(argument);
      } else {
        parts.add(new Part(argument, new Command(List.of("bash", "-c", argument), home)::run));
      }
    }
    TestJvms jvms = new TestJvms(properties);
    if (selection.equals(Selection.ALL)) {
      parts.add(new Part(ARCHIVE, log -> archive.build(jvms, QUICK_COMPILER, log)));
    }
    Selection fullCompiler = new Selection(String.join(",", entries("full-compiler.txt")));
    for (TestClass test : classes) {
      if (selection.includes(test)) {
        boolean quick = !fullCompiler.includes(test);
        String methods = selection.methodsOf(test);
        Part part =
            new Part(test.shortName(), log -> jvms.run(test, methods, tuning(test, quick), log));
        parts.add(test.isAcceptance() && !quick ? part.withSpareCores() : part);
      }
    }
    return parts;
  }

  private List<String> tuning(TestClass test, boolean quick) {
    List<String> options = new ArrayList<>(quick ? QUICK_COMPILER : List.of());
    if (test.isAcceptance()) {
      options.addAll(archive.jvmOptions());
    }
    return options;
  }

  /**
   * The archive goes first, since the others gain by it. Parts with spare cores follow, so that
   * they have few neighbours. Among equals, new parts go first, since they may be long.
   */
  private List<Part> inOrder(List<Part> parts) throws IOException {
    Map<String, Integer> seconds =
        entries("durations.txt").stream()
            .map(line -> line.split(" ", 2))
            .collect(toMap(fields -> fields[1], fields -> Integer.parseInt(fields[0])));
    return parts.stream()
        .sorted(
            comparing((Part part) -> !part.name().equals(ARCHIVE))
                .thenComparing(part -> -part.cores())
                .thenComparing(part -> -seconds.getOrDefault(part.name(), Integer.MAX_VALUE)))
        .toList();
  }

  /** The lines of one of this module's lists, without its comments. */
  private List<String> entries(String file) throws IOException {
    return Files.readAllLines(home.resolve("testing/runner").resolve(file)).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .toList();
  }

  private Optional<String> property(String name) {
    String prefix = "-D" + name + "=";
    return arguments.reversed().stream()
        .filter(argument -> argument.startsWith(prefix))
        .map(argument -> argument.substring(prefix.length()))
        .findFirst();
  }

  private static int coresOfThisMachine() {
    var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long byMemory = machine.getTotalMemorySize() / BYTES_PER_CORE;
    return Math.clamp(byMemory, 1, machine.getAvailableProcessors());
  }
}
