package dev.lanternfish.calls.answers;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.primitives.Longs;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Detours;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The other workers that buy answers for one namespace. A shard has two buyers after it has moved,
 * while an asker routes around its owner, and when the model has two gateways. The store has their
 * answers only a second later, and never their open requests.
 *
 * <p>So each worker tells the others in which shards it buys. A look-up in a shard that another has
 * claimed asks that one too, takes the newest answer, and waits for a call that is under way there.
 * A claim is forgotten once its maker has given it up and its answers are loaded from the store.
 * This lives on the loop.
 */
final class PeerWriters implements Flusher.Flushable {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final long RETRY_NANOS = SECONDS.toNanos(1);
  private static final long SHRINK_EVERY_NANOS = SECONDS.toNanos(1);
  private static final int KEYS_PER_REQUEST = 128;

  /** More questions would leave a slow peer no time to upload its answers and end its claim. */
  private static final int MOST_REQUESTS_IF_SLOW = 4;

  static final Method<Claim, Void> CLAIM =
      new Method<>("answers.claim", Claim.class, Void.class, PATIENCE);
  static final Method<Question, Reply> ASK =
      new Method<>("answers.ask-rival", Question.class, Reply.class, PATIENCE);

  /**
   * @param life rises whenever its maker opens the namespace. The store has all answers of an
   *     earlier life, and the maker may have none
   * @param number rises with each that its maker sends in one life
   */
  record Claim(long namespace, long life, long number, List<Long> shardBits) {
    BitSet shards() {
      return BitSet.valueOf(shardBits.stream().mapToLong(Long::longValue).toArray());
    }
  }

  record Question(Claim claim, List<CallKey> keys) {}

  /**
   * @param pursued for each key, whether to wait for the peer's call
   */
  record Reply(Claim claim, List<AnswerDisk.Known> answers, List<Boolean> pursued) {}

  /** This node's side of the namespace, under all of its gateways. */
  interface Host {
    BitSet ownedShards();

    Replicas replicas();

    /** The calls, on any namespace, that this node is looking up, has queued or has sent. */
    Map<CallKey, ? extends Pursuit> pursued();

    /** When the last upload that left nothing behind began. */
    long uploadedAtNanos();

    /** What this node's disk has, with every earlier put. */
    CompletableFuture<List<AnswerDisk.Known>> read(List<CallKey> keys);

    /** The same after a new listing of the store. It does not fail, and takes seconds at most. */
    CompletableFuture<List<AnswerDisk.Known>> readAfresh(List<CallKey> keys);

    /** Loads from the store, while look-ups go on. It fails if it could not load all. */
    CompletableFuture<Void> load(BitSet shards);

    /** Holds the look-ups in these shards until they are loaded anew. */
    void unload(BitSet shards);
  }

  private static final class PeerWriter {
    /** All that it has claimed, less what it has given up and this node has loaded since. */
    final BitSet shards = new BitSet();

    /** What it has given up and this node is loading. */
    @Nullable BitSet settling;

    long lastClaim;
    int openRequests;
    long givenUpAt = Long.MIN_VALUE;
    List<Inquiry> unsent = new ArrayList<>();
    final long life;

    PeerWriter(long life) {
      this.life = life;
    }
  }

  private final long namespace;
  private final long life;
  private final Host host;
  private final Detours rpc;
  private final Membership membership;
  final Loop loop;
  private final Flusher flusher;
  private final OwnClaim own = new OwnClaim();
  private final BitSet claimedByOthers = new BitSet();
  private final Set<Peer> told = new HashSet<>();
  private final Set<Peer> outOfTouch = new HashSet<>();
  private final Map<Peer, PeerWriter> peerWriters = new HashMap<>();
  private final Multimap<CallKey, Inquiry> inquiries = ArrayListMultimap.create();

  /** The shards whose look-ups wait for the next roll call, and for the one in progress. */
  private final BitSet uncalled = Segment.allShards();

  private final BitSet called = new BitSet();
  private final List<Inquiry> awaitingRollCall = new ArrayList<>();

  /** The peers that were lost since the last roll call began. */
  private final Set<Peer> lost = new HashSet<>();

  /** By shard, the epoch before which a look-up may have missed answers that no peer now claims. */
  private final long[] staleBefore = new long[ShardAssignment.SHARDS];

  private long epoch;
  private boolean greeted;
  private long claims;
  private long shrunkAtNanos;
  private boolean untold;

