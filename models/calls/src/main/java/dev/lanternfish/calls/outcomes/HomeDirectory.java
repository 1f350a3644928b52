package dev.lanternfish.calls.outcomes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says which worker is the home of each shard of one statement's table. A shard has at most one. It
 * goes to the first worker that claims it, and is free again once that one has saved its entries
 * and given it up. If a home is lost instead, its shards are free only in the next epoch.
 */
public final class HomeDirectory implements StatementOutcomes {
  /** A home is lost if for so long it answers no request to save, or is slow and has shards. */
  private static final long PATIENCE = SECONDS.toNanos(10);

  private static final long RETRY_AFTER = MILLISECONDS.toNanos(200);

  /** A home, as the coordinator follows it. */
  private static final class Seat {
    final Messages.HomeId id;
    final Peer worker;
    final CacheNamespace namespace;
    final BitSet shards = new BitSet();

    /** Those of its shards that it has been told to give up. */
    final BitSet releasing = new BitSet();

    boolean handingOver;
    boolean lost;

    /** Null unless its worker is slow. */
    @Nullable Long slowSince;

    Seat(Messages.HomeId id, Peer worker, CacheNamespace namespace) {
      this.id = id;
      this.worker = worker;
      this.namespace = namespace;
    }
  }

  /**
   * What all of a coordinator's directories share.
   *
   * @param byId has each by the id of its present epoch, and by those of all its homes, lost ones
   *     too
   */
  record Node(
      Rpc rpc,
      Membership membership,
      Loop loop,
      OutcomeStorage storage,
      Map<Long, HomeDirectory> byId) {}

  private final Node node;
  private final int run;
  private final List<Seat> seats = new ArrayList<>();
  private final List<Long> ids = new ArrayList<>();
  private final Map<String, OutcomeSeries> seriesByPrefix = new LinkedHashMap<>();
  private @Nullable String folder;
  private Epoch epoch;
  private long version;
  private boolean closed;

  HomeDirectory(Node node, int run) {
    this.node = node;
    this.run = run;
    epoch = new Epoch(newId(), new CompletableFuture<>());
  }

  private long newId() {
    long id = node.loop.random().nextLong() & Long.MAX_VALUE;
    ids.add(id);
    node.byId.put(id, this);
    return id;
  }

  @Override
  public synchronized void continueFrom(String folder, List<OutcomeSeries> earlier) {
    this.folder = folder;
    earlier.forEach(this::note);
  }

  private void note(OutcomeSeries series) {
    if (series.files() > 0) {
      series.mergeInto(seriesByPrefix);
    }
  }

  @Override
  public synchronized List<OutcomeSeries> saved() {
    return List.copyOf(seriesByPrefix.values());
  }

  @Override
  public synchronized Epoch epoch() {
    noteLostWorkers();
    seats.stream()
        .filter(seat -> seat.lost && !seat.shards.isEmpty())
        .findAny()
        .ifPresent(this::endEpoch);
    return epoch;
  }

  private void noteLostWorkers() {
    if (!seats.isEmpty()) {
      Set<Peer> members =
          node.membership.members().stream().map(Member::peer).collect(Collectors.toSet());
      seats.forEach(seat -> seat.lost |= !members.contains(seat.worker));
    }
  }

  private void endEpoch(Seat cause) {
    Epoch last = epoch;
    seats.removeIf(seat -> seat.lost);
    node.byId.remove(last.id());
    epoch = new Epoch(newId(), new CompletableFuture<>());
    // Its listeners take locks of their own.
    last.ended().completeAsync(() -> cause.worker, node.loop);
  }

  /**
   * A lost home ends the epoch only once one of its shards is wanted: a query may need none again.
   */
  synchronized Messages.Grant grant(Peer worker, Messages.Claim claim) {
    if (closed || claim.table().epoch() != epoch.id()) {
      return Messages.Grant.ENDED;
    }
    if (memberAt(worker).isEmpty()) {
      return Messages.Grant.LATER;
    }
    CacheNamespace namespace = claim.table().namespace();
    BitSet wanted = BitSet.valueOf(claim.wanted());
    BitSet free = BitSet.valueOf(claim.owned());
    free.or(wanted);
    Seat own = null;
    List<Messages.Elsewhere> others = new ArrayList<>();
    for (Seat seat :
        seats.stream().filter(each -> each.namespace.id() == namespace.id()).toList()) {
      boolean isWanted = seat.shards.intersects(wanted);
      boolean isOwn = seat.worker.equals(worker);
      seat.lost |=
          isOwn ? seat.id.life() != claim.life() : isWanted && memberAt(seat.worker).isEmpty();
      free.andNot(seat.shards);
      if (seat.lost && isWanted) {
        endEpoch(seat);
        return Messages.Grant.ENDED;
      } else if (isOwn && !seat.lost) {
        own = seat;
      } else if (isWanted && node.membership.isSlow(seat.worker)) {
        // Offers would queue before the request to hand over, so the claimant waits for that.
        node.loop.execute(this::review);
      } else if (isWanted) {
        others.add(new Messages.Elsewhere(seat.worker, served(seat).toLongArray()));
      }
    }
    if (own == null && !free.isEmpty()) {
      own = appoint(worker, claim.life(), namespace);
    }
    return new Messages.Grant(false, own == null ? null : give(own, free), others);
  }

  private Optional<Member> memberAt(Peer worker) {
    return node.membership.member(worker.name()).filter(member -> member.peer().equals(worker));
  }

