package dev.lanternfish.runner;

import static java.util.Comparator.comparing;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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

  /** A check has no source of its own. */
  private static final String NO_VERSION = "-";

  /** The rest is for the tests' files, and for parts that outgrow their last measurement. */
  private static final double MEMORY_SHARE = 0.7;

  /** Most tests end before the optimizing compiler has earned what it costs. */
  private static final List<String> QUICK_COMPILER =
      List.of("-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=240m");

  private final Path home = Path.of("").toAbsolutePath();
  private final ClassArchive archive = new ClassArchive(home.resolve("testing/acceptance"));
  private final List<String> arguments;

  private final Map<String, Cost> costs = Cost.parse(entries("costs.txt"));

  private TestRun(List<String> arguments) throws IOException {
    this.arguments = arguments;
  }

  static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    Runtime.getRuntime().addShutdownHook(new Thread(Session::endAll));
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
    var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int cores = property("cores").map(Integer::parseInt).orElse(machine.getAvailableProcessors());
    long megabytes = (long) (MEMORY_SHARE * machine.getTotalMemorySize()) >> 20;
    Path logs = Files.createDirectories(home.resolve("target/test-logs"));
    System.out.printf("Running %d parts on %d cores, with logs in %s%n", parts.size(), cores, logs);
    Schedule schedule = new Schedule(new Capacity(cores, megabytes), logs, System.out);
    long start = System.nanoTime();
    List<Schedule.Result> results = schedule.run(parts);
    Files.write(
        home.resolve("target/costs.txt"),
        results.stream().map(result -> result.cost().line(result.name())).toList());
    return schedule.summarize(results, Duration.ofNanos(System.nanoTime() - start));
  }

  private List<Part> parts(Selection selection, List<TestClass> classes) throws IOException {
    List<String> properties = new ArrayList<>(List.of("-Dlanternfish.home=" + home));
    List<Part> parts = new ArrayList<>();
    for (String argument : arguments) {
      if (argument.startsWith("-D")) {
        properties.add(argument);
      } else {
        parts.add(check(argument, session -> session.run(List.of("bash", "-c", argument), home)));
      }
    }
    TestJvms jvms = new TestJvms(properties);
    if (selection.equals(Selection.ALL)) {
      parts.add(check(ARCHIVE, session -> archive.build(jvms, QUICK_COMPILER, session)));
    }
    Selection fullCompiler = new Selection(String.join(",", entries("full-compiler.txt")));
    for (TestClass test : classes) {
      if (selection.includes(test)) {
        boolean quick = !fullCompiler.includes(test);
        String methods = selection.methodsOf(test);
        parts.add(
            new Part(
                test.shortName(),
                test.version(),
                costs.getOrDefault(test.shortName(), Cost.UNKNOWN),
                test.isAcceptance() && !quick,
                session -> jvms.run(test, methods, tuning(test, quick), session)));
      }
    }
    return parts;
  }

  private Part check(String name, Part.Work work) {
    return new Part(name, NO_VERSION, costs.getOrDefault(name, Cost.UNKNOWN), false, work);
  }

  private List<String> tuning(TestClass test, boolean quick) {
    List<String> options = new ArrayList<>(quick ? QUICK_COMPILER : List.of());
    if (test.isAcceptance()) {
      options.addAll(archive.jvmOptions());
    }
    return options;
  }

  /**
   * The archive goes first, since the others gain by it. New and changed classes follow, since they
   * are the likeliest to fail.
   */
  private static List<Part> inOrder(List<Part> parts) {
    return parts.stream()
        .sorted(
            comparing((Part part) -> !part.name().equals(ARCHIVE))
                .thenComparing(part -> !part.isNewOrChanged())
                .thenComparing(part -> -part.cost().seconds()))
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
}
