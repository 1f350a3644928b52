package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.Timing.HEARTBEAT;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.net.Peer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses one gateway's owners. At rest the choice depends on names alone, so a worker that
 * restarts takes up its old place. But each move of shards costs some quota and a load from the
 * store, so while requests flow it only fills vacancies, in steps, and an owner that leaves has a
 * stand-in.
 */
final class OwnerChoice {
  /** How long a worker is a member before it takes shards from owners that are busy. */
  private static final long WARM_AFTER = 5 * SECOND;

  private static final long BUSY_FOR = 2 * SECOND;
  private static final long STEP = SECOND;

  /**
   * A new process is slow for its first seconds as an owner. Its calls then fill the askers'
   * backlogs, which idles the other owners too, so young workers come one at a time.
   */
  private static final long YOUNG_FOR = 60 * SECOND;

  private static final long YOUNG_STEP = 2 * SECOND;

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
  private long nextStepAt = NEVER;
  private long trialAt = NEVER;
  private long trialGap = FIRST_TRIAL_GAP;

  OwnerChoice(String gateway, List<Peer> inherited) {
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
      changeStandIns(count, able, now);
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
        .map(
            each ->
                new Ranked(
                    ShardAssignment.hash(gateway + "/" + standIns.placeOf(each.peer())), each))
        .sorted(Comparator.comparingLong(Ranked::rank))
        .map(Ranked::candidate)
        .toList();
  }

  private void changeStandIns(int count, List<Candidate> able, long now) {
    List<Peer> ready =
        able.stream().filter(each -> isReady(each, now)).map(Candidate::peer).toList();
    current = standIns.fillIn(current, ready, now);
    List<Candidate> back =
        able.stream().filter(each -> standIns.actFor(each.peer().name())).toList();
    boolean vacancyComesFirst =
        current.size() < count
            && ready.stream()
                .anyMatch(each -> !current.contains(each) && !standIns.actFor(each.name()));
    current =
        standIns.relieve(
            current,
            admit(back, vacancyComesFirst ? 0 : count, now).stream().map(Candidate::peer).toList());
  }

  private boolean isReady(Candidate candidate, long now) {
    return owns(candidate) || now - candidate.since() >= WARM_AFTER;
  }

  /** Those of the workers that may become owners in this step. */
  private List<Candidate> admit(List<Candidate> workers, long most, long now) {
    List<Candidate> step =
        workers.stream()
            .filter(each -> now >= nextStepAt && isReady(each, now))
            .limit(Math.min(most, Math.max(1, current.size() / OWNERS_PER_NEWCOMER)))
            .toList();
    if (step.stream().anyMatch(each -> now - each.since() < YOUNG_FOR)) {
      nextStepAt = now + YOUNG_STEP;
      return step.subList(0, 1);
    }
    nextStepAt = step.isEmpty() ? nextStepAt : now + STEP;
    return step;
  }

  /** Fills vacancies only: an owner that works is not replaced by a better-ranked one. */
  private List<Candidate> nextStep(int count, List<Candidate> able, long staying, long now) {
    List<Candidate> newcomers =
        admit(
            able.stream().filter(each -> !owns(each)).toList(), Math.max(0, count - staying), now);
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
