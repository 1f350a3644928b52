package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.model.Quota;
import io.airlift.slice.Slices;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A job on 80 workers, of which 8 own its shards. Each pair of nodes has 20 calls a second, as when
 * 37 owners share 60,000.
 */
class ManyAskersTest extends Simulated {
  private static final int WORKERS = 80;
  private static final int OWNERS = 8;
  private static final int QUOTA = 13_000;

  private final List<Asker> askers = new ArrayList<>();

  /** Keeps a second of calls unsent at each of two sites, as a call operator does. */
  private final class Asker {
    final Run job;
    final ModelCaller caller;
    final String name;
    int asked;
    int answered;
    boolean stopped;

    Asker(Run job, World.Node node) {
      this.job = job;
      caller = job.callerOn(node);
      name = node.member.name();
      world.time.after(world.time.random.nextLong(Timeline.nanos(0.1)), this::topUp);
    }

    void topUp() {
      if (stopped) {
        return;
      }
      for (int site = 0; site < job.sites; site++) {
        for (long n = caller.unsent(job.site(site)); n < QUOTA / WORKERS / job.sites; n++) {
          ask(site, name + " row " + asked++);
        }
      }
      world.time.after(Timeline.nanos(0.1), this::topUp);
    }

    void ask(int site, String text) {
      caller
          .ask(job.site(site), List.of(Slices.utf8Slice(text)), 0)
          .thenAccept(
              answer ->
                  answered += answer.equals(new Answer.Value(Service.answerTo(text))) ? 1 : 0);
    }
  }

  private void startJob() {
    start(WORKERS, new Quota(QUOTA, 0, 0, 0));
    world.control.mostOwners = OWNERS;
    world.control.changed();
    Run job = world.job(List.of()).with(run -> run.sites = 2).keptOpen();
    world.workers.forEach(worker -> askers.add(new Asker(job, worker)));
    world.time.run(2);
  }

  @Test
  void theQuotaIsFilledWithFewMessages() {
    startJob();
    long messages = world.network.messages;
    int replicas = world.network.called.get("answers.hold").size();
    int requests = gateway.arrivals.size();
    world.time.run(3);
    double calls = gateway.arrivals.size() - requests;

    assertThat(calls).isGreaterThan(0.99 * 3 * QUOTA);
    assertThat((world.network.messages - messages) / calls).isLessThan(0.45);
    assertThat((world.network.called.get("answers.hold").size() - replicas) / calls)
        .isLessThan(0.03);

    askers.forEach(asker -> asker.stopped = true);
    assertThat(world.time.runUntil(() -> askers.stream().allMatch(a -> a.answered == a.asked), 5))
        .isTrue();
  }

  @Test
  void aSmallQueryWaitsForNoRoundOfTheJob() {
    startJob();
    gateway.medianSeconds = 0.01;
    Run query = world.query(rows("small", 20)).with(run -> run.user = "bo").finish().assertRight();
    askers.forEach(asker -> asker.stopped = true);
    assertThat(query.seconds).isLessThan(0.2);
  }
}
