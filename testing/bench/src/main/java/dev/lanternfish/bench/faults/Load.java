package dev.lanternfish.bench.faults;

import dev.lanternfish.fakemodel.FakeModelClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** All the clients at once. */
final class Load implements AutoCloseable {
  /** A job has this many seconds of the quota to do. */
  private static final int JOB_SECONDS = 8;

  interface Step {
    void run(Client client) throws InterruptedException;
  }

  private final Client parent;
  private final CountDownLatch stop = new CountDownLatch(1);
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  Load(Client parent, FakeModelClient gateway, int quota, Extras extras) {
    this.parent = parent;
    Duration brief = Duration.ofMillis(300);
    long jobRows = Math.min(Schema.SOURCE.count(), (long) JOB_SECONDS * quota);
    for (int i = 0; i < 2; i++) {
      repeat(brief, client -> new Analyst(client).query(client.oneOf(Analyst.Kind.values())));
      repeat(brief, client -> new Writer(client).write(client.oneOf(Writer.Kind.values())));
      repeat(brief, client -> new Writer(client).read());
      repeat(
          Duration.ofSeconds(2),
          client -> new Canceller(client).cancel(client.oneOf(Canceller.Route.values())));
    }
    repeat(
        brief,
        client ->
            new JobRunner(client)
                .run(
                    gateway,
                    client.oneOf(JobRunner.Kind.values()),
                    client.oneOf(JobShape.values()),
                    jobRows));
    repeat(Duration.ofSeconds(1), client -> new JobWatcher(client).look());
    repeat(
        Duration.ofSeconds(3),
        client -> new Revoker(client).revoke(client.oneOf(Revoker.Kind.values())));
    extras.repeated().forEach(each -> repeat(each.pause(), each.step()));
    repeat(
        Duration.ofSeconds(17), client -> new Administrator(client, gateway, quota).lowerQuota());
    repeat(brief, client -> new Picker(client, quota).pick(client.oneOf(Picker.Kind.STATEMENTS)));
    repeat(Duration.ofSeconds(1), client -> new Spender(client, quota).overspend());
    repeat(brief, client -> new CacheClearer(client).clear());
  }

  private void repeat(Duration pause, Step step) {
    Client client = parent.fork();
    threads.execute(
        task(
            client,
            _ -> {
              while (!stop.await(pause.toMillis(), TimeUnit.MILLISECONDS)) {
                step.run(client);
              }
            }));
  }

  /** Takes each step once, side by side. */
  static void once(Client parent, List<Step> steps) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      steps.forEach(step -> threads.execute(task(parent.fork(), step)));
    }
  }

  private static Runnable task(Client client, Step step) {
    return () -> {
      try (client) {
        step.run(client);
      } catch (InterruptedException | RuntimeException e) {
        client.recorder.surprise(Violation.Promise.PROGRESS, "a client gave up: %s", e);
      }
    };
  }

  /** Lets each client finish what it has begun. */
  void finish() {
    stop.countDown();
    threads.close();
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }
}
