package dev.lanternfish.bench.job;

import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.List;

/** Kills and restarts a worker every 30 s from 15 s on, and the job's coordinator once, at 30 s. */
final class BadNight implements AutoCloseable {
  private static final Duration STEP = Duration.ofSeconds(15);

  private final Thread faults;

  BadNight(LocalCluster cluster) {
    faults =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    run(cluster);
                  } catch (InterruptedException | ClosedByInterruptException _) {
                    // The job has ended.
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                });
  }

  private static void run(LocalCluster cluster) throws IOException, InterruptedException {
    List<LocalNode> workers = cluster.nodes(Role.WORKER);
    long start = System.nanoTime();
    for (int step = 1; ; step++) {
      Thread.sleep(STEP.multipliedBy(step).minusNanos(System.nanoTime() - start));
      if (step % 2 == 1 || step == 2) {
        LocalNode victim =
            step == 2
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
