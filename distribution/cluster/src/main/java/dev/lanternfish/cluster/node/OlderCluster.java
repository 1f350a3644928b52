package dev.lanternfish.cluster.node;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.leader.ControlLedger;
import dev.lanternfish.cluster.leader.LedgerLog;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreClock;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a coordinator from upgrading a store on which an older release still runs. */
public final class OlderCluster {
  private static final Logger LOG = LoggerFactory.getLogger(OlderCluster.class);
  private static final Duration POLL = Duration.ofMillis(250);

  /** A cluster writes a ledger each second, and replaces a lost leader well within this time. */
  private static final Duration STOPPED_AFTER = Duration.ofSeconds(10);

  private static final Duration SLOW_WRITE = Duration.ofSeconds(2);

  private OlderCluster() {}

  /**
   * Blocks until its coordinators are known to have ended, or none answers and it has stopped
   * writing ledgers, though it could.
   *
   * @param onWait takes the reason, if it has to wait
   */
  public static void awaitStop(
      RpcServer rpc, ObjectStore store, CatalogSnapshot catalog, Consumer<String> onWait) {
    try (var environment = new NetworkEnvironment(rpc, store)) {
      var log =
          new LedgerLog(environment, store, LedgerLog.folderOf(catalog), LedgerLog.DEFAULT_STRIDE);
      Stopwatch quiet = Stopwatch.createStarted();
      long seen = 0;
      while (log.newest(seen, rpc.self()).join().orElse(null) instanceof ControlLedger ledger
          && ledger.format() < Sealed.FORMAT
          && (ledger.number() > seen || quiet.elapsed().compareTo(STOPPED_AFTER) < 0)
          && !coordinators(ledger)
              .allMatch(
                  peer -> peer.hasAddressOf(rpc.self()) || environment.hasEnded(peer).join())) {
        if (seen == 0) {
          String reason =
              "an older release still runs on this store; waiting for its coordinators to stop";
          LOG.warn("Not ready, since {}: {}", reason, coordinators(ledger).toList());
          onWait.accept(reason);
        }
        if (ledger.number() > seen) {
          seen = ledger.number();
          quiet.reset().start();
        } else if (quiet.elapsed().compareTo(SLOW_WRITE) > 0
            && (anyAnswers(environment, ledger) || !takesWrites(store))) {
          quiet.reset().start();
        }
        Uninterruptibles.sleepUninterruptibly(POLL);
      }
    }
  }

  private static Stream<Peer> coordinators(ControlLedger ledger) {
    return Stream.concat(
            Stream.of(ledger.leader()),
            ledger.view().members().stream()
                .filter(member -> member.role() == Member.Role.COORDINATOR)
                .map(Member::peer))
        .distinct();
  }

  private static boolean takesWrites(ObjectStore store) {
    Stopwatch write = Stopwatch.createStarted();
    try {
      var _ = StoreClock.read(store);
    } catch (StoreException _) {
      return false;
    }
    return write.elapsed().compareTo(SLOW_WRITE) < 0;
  }

  private static boolean anyAnswers(NetworkEnvironment environment, ControlLedger ledger) {
    return coordinators(ledger).map(environment::runsOtherRelease).toList().stream()
        .anyMatch(
            answers ->
                answers
                    .completeOnTimeout(false, SLOW_WRITE.toMillis(), TimeUnit.MILLISECONDS)
                    .join());
  }
}
