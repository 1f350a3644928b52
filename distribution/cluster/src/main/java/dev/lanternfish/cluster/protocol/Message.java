package dev.lanternfish.cluster.protocol;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.Resource;
import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A control message. {@code askedAt} is a reading of the asker's own clock, which the answer
 * repeats: leases run from it, so no two clocks are ever compared.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @Type(Message.Heartbeat.class),
  @Type(Message.Renewal.class),
  @Type(Message.NoLease.class),
  @Type(Message.NewLeader.class),
  @Type(Message.NameTaken.class),
  @Type(Message.StatementsQuery.class),
  @Type(Message.StatementsAnswer.class),
  @Type(Message.StatementEnded.class)
})
public sealed interface Message {
  /**
   * From every node to the leader.
   *
   * @param hearsLeader whether answers reach the node; it is a member only while they do
   * @param wantsLedger it waits for a new ledger, by which to prove that it sees the leader's store
   * @param replaces an earlier process of its name, which it knows to be dead
   * @param adopted the newest ledger it had a renewal from. It never again obeys an older one
   * @param settled the oldest ledger under which it sent a request that may still be on its way,
   *     else {@code adopted}
   * @param wantedCatalog a catalog version whose quotas someone on the node waits for
   * @param unreachable the gateways that it cannot reach
   * @param complaints the owners that its calls have been stuck on since its last heartbeat
   * @param stalls the nanoseconds for which its machine has kept it waiting, since it started
   */
  record Heartbeat(
      long askedAt,
      Member member,
      NodeLoad load,
      boolean hearsLeader,
      boolean wantsLedger,
      @Nullable Peer replaces,
      Echo echo,
      long viewVersion,
      long adopted,
      long settled,
      long wantedCatalog,
      List<String> unreachable,
      List<Peer> complaints,
      Map<String, PermitUsage> usage,
      Map<Resource, Long> stalls)
      implements Message {}

  /**
   * The last renewal that a node took. It never again takes one that it asked for earlier.
   *
   * @param stamp a vote for the leader, if the renewal was that leader's, else {@code NEVER}
   */
  record Echo(long askedAt, long stamp) {
    public static final Echo NONE = new Echo(Timing.NEVER, Timing.NEVER);
  }

  /**
   * The leader's answer to a heartbeat. It replaces all of the node's allowances.
   *
   * @param leaseNanos 0 from a leader whose hold has run out, and that only asks for a vote
   * @param view null if the node's view is current
   * @param catalogInForce the newest catalog version whose quotas bind
   * @param stamp a reading of the leader's clock, for the next heartbeat to echo
   * @param stalled the leader cannot write to the store or is about to stop, so a coordinator
   *     should take over
   */
  record Renewal(
      long askedAt,
      long ledger,
      long leaseNanos,
      Map<String, Allowance> allowances,
      View.@Nullable Change view,
      long catalogInForce,
      long stamp,
      boolean stalled)
      implements Message {}

  /**
   * The answer of a leader that has written nothing for too long to give leases, and that most of
   * the members still follow. The cluster is then whole, and only its store is at fault.
   */
  record NoLease() implements Message {}

  /** From a coordinator that has taken over, so that nodes need not find that out in the store. */
  record NewLeader(long ledger) implements Message {}

  /** From the leader to a node whose name another live node has. */
  record NameTaken(Member by) implements Message {}

  /**
   * From a node to a coordinator whose statements it works for. One query renews them all.
   *
   * @param cursor how many ends of that coordinator's statements the node has heard of; -1 at first
   * @param unconfirmed statements that the node has yet to hear are running
   */
  record StatementsQuery(long askedAt, long cursor, List<String> unconfirmed) implements Message {}

  /**
   * Renews each statement that is or was confirmed, and has not ended.
   *
   * @param afresh the query's cursor was of no use, so earlier confirmations no longer count
   * @param withheld statements that are running and must pause
   */
  record StatementsAnswer(
      long askedAt,
      long cursor,
      boolean afresh,
      List<String> confirmed,
      List<String> ended,
      List<String> withheld)
      implements Message {}

  /** Prompts a holder to query at once. It names no statement, since an id can be granted again. */
  record StatementEnded() implements Message {}
}
