package dev.lanternfish.calls.outcomes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Sets;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Rpc;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The {@link HomeDirectory} of each statement that a coordinator runs. Any thread may use it. */
public final class HomeDirectories {
  private static final long REVIEW_EVERY = SECONDS.toNanos(1);
  private static final long CLEAN_UP_EVERY = Duration.ofHours(6).toNanos();

  private final HomeDirectory.Node node;

  /** Registers its handlers. */
  public HomeDirectories(Rpc rpc, Membership membership, Loop loop, OutcomeStorage storage) {
    Map<Long, HomeDirectory> byId = new ConcurrentHashMap<>();
    node = new HomeDirectory.Node(rpc, membership, loop, storage, byId);
    rpc.handle(
        Messages.CLAIM,
        (from, claim) ->
            completedFuture(
                byId.get(claim.table().epoch()) instanceof HomeDirectory directory
                    ? directory.grant(from, claim)
                    : Messages.Grant.ENDED));
    rpc.handle(
        Messages.ENDED,
        (_, known) ->
            completedFuture(
                new Messages.Ids(Sets.difference(known.ids(), byId.keySet()).immutableCopy())));
    if (membership.self().role() == Member.Role.COORDINATOR) {
      loop.repeat(storage::deleteAbandoned, CLEAN_UP_EVERY);
    }
  }

  public HomeDirectory open(StatementContext statement) {
    var directory = new HomeDirectory(node, statement.models().run());
    reviewLater(directory);
    return directory;
  }

  private void reviewLater(HomeDirectory directory) {
    node.loop()
        .schedule(
            () -> {
              if (directory.review()) {
                reviewLater(directory);
              }
            },
            REVIEW_EVERY);
  }
}