  PeerWriters(long namespace, long life, Host host, AnswerStore.Node node) {
    this.life = life;
    this.namespace = namespace;
    this.host = host;
    rpc = node.detours();
    membership = node.membership();
    loop = node.loop();
    flusher = node.flusher();
  }

  /** This node stores an answer in the shard, or may be about to buy one. */
  void claim(int shard) {
    long now = loop.nanos();
    if (own.use(shard, now)) {
      own.add(shard, host.ownedShards(), now);
      told.clear();
      tellSoon();
    }
  }

  /** Rises whenever a look-up that began earlier may have missed another worker's answers. */
  long epoch() {
    return epoch;
  }

  /**
   * Answers a look-up that has been made on this node.
   *
   * @param certain whether this node could tell what the store has
   * @param epoch when the look-up began
   * @param again repeats the look-up from its start
   */
  void complete(
      Lookup lookup, @Nullable Stored found, boolean certain, long epoch, Runnable again) {
    if (!lookup.isWanted()) {
      lookup.unknown();
      return;
    }
    if (found == null || !lookup.accepts(found)) {
      claim(lookup.key().shard());
    }
    start(new Inquiry(this, lookup, found, certain, epoch, again));
  }

  /**
   * Learns the claims that were made before this node first used the namespace. They are sent to a
   * new member too, but its first look-ups can overtake them.
   */
  void greet() {
    if (!greeted) {
      greeted = true;
      callRoll();
    }
  }

  private void callRoll() {
    Set<Peer> workers = otherWorkers();
    boolean afterLoss = !lost.isEmpty();
    workers.removeAll(lost);
    lost.clear();
    called.or(uncalled);
    uncalled.clear();
    new RollCall(rpc, loop, ownClaim(), host.replicas(), this::heard)
        .run(workers)
        .thenAcceptAsync(
            adopted -> {
              if (afterLoss || adopted) {
                Arrays.fill(staleBefore, ++epoch);
              }
              called.clear();
              List<Inquiry> due = List.copyOf(awaitingRollCall);
              awaitingRollCall.clear();
              due.forEach(this::start);
            },
            loop);
  }

  RollCall.Presence answerRollCall(Peer from, Claim claim) {
    heard(from, claim);
    shrinkNowAndThen();
    return new RollCall.Presence(ownClaim(), host.replicas().buyers());
  }

  Claim adopt(List<Peer> buyers) {
    buyers.forEach(host.replicas()::adopt);
    return ownClaim();
  }

  /** Removes the shards in which another worker may have answers that this one lacks. */
  BitSet uncontested(BitSet shards) {
    shards.andNot(uncalled);
    shards.andNot(called);
    shards.andNot(claimedByOthers);
    return shards;
  }

  boolean needsRollCall(int shard) {
    return uncalled.get(shard) || called.get(shard);
  }

  private void start(Inquiry inquiry) {
    int shard = inquiry.key().shard();
    if (needsRollCall(shard)) {
      awaitingRollCall.add(inquiry);
      if (called.isEmpty()) {
        callRoll();
      }
    } else if (inquiry.isStale()) {
      inquiry.startOver();
    } else if (claimedByOthers.get(shard)) {
      began(inquiry);
      inquiry.ask();
    } else {
      inquiry.answer();
    }
  }

  void began(Inquiry inquiry) {
    inquiries.put(inquiry.key(), inquiry);
  }

  void ended(Inquiry inquiry) {
    inquiries.remove(inquiry.key(), inquiry);
  }

  boolean isStale(int shard, long lookedAtEpoch) {
    return lookedAtEpoch < staleBefore[shard];
  }

  Set<Peer> claimants(int shard) {
    return Maps.filterValues(peerWriters, each -> each.shards.get(shard)).keySet();
  }

  boolean isSlow(Peer peer) {
    return membership.isSlow(peer);
  }

  /** A look-up has waited in vain for the slow peers that claim the shard. */
  void gaveUpOnSlow(int shard) {
    claimants(shard).stream()
        .filter(this::isSlow)
        .forEach(peer -> writer(peer).givenUpAt = loop.nanos());
  }

  /** Then a call's second look-up, for its failures, would only wait as long again. */
  boolean wasJustGivenUp(Peer slow, long withinNanos) {
    return writer(slow).givenUpAt > loop.nanos() - withinNanos;
  }

  private PeerWriter writer(Peer claimant) {
    return requireNonNull(peerWriters.get(claimant));
  }

  void ask(Peer claimant, Inquiry inquiry) {
    writer(claimant).unsent.add(inquiry);
    flusher.soon(this);
  }

