package dev.lanternfish.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.knownbugs.KnownBug;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However a part fails, the run fails and says so. The nested classes run in JVMs of their own. */
class ScheduleReportTest {
  @TempDir Path module;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  @BeforeEach
  void listTheClassPath() throws Exception {
    Files.writeString(
        Files.createDirectory(module.resolve("target")).resolve("test-classpath"),
        System.getProperty("java.class.path"));
  }

  @Test
  void everyFailureIsListedAndStopsNothing() throws Exception {
    assertThat(
            passes(
                check("echo the linter objects; exit 3"),
                part(FailingCases.class, ".*"),
                part(FailingSetUp.class, ".*"),
                part(FailingCleanUp.class, ".*"),
                part(Exiting.class, ".*")))
        .isFalse();

    assertThat(output.toString(UTF_8))
        .contains(
            "        the linter objects\n",
            "\n  exited with status 3\n",
            "\n  odd [1] number = 2: java.lang.AssertionError: 2 is even\n",
            "\n  odd [3] number = 4: java.lang.AssertionError: 4 is even\n",
            "FailingSetUp: java.lang.IllegalStateException: no cluster\n",
            "FailingCleanUp: java.lang.IllegalStateException: a node is left\n",
            "\n  exited before its tests had ended\n")
        .endsWith("\n2 passed, 6 failed, 0 skipped\n");
  }

  @Test
  void aKnownBugIsSkippedOnlyForItsOwnFailure() throws Exception {
    assertThat(passes(part(KnownBugs.class, "expected|hidden"))).isTrue();
    assertThat(output.toString(UTF_8)).endsWith("\n0 passed, 0 failed, 2 skipped\n");

    assertThat(passes(part(KnownBugs.class, "other|fixed"))).isFalse();
    assertThat(output.toString(UTF_8))
        .contains("but this is java.lang.IllegalStateException: no cluster", "remove its @KnownBug")
        .endsWith("\n0 passed, 2 failed, 0 skipped\n");
  }

  @Test
  void aRunWithNoTestFails() throws Exception {
    assertThat(passes(check("true"), part(KnownBugs.class, "misspelled"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningPartsFillTheMachineAndNoMore(boolean byMemory) throws Exception {
    var taken = new AtomicInteger();
    var most = new AtomicInteger();
    var firstThree = new CountDownLatch(3);
    List<Part> parts = new ArrayList<>();
    for (int size : new int[] {4, 2, 2, 4, 4, 2, 2, 2, 2, 2}) {
      Part.Work work =
          _ -> {
            most.accumulateAndGet(taken.addAndGet(size), Math::max);
            firstThree.countDown();
            firstThree.await();
            taken.addAndGet(-size);
            return Counts.NONE;
          };
      Cost cost = byMemory ? new Cost(1, 1, 1000 * size, "") : new Cost(1, size, 1, "");
      parts.add(new Part("part " + parts.size(), "", cost, false, work));
    }

    assertThat(schedule(new Capacity(8, 8000)).run(parts)).hasSize(10);
    assertThat(most).hasValue(8);
  }

  private Schedule schedule(Capacity capacity) {
    return new Schedule(capacity, module, new PrintStream(output, true, UTF_8));
  }

  private boolean passes(Part... parts) throws Exception {
    Schedule schedule = schedule(new Capacity(1, 1));
    return schedule.summarize(schedule.run(List.of(parts)), Duration.ZERO);
  }

  private Part check(String command) {
    return part("check", session -> session.run(List.of("bash", "-c", command), module));
  }

  private Part part(Class<?> tests, String methods) {
    TestClass testClass = new TestClass(module, tests.getName());
    return part(
        tests.getSimpleName(),
        session -> new TestJvms(List.of()).run(testClass, methods, List.of(), session));
  }

  private static Part part(String name, Part.Work work) {
    return new Part(name, "", Cost.UNKNOWN, false, work);
  }

  static class FailingCases {
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void odd(int number) {
      assert number % 2 == 1 : number + " is\neven";
    }
  }

  static class FailingSetUp {
    @BeforeAll
    static void start() {
      throw new IllegalStateException("no cluster");
    }

    @Test
    void passes() {}
  }

  static class FailingCleanUp {
    @AfterAll
    static void stop() {
      throw new IllegalStateException("a node is left");
    }

    @Test
    void passes() {}
  }

  static class Exiting {
    @Test
    void exits() {
      System.exit(0);
    }
  }

  static class KnownBugs {
    @Test
    @KnownBug(value = "X1", failure = "expected: 1 but was: \\d")
    void expected() {
      assertThat(2).isEqualTo(1);
    }

    @Test
    @KnownBug(value = "X2", failure = "expected: 1", intermittent = true)
    void hidden() {}

    @Test
    @KnownBug(value = "X3", failure = "expected: 1", intermittent = true)
    void other() {
      throw new IllegalStateException("no cluster");
    }

    @Test
    @KnownBug(value = "X4", failure = "expected: 1")
    void fixed() {}
  }
}
