package dev.lanternfish.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** The main class of a test class's JVM. It logs each test's result, and writes their counts. */
final class RunClass implements TestExecutionListener {
  private static final int LONGEST_LINE = 400;

  private Counts counts = Counts.NONE;

  /** Takes the class, a regular expression for its methods, and the file for the counts. */
  static void main(String[] arguments) throws IOException {
    try {
      run(arguments[0], arguments[1]).write(Path.of(arguments[2]));
    } catch (RuntimeException | Error e) {
      e.printStackTrace();
      System.exit(1);
    }
    // Threads that a test has left behind must not keep the process alive.
    System.exit(0);
  }

  private static Counts run(String className, String methods) {
    PostDiscoveryFilter named =
        test ->
            FilterResult.includedIf(
                methodName(test.getSource()).map(name -> name.matches(methods)).orElse(true));
    RunClass listener = new RunClass();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(selectClass(className))
                .filters(named)
                .build(),
            listener);
    return listener.counts;
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    skip(test, reason);
  }

  /** A class or a parameterized method can fail too, as when its set-up does. */
  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    String cause = result.getThrowable().map(Throwable::toString).orElse("");
    switch (result.getStatus()) {
      case SUCCESSFUL -> {
        if (test.isTest()) {
          System.out.println("PASSED " + name(test));
          add(new Counts(1, 0, List.of()));
        }
      }
      case ABORTED -> skip(test, cause);
      case FAILED -> {
        System.out.println("FAILED " + name(test));
        result.getThrowable().ifPresent(failure -> failure.printStackTrace(System.out));
        add(Counts.failure(oneLine(name(test)) + ": " + oneLine(cause)));
      }
    }
  }

  private void skip(TestIdentifier test, String reason) {
    System.out.println("SKIPPED " + name(test) + ": " + reason);
    add(new Counts(0, 1, List.of()));
  }

  private void add(Counts more) {
    counts = counts.plus(more);
  }

  /** The method, and for one of its several cases, the case too. */
  private static String name(TestIdentifier test) {
    String shown = test.getDisplayName();
    return methodName(test.getSource())
        .map(method -> shown.startsWith(method + "(") ? method : method + " " + shown)
        .orElse(shown);
  }

  private static Optional<String> methodName(Optional<TestSource> source) {
    return source
        .filter(MethodSource.class::isInstance)
        .map(method -> ((MethodSource) method).getMethodName());
  }

  /** Half of a surrogate pair, which a file cannot hold, becomes a question mark. */
  private static String oneLine(String text) {
    String line = text.strip().replaceAll("\\s+", " ");
    String cut = line.length() <= LONGEST_LINE ? line : line.substring(0, LONGEST_LINE) + "...";
    return new String(cut.getBytes(UTF_8), UTF_8);
  }
}