  void membersChanged() {
    Set<Peer> workers = otherWorkers();
    told.retainAll(workers);
    List.copyOf(peerWriters.keySet()).stream()
        .filter(peer -> !workers.contains(peer))
        .forEach(this::lose);
    tellSoon();
  }

  void heard(Peer from, Claim claim) {
    PeerWriter earlier = peerWriters.get(from);
    if (earlier != null && claim.life() < earlier.life) {
      loadAgain(claim.shards());
      return;
    }
    boolean reopened = earlier != null && claim.life() > earlier.life;
    PeerWriter peerWriter = earlier == null || reopened ? new PeerWriter(claim.life()) : earlier;
    peerWriters.put(from, peerWriter);
    peerWriter.lastClaim = Math.max(peerWriter.lastClaim, claim.number());
    BitSet shards = claim.shards();
    peerWriter.shards.or(shards);
    recount();
    if (peerWriter.settling != null) {
      peerWriter.settling.andNot(shards);
    }
    if (earlier != null && reopened) {
      loadAgain(earlier.shards);
      stopAsking(earlier, Segment.allShards());
    }
  }

  /** For shards whose answers are in the store, and no longer with the peer that bought them. */
  private void loadAgain(BitSet shards) {
    if (!shards.isEmpty()) {
      host.unload(shards);
      epoch++;
      shards.stream().forEach(shard -> staleBefore[shard] = epoch);
    }
  }

  CompletableFuture<Reply> reply(Peer from, Question question) {
    heard(from, question.claim());
    shrinkNowAndThen();
    Claim claim = ownClaim();
    List<Boolean> pursued = question.keys().stream().map(key -> keepsPursuing(key, from)).toList();
    return host.read(question.keys()).thenApply(answers -> new Reply(claim, answers, pursued));
  }

  /**
   * If two nodes ask each other about one key, a fixed one of them gives way and asks again. One
   * that has sent its request never does, though a second statement's look-up may have joined it.
   */
  private boolean keepsPursuing(CallKey key, Peer asker) {
    Pursuit call = host.pursued().get(key);
    boolean sent = call != null && call.isUnderWay();
    if (!sent && inquiries.containsKey(key) && asker.incarnation() > rpc.self().incarnation()) {
      inquiries.get(key).forEach(Inquiry::giveWay);
      return false;
    }
    return call != null && call.isWorthAwaiting();
  }

  private void shrinkNowAndThen() {
    long now = loop.nanos();
    if (now - shrunkAtNanos > SHRINK_EVERY_NANOS) {
      shrunkAtNanos = now;
      BitSet pursued = new BitSet();
      host.pursued().keySet().forEach(key -> pursued.set(key.shard()));
      own.shrink(host.ownedShards(), pursued, host.uploadedAtNanos());
    }
  }

  private Claim ownClaim() {
    return new Claim(namespace, life, ++claims, Longs.asList(own.shards().toLongArray()));
  }

