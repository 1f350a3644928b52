package dev.lanternfish.engine.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchWorkersTest {
  @Test
  void aWorkerThatFailedAStepIsPassedOver() {
    List<Member> members =
        IntStream.range(0, 3)
            .mapToObj(
                i ->
                    new Member(
                        new Peer("w" + i, i, "127.0.0.1", 1),
                        Member.Role.WORKER,
                        Member.State.ACTIVE,
                        0,
                        0))
            .toList();
    Peer cutOff = members.getFirst().peer();
    List<Object> asked = new ArrayList<>();
    Rpc rpc =
        Reflection.newProxy(
            Rpc.class,
            (_, _, arguments) -> {
              asked.add(arguments[0]);
              return arguments[0].equals(cutOff)
                  ? CompletableFuture.failedFuture(new IllegalStateException("no store"))
                  : CompletableFuture.completedFuture(new BatchTask.Report(null, null, null, null));
            });
    Membership membership =
        Reflection.newProxy(
            Membership.class,
            (_, method, _) -> method.getName().equals("isSlow") ? false : members);

    var workers = new BatchWorkers(rpc, membership);
    for (int step = 0; step < 200; step++) {
      var _ =
          workers.run(
              new BatchTask(
                  BatchTask.Step.POLL, null, null, null, "tag", null, null, Set.of(), true));
    }
    assertThat(asked)
        .containsOnlyOnce(cutOff)
        .containsAll(members.stream().map(Member::peer).toList());
  }
}
