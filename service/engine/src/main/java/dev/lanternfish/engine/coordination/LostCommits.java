package dev.lanternfish.engine.coordination;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Settles the commits of coordinators that are lost, or have lost the store. One may still be on
 * its way to the store, and would appear after its client had looked and found it absent.
 */
public final class LostCommits {
  private static final Method<Long, Boolean> UNDECIDED =
      new Method<>("commits.undecided", Long.class, Boolean.class, Coordinators.TIMEOUT);

  private record JobDoubt(String user, long entry) {}

  private static final Method<JobDoubt, Boolean> JOB_UNDECIDED =
      new Method<>("commits.job-undecided", JobDoubt.class, Boolean.class, Coordinators.TIMEOUT);

  private static final Method<Peer, Boolean> ALIVE =
      new Method<>("commits.alive", Peer.class, Boolean.class, Coordinators.PATIENCE);
  private static final Method<Peer, Boolean> SIGN_OFF =
      new Method<>("commits.sign-off", Peer.class, Boolean.class, Coordinators.TIMEOUT);

  /** How long the others' answers alone are awaited, before the log is settled beside that. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final Catalog catalog;
  private final Coordinators coordinators;

  /** The others that have been members, or been heard from, since the log was last settled. */
  private final Map<Peer, Writer> seen = new ConcurrentHashMap<>();

  /** The settlings that are under way, by the version that was read. */
  private final Map<Long, CompletableFuture<CatalogSnapshot>> settlings = new ConcurrentHashMap<>();

  /** By user, the last entry that may hold a command on a job for which they were told 08007. */
  private final Map<String, Long> jobDoubts = new ConcurrentHashMap<>();

  public LostCommits(Catalog catalog, Coordinators coordinators) {
    this.catalog = catalog;
    this.coordinators = coordinators;
    coordinators.answer(
        UNDECIDED,
        number -> {
          catalog.settleBeforeReading(number);
          return true;
        });
    coordinators.answer(
        JOB_UNDECIDED,
        doubt -> {
          jobDoubts.merge(doubt.user(), doubt.entry(), Math::max);
          return true;
        });
    coordinators.answer(
        SIGN_OFF,
        peer -> {
          see(peer);
          if (seen.get(peer) instanceof Writer writer) {
            writer.signedOff = true;
          }
          return true;
        });
    coordinators.answerAtOnce(
        ALIVE,
        asker -> {
          see(asker);
          return true;
        });
  }

  /**
   * Comes before a client is told 08007, since it may look for its write through any coordinator.
   */
  void announce() {
    coordinators.askAll(UNDECIDED, catalog.lastUndecided());
  }

  /** Follows that for a command on a job, since the list of jobs can be read without the store. */
  public void announceJobOf(String user) {
    var doubt = new JobDoubt(user, catalog.lastUndecided());
    jobDoubts.merge(user, doubt.entry(), Math::max);
    coordinators.askAll(JOB_UNDECIDED, doubt);
  }

  /** Whether the catalog as last read may lack the outcome of such a command of this user's. */
  public boolean hasJobInDoubt(String user) {
    return jobDoubts.getOrDefault(user, 0L) > catalog.cached().version();
  }

  /** Any entry that this coordinator has sent follows a version that it has read. */
  void doubtNextEntry() {
    catalog.settleBeforeReading(catalog.cached().version() + 1);
  }

  /** Comes before this coordinator serves, since the others may learn only later that it joined. */
  public void introduce() {
    coordinators.askAll(
        new Method<>(ALIVE.name(), Peer.class, Boolean.class, PATIENCE), coordinators.self());
  }

  /** Says that this coordinator's last session has ended, so that its loss holds up no read. */
  public void signOff() {
    coordinators.askAll(SIGN_OFF, coordinators.self());
  }

  /**
   * The newest catalog, for a client that may be looking for a write whose coordinator has died.
   * That write is in it, or never will be. Blocks.
   */
  public CatalogSnapshot settledSnapshot() {
    coordinators.peers().forEach(this::see);
    List<Writer> writers = seen.values().stream().filter(writer -> !writer.signedOff).toList();
    boolean anySilent = writers.stream().anyMatch(writer -> writer.silent);
    List<CompletableFuture<Boolean>> answers = writers.stream().map(Writer::ask).toList();
    CompletableFuture<Boolean> allAlive =
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> answers.stream().allMatch(CompletableFuture::join));
    // Only the first statements wait for one that has fallen silent.
    CompletableFuture<Boolean> inTime =
        anySilent
            ? CompletableFuture.completedFuture(false)
            : allAlive.copy().completeOnTimeout(false, PATIENCE.toMillis(), MILLISECONDS);
    CatalogSnapshot read = catalog.snapshot();
    if (inTime.join() || allAlive.getNow(false)) {
      return read;
    }
    for (int i = 0; i < writers.size(); i++) {
      writers.get(i).silent = !answers.get(i).getNow(false);
    }
    // A coordinator that is only busy answers long before a crowded log takes an entry.
    CompletableFuture<CatalogSnapshot> settled = settlingAfter(read).copy();
    var _ = allAlive.thenApply(alive -> alive && settled.complete(read));
    try {
      return settled.join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }

  /** Any entry after a version settles for all who have read that, so they share one commit. */
  private CompletableFuture<CatalogSnapshot> settlingAfter(CatalogSnapshot read) {
    CompletableFuture<CatalogSnapshot> settling =
        settlings.computeIfAbsent(
            read.version(),
            _ ->
                CompletableFuture.supplyAsync(() -> settleAfter(read), Thread::startVirtualThread));
    return settling.whenComplete((_, _) -> settlings.remove(read.version(), settling));
  }

  private CatalogSnapshot settleAfter(CatalogSnapshot read) {
    try {
      return catalog.settleAfter(read);
    } catch (StoreException e) {
      if (e.isUnclear()) {
        throw e;
      }
      // A store that is full or read-only refuses the lost write too, and must stay readable.
      return read;
    }
  }

  /** Call it several times a second, from one thread at a time. */
  public void settle() {
    Set<Peer> members = coordinators.peers();
    members.forEach(this::see);
    Set<Peer> lost = Set.copyOf(Sets.difference(seen.keySet(), members));
    if (!lost.isEmpty()) {
      catalog.settle();
      seen.keySet().removeAll(lost);
    }
  }

  private void see(Peer peer) {
    if (!peer.equals(coordinators.self())) {
      seen.computeIfAbsent(peer, Writer::new);
    }
  }

  /** Another coordinator. While it answers, the clients of its open commits are still waiting. */
  private final class Writer {
    private final Peer peer;
    private volatile boolean silent;
    private volatile boolean signedOff;

    Writer(Peer peer) {
      this.peer = peer;
    }

    CompletableFuture<Boolean> ask() {
      return coordinators
          .ask(peer, ALIVE, coordinators.self())
          .thenApply(
              answer -> {
                silent = answer.isEmpty();
                return answer.isPresent();
              });
    }
  }
}