  private Set<Peer> otherWorkers() {
    return membership.members().stream()
        .filter(member -> member.role() == Member.Role.WORKER)
        .map(Member::peer)
        .filter(peer -> !peer.equals(rpc.self()))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void tellSoon() {
    untold = true;
    flusher.soon(this);
  }

  @Override
  public void flush() {
    if (untold && !own.shards().isEmpty()) {
      Claim claim = ownClaim();
      otherWorkers().stream().filter(told::add).forEach(peer -> tell(peer, claim));
    }
    untold = false;
    peerWriters.forEach(this::sendDue);
  }

  private void sendDue(Peer peer, PeerWriter peerWriter) {
    if (peerWriter.unsent.isEmpty() || isFull(peer, peerWriter)) {
      return;
    }
    List<Inquiry> due = peerWriter.unsent;
    peerWriter.unsent = new ArrayList<>();
    for (List<Inquiry> some : Lists.partition(due, KEYS_PER_REQUEST)) {
      if (isFull(peer, peerWriter)) {
        peerWriter.unsent.addAll(some);
      } else {
        send(peer, peerWriter, some);
      }
    }
  }

  private boolean isFull(Peer peer, PeerWriter peerWriter) {
    return peerWriter.openRequests >= MOST_REQUESTS_IF_SLOW && membership.isSlow(peer);
  }

  private void tell(Peer peer, Claim claim) {
    rpc.call(peer, CLAIM, claim)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                exchangeClaimsLater(peer);
              }
            },
            loop);
  }

  /** After a failed call, either side may lack the other's claim, and would buy the same keys. */
  private void exchangeClaimsLater(Peer peer) {
    if (outOfTouch.add(peer)) {
      loop.schedule(() -> exchangeClaims(peer), RETRY_NANOS);
    }
  }

  private void exchangeClaims(Peer peer) {
    outOfTouch.remove(peer);
    if (otherWorkers().contains(peer)) {
      rpc.call(peer, RollCall.CALL, ownClaim())
          .whenCompleteAsync(
              (presence, failure) -> {
                if (failure == null) {
                  heard(peer, presence.claim());
                } else {
                  exchangeClaimsLater(peer);
                }
              },
              loop);
    }
  }

  private void send(Peer peer, PeerWriter peerWriter, List<Inquiry> some) {
    List<CallKey> keys = some.stream().map(inquiry -> inquiry.key()).toList();
    peerWriter.openRequests++;
    rpc.call(peer, ASK, new Question(ownClaim(), keys))
        .whenCompleteAsync(
            (reply, failure) -> {
              peerWriter.openRequests--;
              if (!peerWriter.unsent.isEmpty()) {
                flusher.soon(this);
              }
              if (failure != null) {
                if (peerWriter == peerWriters.get(peer)) {
                  lose(peer);
                  exchangeClaimsLater(peer);
                }
                some.forEach(Inquiry::lostPeerWriter);
                return;
              }
              if (reply.claim().life() != peerWriter.life) {
                if (peerWriter == peerWriters.get(peer)) {
                  heard(peer, reply.claim());
                }
                some.forEach(Inquiry::lostPeerWriter);
                return;
              }
              settle(peer, peerWriter, reply.claim());
              passOn(some, reply);
            },
            loop);
  }

  /** If the peer could not read the runs, this node lists and reads them anew. */
  private void passOn(List<Inquiry> some, Reply reply) {
    List<Integer> unread = new ArrayList<>();
    for (int i = 0; i < some.size(); i++) {
      if (reply.answers().get(i).certain()) {
        some.get(i).replied(reply.answers().get(i).newest(), reply.pursued().get(i));
      } else {
        unread.add(i);
      }
    }
    if (unread.isEmpty()) {
      return;
    }
    host.readAfresh(unread.stream().map(i -> some.get(i).key()).toList())
        .thenAcceptAsync(
            own -> {
              var known = own.iterator();
              for (int i : unread) {
                some.get(i).readAfresh(known.next());
                some.get(i).replied(reply.answers().get(i).newest(), reply.pursued().get(i));
              }
            },
            loop);
  }

  /** Stops asking about the shards that a peer has given up, once they are loaded. */
  private void settle(Peer peer, PeerWriter peerWriter, Claim claim) {
    boolean isLatest = claim.number() > peerWriter.lastClaim;
    if (peerWriter != peerWriters.get(peer) || !isLatest) {
      return;
    }
    heard(peer, claim);
    BitSet givenUp = SegmentLoader.missing(peerWriter.shards, claim.shards());
    if (peerWriter.settling != null || givenUp.isEmpty()) {
      return;
    }
    peerWriter.settling = givenUp;
    host.load((BitSet) givenUp.clone())
        .whenCompleteAsync(
            (_, failure) -> {
              peerWriter.settling = null;
              if (failure == null) {
                epoch++;
                givenUp.stream().forEach(shard -> staleBefore[shard] = epoch);
                peerWriter.shards.andNot(givenUp);
                recount();
                stopAsking(peerWriter, givenUp);
              }
            },
            loop);
  }

  private static void stopAsking(PeerWriter peerWriter, BitSet shards) {
    Predicate<Inquiry> isInShards = inquiry -> shards.get(inquiry.key().shard());
    List<Inquiry> released = peerWriter.unsent.stream().filter(isInShards).toList();
    peerWriter.unsent.removeIf(isInShards);
    released.forEach(Inquiry::lostPeerWriter);
  }

  /** What it has uploaded is found in the store, and the rest among the replicas. */
  private void lose(Peer peer) {
    if (peerWriters.remove(peer) instanceof PeerWriter peerWriter) {
      host.unload(peerWriter.shards);
      if (!peerWriter.shards.isEmpty()) {
        uncalled.or(peerWriter.shards);
        lost.add(peer);
      }
      recount();
      stopAsking(peerWriter, Segment.allShards());
    }
  }

  private void recount() {
    claimedByOthers.clear();
    peerWriters.values().forEach(peerWriter -> claimedByOthers.or(peerWriter.shards));
  }
}
