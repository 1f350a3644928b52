package dev.lanternfish.cluster.keeper;

import static dev.lanternfish.cluster.protocol.Timing.HEARTBEAT;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.Deal;
import dev.lanternfish.net.Peer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses one gateway's owners. In the end the choice depends on names alone, so a worker that
 * restarts takes up its old place. But each move of shards costs some quota and a load from the
 * store, so while requests flow it gets there in steps, and an owner that leaves has a stand-in
 * until it is back.
 */
final class Owners {
  /** How long a worker is a member before it takes shards from owners that are busy. */
  private static final long WARM_AFTER = 5 * SECOND;

  private static final long BUSY_FOR = 2 * SECOND;
  private static final long STEP = SECOND;

  /** A step adds one owner for so many that there are. */
  private static final int OWNERS_PER_NEWCOMER = 8;

  /** Owners report the start of an outage, and its end, up to this far apart. */
  private static final long REPORT_LAG = 2 * HEARTBEAT;

  private static final long FIRST_TRIAL_GAP = 4 * SECOND;
  private static final long LONGEST_TRIAL_GAP = 32 * SECOND;

  /**
   * An active worker.
   *
   * @param since when it became a member
   * @param reachesGateway true also if it has not tried
   */
  record Candidate(Peer peer, long since, boolean reachesGateway) {}

  private record Ranked(long rank, Candidate candidate) {}

  private final String gateway;
  private final Map<Peer, Long> cutOffSince = new HashMap<>();
  private final Set<Peer> dealtOut = new HashSet<>();
  private final StandIns standIns = new StandIns();
  private Set<Peer> current;
  private long sentAt = NEVER;
  private long sendingSince = NEVER;
  private long stepAt = NEVER;
  private long trialAt = NEVER;
  private long trialGap = FIRST_TRIAL_GAP;

  Owners(String gateway, List<Peer> inherited) {
    this.gateway = gateway;
    this.current = Set.copyOf(inherited);
  }

  /** An owner has sent requests, which it does only on a connection that is ready. */
  void sent(long now) {
    sendingSince = now - sentAt < BUSY_FOR ? sendingSince : now;
    sentAt = now;
  }

  List<Peer> choose(int count, List<Candidate> workers, long now) {
    List<Candidate> ranked = rank(workers);
    noteWhoIsCutOff(ranked, now);
    List<Candidate> able = ranked.stream().filter(each -> !dealtOut.contains(each.peer())).toList();
    if (able.isEmpty()) {
      able =
          ranked.stream().anyMatch(this::owns)
              ? ranked.stream().filter(this::owns).toList()
              : ranked;
    }
    if (now - sentAt < BUSY_FOR) {
      changeStandIns(able, now);
    } else {
      standIns.clear();
    }
    able = rank(able).stream().filter(each -> !standIns.actFor(each.peer().name())).toList();
    long staying = able.stream().filter(this::owns).count();
    boolean inSteps = now - sentAt < BUSY_FOR && 2 * staying >= Math.min(count, able.size());
    List<Peer> chosen =
        (inSteps ? nextStep(count, able, staying, now) : able)
            .stream().limit(count).map(Candidate::peer).toList();
    current = Set.copyOf(chosen);
    standIns.retain(current);
    return chosen;
  }

  Map<String, String> standIns() {
    return standIns.byName();
  }

  private List<Candidate> rank(List<Candidate> workers) {
    return workers.stream()
        .map(each -> new Ranked(Deal.hash(gateway + "/" + standIns.placeOf(each.peer())), each))
        .sorted(Comparator.comparingLong(Ranked::rank))
        .map(Ranked::candidate)
        .toList();
  }

  private void changeStandIns(List<Candidate> able, long now) {
    List<Peer> ready =
        able.stream().filter(each -> isReady(each, now)).map(Candidate::peer).toList();
    current = standIns.fillIn(current, ready, now);
    List<Peer> back =
        ready.stream()
            .filter(each -> standIns.actFor(each.name()))
            .limit(mostNewcomers(current.size(), now))
            .toList();
    stepAt = back.isEmpty() ? stepAt : now;
    current = standIns.relieve(current, back);
  }

  private boolean isReady(Candidate candidate, long now) {
    return owns(candidate) || now - candidate.since() >= WARM_AFTER;
  }

  private long mostNewcomers(long owners, long now) {
    return now - stepAt < STEP ? 0 : Math.max(1, owners / OWNERS_PER_NEWCOMER);
  }

  private List<Candidate> nextStep(int count, List<Candidate> able, long staying, long now) {
    List<Candidate> newcomers =
        able.stream()
            .filter(each -> isReady(each, now))
            .limit(count)
            .filter(each -> !owns(each))
            .limit(mostNewcomers(staying, now))
            .toList();
    stepAt = newcomers.isEmpty() ? stepAt : now;
    return able.stream().filter(each -> owns(each) || newcomers.contains(each)).toList();
  }

  /**
   * An owner that cannot reach the gateway is dealt out once another has. If none does, the gateway
   * is likely down for all, and others are tried only one at a time, ever more rarely.
   */
  private void noteWhoIsCutOff(List<Candidate> ranked, long now) {
    List<Peer> cutOff =
        ranked.stream().filter(each -> !each.reachesGateway()).map(Candidate::peer).toList();
    cutOffSince.keySet().retainAll(Set.copyOf(cutOff));
    dealtOut.retainAll(cutOffSince.keySet());
    if (othersHaveSentSince(trialAt)) {
      trialAt = NEVER;
      trialGap = FIRST_TRIAL_GAP / 2;
    }
    for (Peer peer : cutOff) {
      long since = cutOffSince.computeIfAbsent(peer, _ -> now);
      if (!current.contains(peer) || othersHaveSentSince(since)) {
        dealtOut.add(peer);
      } else if (now - trialAt >= trialGap && dealtOut.add(peer)) {
        trialAt = now;
        trialGap = Math.min(LONGEST_TRIAL_GAP, 2 * trialGap);
      }
    }
  }

  private boolean othersHaveSentSince(long time) {
    return sentAt > Math.max(time, sendingSince) + REPORT_LAG;
  }

  private boolean owns(Candidate candidate) {
    return current.contains(candidate.peer());
  }
}
