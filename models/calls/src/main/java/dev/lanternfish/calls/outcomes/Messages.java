package dev.lanternfish.calls.outcomes;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What homes and their coordinator say to each other. A set of shards travels as its bits. */
final class Messages {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  static final Method<Claim, Grant> CLAIM =
      new Method<>("outcomes.claim", Claim.class, Grant.class, PATIENCE);
  static final Method<Entries, Winners> ENTER =
      new Method<>("outcomes.enter", Entries.class, Winners.class, PATIENCE);
  static final Method<Entries, Winners> ENTER_CENTRALLY =
      new Method<>("outcomes.enter-centrally", Entries.class, Winners.class, PATIENCE);
  static final Method<Save, Saved> SAVE =
      new Method<>("outcomes.save", Save.class, Saved.class, Duration.ofSeconds(5));

  /** Of some epochs and homes, those that have ended. */
  static final Method<Ids, Ids> ENDED =
      new Method<>("outcomes.ended", Ids.class, Ids.class, PATIENCE);

  private Messages() {}

  static <Q, R> CompletableFuture<R> callByName(
      Rpc rpc, Membership membership, String name, Method<Q, R> method, Q request) {
    return membership
        .member(name)
        .map(member -> rpc.call(member.peer(), method, request))
        .orElseGet(
            () ->
                failedFuture(
                    new SqlException(SqlState.CONNECTION_FAILURE, name + " is not a member")));
  }

  record Ids(Set<Long> ids) {}

  /** One model's part of a statement's table, during one epoch. */
  record TableId(String coordinator, long epoch, CacheNamespace namespace) {}

  /**
   * A home as its coordinator has appointed it.
   *
   * @param life changes when the worker forgets the coordinator's homes
   * @param prefix and {@code run} are those of its {@link OutcomeSeries}
   */
  record HomeId(long id, Peer coordinator, long life, long namespace, String prefix, int run) {}

  /**
   * Asks for the homes of the wanted shards, and to be the home of those and the owned that have
   * none.
   */
  record Claim(TableId table, long life, long[] wanted, long[] owned) {}

  /**
   * A wanted shard that it leaves out is to be claimed again shortly.
   *
   * @param ended whether the epoch is over
   * @param own null if the claimant is the home of none of them
   */
  record Grant(boolean ended, @Nullable Own own, List<Elsewhere> others) {
    static final Grant ENDED = new Grant(true, null, List.of());
    static final Grant LATER = new Grant(false, null, List.of());
  }

  /**
   * @param version orders it against the {@link Save}s that take shards away
   * @param earlier what the shards' earlier homes have saved
   */
  record Own(HomeId home, long version, long[] shards, List<OutcomeSeries> earlier) {}

  record Elsewhere(Peer home, long[] shards) {}

  /**
   * @param outcome null to look only
   */
  record Offer(OutcomeKey key, @Nullable Outcome outcome) {}

  record Entries(TableId table, List<Offer> offers) {}

  /**
   * @param outcomes for each offer, the table's outcome if that is another
   * @param allHere false if some had to be passed on, so that the sender should ask for their homes
   *     again
   */
  record Winners(List<@Nullable Outcome> outcomes, boolean allHere) {}

  /**
   * Has a home give up some shards, perhaps none, and save its entries.
   *
   * @param files how many must be in the store; null for enough to hold every entry so far
   */
  record Save(HomeId home, long version, long[] released, @Nullable Integer files) {}

  /**
   * It comes within a few seconds, even if the store has not taken all the files yet.
   *
   * @param series null if the worker has forgotten the home
   */
  record Saved(@Nullable OutcomeSeries series, int filesWanted) {}
}
