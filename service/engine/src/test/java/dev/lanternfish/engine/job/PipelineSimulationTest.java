package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.notify.Notification;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random graphs on two real coordinators, against {@link PipelineModel}. A start can be held
 * between its check and its commit, while the graph changes or the other coordinator overtakes it,
 * and may then crash. Each start in the log must be one that the model allows, and none may be left
 * out.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PipelineSimulationTest {
  private static final int SEEDS = Integer.getInteger("seeds", 4);
  private static final int ACTIONS = 150;
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e", "f");
  private static final String YEARLY = "SCHEDULE '0 0 1 1 *'";

  /** Holds the starts that come to it, until it says whether they crash. */
  private record Gate(CompletableFuture<Void> reached, CompletableFuture<Boolean> crashes) {}

  /**
   * The threads that a poll starts inherit it. A start stores its bookmark just before its commit.
   */
  private static final InheritableThreadLocal<Gate> GATE = new InheritableThreadLocal<>();

  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public void put(String key, byte[] content) {
          if (key.startsWith("catalog/bookmarks/") && GATE.get() instanceof Gate closed) {
            closed.reached().complete(null);
            if (closed.crashes().join()) {
              throw StoreException.refused(SqlState.ADMIN_SHUTDOWN, "crashed", null);
            }
          }
          super.put(key, content);
        }
      };
  private final PipelineModel model = new PipelineModel();
  private final Map<String, Long> commitVersions = new HashMap<>();
  private final Set<String> knownRuns = new HashSet<>();
  private final List<String> history = new ArrayList<>();

  /** All ticks that the real clock has set are due by then. */
  private final Year firstYear = Year.now(ZoneOffset.UTC).plusYears(3);

  private Random random = new Random(0);
  private int generation;
  private int statements;
  private int starts;
  private long readVersion;

  /** Its starts pass the gate. The statements all go through the other. */
  private ScriptedCoordinator gated = gatedCoordinator();

  private ScriptedCoordinator other = new ScriptedCoordinator("other", store);

  private ScriptedCoordinator gatedCoordinator() {
    return new ScriptedCoordinator("gated" + generation++, store);
  }

  @AfterEach
  void close() {
    gated.close();
    other.close();
  }

  static LongStream seeds() {
    return LongStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyStepRunsExactlyWhenTheModelSays(long seed) {
    random = new Random(seed);
    other.run("CREATE USER ann PASSWORD 'long enough'");
    other.run("CREATE TABLE t (id int)");
    other.run("CREATE NOTIFIER oncall WITH (url_env = 'NO_SUCH_VARIABLE')");
    other.run("GRANT INSERT ON t TO ann");
    other.run("GRANT USAGE ON NOTIFIER oncall TO ann");
    readVersion = other.catalog.snapshot().version();
    try {
      for (int i = 0; i < ACTIONS; i++) {
        switch (random.nextInt(20)) {
          case 0 -> model.year++;
          case 1 -> crash(random.nextBoolean());
          case 2, 3 -> settle();
          case 4, 5, 6, 7, 8, 9 -> pollAndInterfere();
          default -> act();
        }
        compare();
      }
      settle();
    } catch (AssertionError e) {
      throw new AssertionError("after " + String.join("\n", history), e);
    }
    assertThat(starts).isPositive();
  }

  private void act() {
    String name = NAMES.get(random.nextInt(NAMES.size()));
    List<String> running = model.steps.keySet().stream().filter(model::isRunning).toList();
    if (!running.isEmpty() && random.nextInt(3) > 0) {
      end(running.get(random.nextInt(running.size())), random.nextInt(7) > 0);
    } else if (!model.steps.containsKey(name)) {
      List<String> after = random.nextInt(5) == 0 ? List.of() : someSteps();
      execute(
          "SUBMIT JOB %s %s NOTIFY oncall AS %s".formatted(name, trigger(after), sql(++statements)),
          model.submit(name, after, statements));
    } else if (model.step(name).paused && random.nextInt(4) > 0) {
      execute("RESUME JOB " + name, model.resume(name));
    } else {
      change(name);
    }
    noteOwnChanges();
  }

  /** The model has these already. */
  private void noteOwnChanges() {
    readVersion = other.catalog.snapshot().version();
    catalog().list(JobEntry.KEYSPACE).forEach(run -> knownRuns.add(run.queryId()));
  }

  private void change(String name) {
    switch (random.nextInt(30)) {
      case 0, 1, 2 -> execute("CANCEL JOB " + name, model.cancel(name));
      case 3, 4, 5, 6 -> execute("RESUME JOB " + name, model.resume(name));
      case 7, 8 -> execute("DROP JOB " + name, model.drop(name));
      case 9, 10, 11, 12, 13, 14 -> {
        List<String> after = random.nextInt(6) == 0 ? List.of() : someSteps();
        execute("ALTER JOB %s %s".formatted(name, trigger(after)), model.follow(name, after));
      }
      case 15, 16, 17, 18 -> replaceStatement(name);
      case 19 -> pauseAll(random.nextBoolean());
      default -> execute("RUN JOB " + name, model.run(name));
    }
  }

  private void pauseAll(boolean byRestore) {
    history.add(byRestore ? "restore" : "NOLOGIN");
    model.steps.keySet().forEach(name -> assertThat(model.cancel(name)).isEqualTo("ok"));
    if (byRestore) {
      other.catalog.commit(JobRestore::pauseAll);
      model.unsentNotices = 0;
    } else {
      other.run("ALTER USER ann NOLOGIN");
      other.run("ALTER USER ann LOGIN");
    }
  }

  private List<String> someSteps() {
    List<String> all = List.copyOf(model.steps.keySet());
    return IntStream.range(0, all.isEmpty() ? 0 : 1 + random.nextInt(2))
        .mapToObj(_ -> all.get(random.nextInt(all.size())))
        .distinct()
        .sorted()
        .toList();
  }

  private static String trigger(List<String> after) {
    return after.isEmpty() ? YEARLY : "AFTER " + String.join(", ", after);
  }

  private static String sql(int statement) {
    return "INSERT INTO t SELECT generate_series(1, " + statement + ")";
  }

  private void execute(String sql, String expected) {
    history.add(sql + " -> " + expected);
    String outcome = PipelineModel.OK;
    try {
      other.runAs("ann", sql);
    } catch (SqlException e) {
      outcome = e.state().code();
    }
    assertThat(outcome).as(sql).isEqualTo(expected);
  }

  private void end(String name, boolean commits) {
    history.add(name + (commits ? " commits" : " fails"));
    JobEntry run = other.job(name);
    ScriptedCoordinator holder = gated.holds(run) ? gated : other;
    until(
        () -> {
          holder.reconcile();
          for (ScriptedCoordinator.Plan plan : holder.takePlansOf(run)) {
            var _ =
                commits
                    ? plan.end.complete(null)
                    : plan.end.completeExceptionally(
                        new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero"));
          }
          return !other.job(name).isRunning();
        });
    if (commits) {
      model.commit(name);
      commitVersions.put(name, other.catalog.snapshot().version(JobEntry.KEYSPACE.key(name)));
    } else {
      model.fail(name);
    }
  }

  private static void until(Callable<Boolean> condition) {
    await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofMinutes(1))
        .until(condition);
  }

  private Instant now() {
    return firstYear.plusYears(model.year).atDay(100).atStartOfDay().toInstant(ZoneOffset.UTC);
  }

  private void pollAndInterfere() {
    history.add("a poll begins");
    var closed = new Gate(new CompletableFuture<>(), new CompletableFuture<>());
    var _ = gated.catalog.snapshot();
    GATE.set(closed);
    CompletableFuture<?> poll =
        gated.coordinator.startScheduledJobs(InstantSource.fixed(now())).exceptionally(_ -> null);
    GATE.remove();
    CompletableFuture.anyOf(poll, closed.reached()).join();
    model.steps.keySet().stream().filter(model::mayStart).toList().forEach(this::outdateHeldStart);
    for (int i = random.nextInt(4); i > 0; i--) {
      if (random.nextInt(3) == 0) {
        poll(other);
      } else {
        act();
      }
    }
    boolean crashes = random.nextInt(8) == 0;
    history.add(crashes ? "the poll crashes" : "the poll ends");
    closed.crashes().complete(crashes);
    var _ = poll.join();
    readStarts();
    if (crashes) {
      crash(false);
    }
  }

  /** Random actions seldom leave a step due, and yet with another statement or newer inputs. */
  private void outdateHeldStart(String name) {
    List<String> after = model.step(name).after;
    int choice = random.nextInt(4);
    if (choice == 0) {
      replaceStatement(name);
    } else if (choice == 1 && !after.isEmpty()) {
      String upper = after.getFirst();
      execute("CANCEL JOB " + name, model.cancel(name));
      execute("RUN JOB " + upper, model.run(upper));
      if (model.isRunning(upper)) {
        end(upper, true);
      }
      execute("RESUME JOB " + name, model.resume(name));
    }
    noteOwnChanges();
  }

  private void replaceStatement(String name) {
    execute(
        "ALTER JOB %s AS %s".formatted(name, sql(++statements)),
        model.replaceStatement(name, statements));
  }

  private void poll(ScriptedCoordinator coordinator) {
    history.add("a whole poll");
    coordinator.tick(now());
    readStarts();
  }

  /** A run may be due only once another has started, so this polls until nothing changes. */
  private void settle() {
    long before;
    do {
      before = readVersion;
      poll(random.nextBoolean() ? gated : other);
    } while (readVersion != before);
    assertThat(model.steps.keySet()).as("steps that are left out").noneMatch(model::mayStart);
  }

  /** The new coordinators know nothing but the store, and take the running jobs over. */
  private void crash(boolean both) {
    history.add(both ? "all crash" : "one crashes");
    gated.close();
    gated = gatedCoordinator();
    if (both) {
      other.close();
      other = new ScriptedCoordinator("other" + generation, store);
    }
    catalog().list(JobEntry.KEYSPACE).stream()
        .filter(run -> run.isRunning() && !other.holds(run))
        .forEach(run -> other.takeOver(run.name()));
    readVersion = other.catalog.snapshot().version();
  }

  /** Checks the starts in the log, entry by entry. */
  private void readStarts() {
    long latest = other.catalog.snapshot().version();
    while (readVersion < latest) {
      var then = new CatalogView(other.catalog.snapshotAt(++readVersion));
      List<JobEntry> started =
          JobEntry.allRuns(then).filter(run -> !knownRuns.contains(run.queryId())).toList();
      assertThat(started).extracting(JobEntry::name).doesNotHaveDuplicates();
      for (JobEntry run : started) {
        history.add(run.name() + " starts");
        assertThat(model.mayStart(run.name())).as("may %s start?", run.name()).isTrue();
        long snapshot = then.require(JobDefinition.KEYSPACE, run.name()).catalogVersion();
        for (String followed : model.step(run.name()).after) {
          assertThat(snapshot).isGreaterThanOrEqualTo(requireNonNull(commitVersions.get(followed)));
        }
      }
      for (JobEntry run : started) {
        knownRuns.add(run.queryId());
        model.start(run.name());
        model.step(run.name()).lastPolledYear = model.year;
        starts++;
      }
    }
  }

  private void compare() {
    CatalogView catalog = catalog();
    assertThat(catalog.list(Schedule.KEYSPACE))
        .extracting(Schedule::name)
        .containsExactlyElementsOf(model.steps.keySet());
    model.steps.forEach(
        (name, step) -> {
          assertThat(catalog.require(Schedule.KEYSPACE, name).isPaused()).isEqualTo(step.paused);
          assertThat(catalog.get(JobEntry.KEYSPACE, name).map(JobEntry::state).orElse(null))
              .as(name)
              .isEqualTo(step.state);
          catalog
              .get(JobDefinition.KEYSPACE, name)
              .ifPresent(run -> assertThat(run.sql()).isEqualTo(sql(step.runsStatement)));
        });
    assertThat(Notification.unsent(catalog, "oncall")).hasSize(model.unsentNotices);
  }

  private CatalogView catalog() {
    return new CatalogView(other.catalog.snapshot());
  }
}
