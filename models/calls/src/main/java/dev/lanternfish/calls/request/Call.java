package dev.lanternfish.calls.request;

import dev.lanternfish.calls.input.Input;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Chain;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One call site's need for the answer to one input. Sites that need the same answer share only
 * that: each has a call of its own, so no site's failures count against another's row.
 */
public abstract class Call extends Chain.Element<Call> {
  /** An open request, as each of its inputs knows it. */
  public interface Carrier {
    /** This input needs it no longer. It hangs up once none does. */
    void release();
  }

  /** A route, as the calls that it has sent know it. */
  interface Way {
    void forget(Call call);

    boolean holdsForAnother(Call call);
  }

  /**
   * Word for later statements that an input has failed.
   *
   * @param exists whether an earlier run of any statement left it
   */
  public record FailureMark(boolean exists, Runnable leave) {}

  /** A billed failure that no other gateway has confirmed yet. */
  record Unconfirmed(String gateway, Result.Failure failure, long since) {}

  public enum State {
    /** Not submitted yet. */
    NEW,
    QUEUED,
    /** A request for its input is open, whether this site's or another's. */
    SENT,
    /** It waits to be sent again. */
    RESTING,
    /** Its reply is held until it is confirmed, or until the ledger has heard of its failure. */
    FAILED,
    DONE
  }

  /** As the route that last sent it words it. */
  Prompt prompt;

  /** The route that last sent it, and whose evidence {@link #suspect} is part of. */
  @Nullable Way route;

  /** The routes that have passed it on, since they cannot take a text so long. */
  Set<Way> tooLongFor = Set.of();

  @Nullable Unconfirmed unconfirmed;

  /** How often the flex tier may yet fail it, before it is asked at the standard tier. */
  int flexTriesLeft = FlexBackoff.TRIES_OF_A_CALL;

  State state = State.NEW;

  /** Whether its latest request asked for that tier, where being slow is no reason to hedge. */
  boolean inFlexTier;

  long queuedAt;

  /** When this site first sent it. */
  FailedRun.@Nullable Period askedIn;

  Evidence.@Nullable Suspect suspect;

  /** The most inputs in a request that carries it. Halved to corner a bad input. */
  int groupLimit = Integer.MAX_VALUE;

  /** Its packed answer, which waits for comparison. */
  @Nullable SpotCheck spotCheck;

  /** Whether its latest request was another question's about its text, which hedges it. */
  boolean rides;

  /** Null unless it has attachments. */
  Input.@Nullable Size attached;

  OutputCap cap = OutputCap.FIRST;
  RemoteModel.@Nullable Split split;
  int ownRequests;
  int lostConnections;
  int hedges;

  /** Its request was given up for being slow, so the next one counts as a hedge. */
  boolean replacing;

  /** A server had no room for it, perhaps only because of other open requests. */
  boolean crowdedOut;

  /** It has had the one retry that {@link Result.Failure#SCHEMA_NOT_MET} is worth. */
  boolean missedSchema;

  /** Until then it is taken to be failing for its size, like every request so long. */
  long clearedUntil = Long.MIN_VALUE;

  /** It has left the head of the queue to be looked up again, and goes back there. */
  boolean lookingAgain;

  protected Call(Prompt prompt) {
    this.prompt = prompt;
  }

  public final State state() {
    return state;
  }

  public final Prompt prompt() {
    return prompt;
  }

  /** With its attachments, since gateways limit the size of a request. */
  final int textBytes() {
    return attached == null ? keptBytes() : attached.textBytes() + attached.attachedBytes();
  }

  /** Whether it is held for a second gateway, with no request open. */
  protected final boolean awaitsSecondGateway() {
    return route != null && route.holdsForAnother(this);
  }

  final boolean failedAt(String gateway) {
    return unconfirmed != null && unconfirmed.gateway().equals(gateway);
  }

  protected abstract CallKey key();

  /** The length of {@link #text}. */
  protected abstract int keptBytes();

  /** At a call site with attachments, it may be an encoded {@link Input}. */
  protected abstract byte[] text();

  /** Whether a row still waits for it. */
  protected abstract boolean isWanted();

  /** Whether a request for its input is open, or has just failed for good. */
  protected abstract boolean isUnderWay();

  /** Whether a reply has come, and waits to be checked. */
  protected abstract boolean hasReply();

  /** Whether another buyer may have bought its answer since it was looked up. */
  protected abstract boolean isOvertaken();

  /** Looks it up, and submits it again if there is still no answer. */
  protected abstract void lookUpAgain();

  /** When any site last sent its input. */
  protected abstract long lastSentAt();

  protected abstract void departed(Carrier request, long now);

  /** Follows {@link #answered}, or whatever else became of the call. */
  protected abstract void cameBack(Carrier request);

  /** Even a call that is done passes its answer on, since it was paid for. */
  protected abstract void answered(Result.Value value, String servedBy, int packCheck);

  /** Takes back the stored answers that the {@link PackCheck} of this id has vouched for. */
  protected abstract void packsFailed(int check);

  protected abstract void findFailureMark(Consumer<FailureMark> found);

  /** Leaves word of a failure that is not confirmed yet, so that no other owner buys it again. */
  protected abstract void failedOnce(String gateway, Result.Failure failure);

  protected abstract void failed(Result.Failure failure);

  /** Its site has ended. */
  protected abstract void abandoned();
}
