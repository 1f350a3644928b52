package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.List;

/** Kills and restarts a worker every 30 s from 15 s on, and the job's coordinator once. */
final class BadNight implements AutoCloseable {
  static final int USUAL_TAKEOVER_SECONDS = 30;
  private static final Duration STEP = Duration.ofSeconds(15);

  private final Thread faults;

  BadNight(LocalCluster cluster) {
    this(cluster, USUAL_TAKEOVER_SECONDS);
  }

  /**
   * @param takeoverSeconds when the coordinator dies: a multiple of 30
   */
  BadNight(LocalCluster cluster, int takeoverSeconds) {
    checkArgument(
        takeoverSeconds > 0 && takeoverSeconds % 30 == 0, "a takeover needs a multiple of 30 s");
    faults =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    run(cluster, takeoverSeconds / STEP.toSeconds());
                  } catch (InterruptedException | ClosedByInterruptException _) {
                    // The job has ended.
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                });
  }

  private static void run(LocalCluster cluster, long takeoverStep)
      throws IOException, InterruptedException {
    List<LocalNode> workers = cluster.nodes(Role.WORKER);
    long start = System.nanoTime();
    for (int step = 1; ; step++) {
      Thread.sleep(STEP.multipliedBy(step).minusNanos(System.nanoTime() - start));
      if (step % 2 == 1 || step == takeoverStep) {
        LocalNode victim =
            step == takeoverStep
                ? cluster.nodes(Role.COORDINATOR).getFirst()
                : workers.get(step / 2 % workers.size());
        System.out.printf("%3d s: killing %s%n", STEP.toSeconds() * step, victim.name());
        victim.kill();
        cluster.up();
      }
    }
  }

  @Override
  public void close() throws InterruptedException {
    faults.interrupt();
    faults.join();
  }
}