  private static BitSet served(Seat seat) {
    BitSet served = (BitSet) seat.shards.clone();
    served.andNot(seat.releasing);
    return served;
  }

  private Seat appoint(Peer worker, long life, CacheNamespace namespace) {
    long id = newId();
    String prefix = OutcomeStorage.prefix(folder, namespace.id(), id);
    seats.add(
        new Seat(
            new Messages.HomeId(id, node.rpc.self(), life, namespace.id(), prefix, run),
            worker,
            namespace));
    return seats.getLast();
  }

  private Messages.Own give(Seat seat, BitSet free) {
    seat.shards.or(free);
    BitSet served = served(seat);
    List<OutcomeSeries> earlier =
        seriesByPrefix.values().stream()
            .filter(series -> series.namespace() == seat.namespace.id() && series.hasAny(served))
            .filter(series -> !series.prefix().equals(seat.id.prefix()))
            .toList();
    return new Messages.Own(seat.id, version, served.toLongArray(), earlier);
  }

  @Override
  public synchronized CompletableFuture<Long> save() {
    return CompletableFuture.allOf(
            seats.stream()
                .filter(seat -> !seat.shards.isEmpty())
                .map(this::saveOrLose)
                .toArray(CompletableFuture[]::new))
        .thenApply(_ -> epoch().id());
  }

  /** Hands over the shards that have other owners now. Says whether the statement goes on. */
  synchronized boolean review() {
    noteLostWorkers();
    for (Seat seat : List.copyOf(seats)) {
      fenceIfTooSlow(seat);
      if (!seat.lost && !seat.handingOver && !misplaced(seat).isEmpty()) {
        seat.handingOver = true;
        // The home goes on serving during the first save, which leaves little for the second.
        // A slow one needs all its time for saving.
        (seat.slowSince == null ? saveOrLose(seat) : completedFuture(null))
            .thenRun(() -> release(seat));
      }
    }
    return !closed;
  }

  @Override
  public synchronized Optional<String> slowHome() {
    return seats.stream()
        .filter(seat -> !seat.lost && !seat.shards.isEmpty() && seat.slowSince != null)
        .findFirst()
        .map(seat -> seat.worker.name());
  }

  /** A home that answers, but never saves in time, would keep every call in its shards waiting. */
  private void fenceIfTooSlow(Seat seat) {
    if (seat.shards.isEmpty() || !node.membership.isSlow(seat.worker)) {
      seat.slowSince = null;
    } else if (seat.slowSince == null) {
      seat.slowSince = node.loop.nanos();
    } else {
      seat.lost |= node.loop.nanos() - seat.slowSince > PATIENCE;
    }
  }

  private BitSet misplaced(Seat seat) {
    BitSet misplaced = (BitSet) seat.shards.clone();
    misplaced.andNot(seat.namespace.shardsOf(seat.worker, node.membership));
    return misplaced;
  }

  private synchronized void release(Seat seat) {
    if (!seat.lost) {
      seat.releasing.or(misplaced(seat));
      var request = new Messages.Save(seat.id, ++version, seat.releasing.toLongArray(), null);
      node.rpc
          .call(seat.worker, Messages.SAVE, request)
          .whenComplete((reply, _) -> released(seat, reply));
    }
  }

  /**
   * Unless all was saved, the shards stay the home's, and it gets them back with its next claim.
   */
  private synchronized void released(Seat seat, Messages.@Nullable Saved reply) {
    if (reply != null && accept(seat, reply)) {
      seat.shards.andNot(seat.releasing);
    }
    seat.releasing.clear();
    seat.handingOver = false;
  }

  /** Notes a home's files, and says whether they are all that were wanted. */
  private boolean accept(Seat seat, Messages.Saved reply) {
    if (seat.lost || !(reply.series() instanceof OutcomeSeries series)) {
      seat.lost = true;
      return false;
    }
    note(series);
    return series.files() >= reply.filesWanted();
  }

  private CompletableFuture<Void> saveOrLose(Seat seat) {
    var saving = new Saving(seat);
    saving.ask();
    return saving.done;
  }

  /** Asks one home until it has saved what it had at first, or is lost. */
  private final class Saving {
    final CompletableFuture<Void> done = new CompletableFuture<>();
    private final Seat seat;
    private @Nullable Integer files;
    private long heardAt = node.loop.nanos();

    Saving(Seat seat) {
      this.seat = seat;
    }

    void ask() {
      node.rpc
          .call(seat.worker, Messages.SAVE, new Messages.Save(seat.id, 0, new long[0], files))
          .whenCompleteAsync(
              (reply, _) -> {
                if (isOver(reply)) {
                  done.complete(null);
                } else {
                  node.loop.schedule(this::ask, reply == null ? RETRY_AFTER : 0);
                }
              },
              node.loop);
    }

    private boolean isOver(Messages.@Nullable Saved reply) {
      synchronized (HomeDirectory.this) {
        if (reply == null) {
          seat.lost |= node.loop.nanos() - heardAt > PATIENCE;
          return seat.lost;
        }
        heardAt = node.loop.nanos();
        files = reply.filesWanted();
        return accept(seat, reply) || seat.lost;
      }
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    epoch = Epoch.none();
    ids.forEach(node.byId::remove);
    seats.forEach(seat -> seat.lost = true);
    seats.clear();
    seriesByPrefix.values().forEach(node.storage::deleteIfTemporary);
  }
}
