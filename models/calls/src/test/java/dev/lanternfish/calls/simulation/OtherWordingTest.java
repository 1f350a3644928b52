package dev.lanternfish.calls.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Frames;
import dev.lanternfish.calls.wire.Outbox;
import dev.lanternfish.core.model.AnswerIdentity;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** In a rolling upgrade, the node that makes a key may word a function otherwise than its owner. */
class OtherWordingTest extends Simulated {
  @Test
  void anOwnerSendsTheWordingThatTheAskerHashed() {
    start(1, new Quota(1000, 0, 0, 0));
    Run job = world.job(List.of("first")).start().awaits(new CompletableFuture<>());
    world.time.run(2);
    CallSite site = job.site(1);
    Question ours = ModelFunction.SUMMARIZE.question(List.of());
    Question theirs = new Question(ours.function(), "Be brief.", ours.shape(), ours.size(), false);

    Outbox otherRelease =
        new Outbox(
            world
                .network
                .attach(new Peer("other", 0, "other", 0))
                .link(world.workers.getFirst().member.peer(), Frames.TOPIC));
    otherRelease.add(new Frame.Open(1, job.epoch.id(), job.context, site, false, null));
    otherRelease.add(new Frame.Options(1, theirs));
    otherRelease.add(
        new Frame.Asks(
            1, 1, new CallKey[] {new CallKey(1, 2, 3, 4)}, new byte[][] {"row".getBytes(UTF_8)}));
    otherRelease.flush();
    world.time.run(2);
    world.query(List.of("row")).finish().assertRight();

    assertThat(AnswerIdentity.of(site.model(), theirs))
        .isNotEqualTo(AnswerIdentity.of(site.model(), ours));
    assertThat(gateway.arrivals)
        .extracting(arrival -> arrival.instruction, arrival -> arrival.texts.getFirst())
        .containsExactly(
            tuple(ours.instruction(), "first"),
            tuple("Be brief.", "row"),
            tuple(ours.instruction(), "row"));
  }
}
