package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.net.Peer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the owners of one group of gateways. At rest the choice depends on names alone, so a
 * worker that restarts takes up its old place. But each move of shards costs some quota and a load
 * from the store, so while requests flow it only fills vacancies, in steps, and an owner that
 * leaves has a stand-in.
 */
final class OwnerChoice {
  /** How long a worker is a member before it takes shards from owners that are busy. */
  private static final long WARM_AFTER = 5 * SECOND;

  private static final long STEP = SECOND;

  /**
   * A new process is slow for its first seconds as an owner. Its calls then fill the askers'
   * backlogs, which idles the other owners too, so young workers come one at a time.
   */
  private static final long YOUNG_FOR = 60 * SECOND;

  private static final long YOUNG_STEP = 2 * SECOND;

  /** A step adds one owner for so many that there are. */
  private static final int OWNERS_PER_NEWCOMER = 8;

  /**
   * An active worker.
   *
   * @param since when it became a member
   * @param unreachable the gateways that it has tried and cannot use
   * @param complainedOfAt when a node's calls were last stuck on it
   */
  record Candidate(Peer peer, long since, List<String> unreachable, long complainedOfAt) {}

  private record Ranked(long rank, Candidate candidate) {}

  private final String group;
  private final StandIns standIns = new StandIns();
  private Set<Peer> current;
  private long nextStepAt = NEVER;

  OwnerChoice(String group, List<Peer> inherited) {
    this.group = group;
    this.current = Set.copyOf(inherited);
  }

  Set<Peer> owners() {
    return current;
  }

  /**
   * @param dealtOut those that own nothing unless no other worker can
   * @param busy whether requests flow
   */
  List<Peer> choose(
      int count, List<Candidate> workers, Set<Peer> dealtOut, boolean busy, long now) {
    List<Candidate> ranked = rank(workers);
    List<Candidate> able = ranked.stream().filter(each -> !dealtOut.contains(each.peer())).toList();
    if (able.isEmpty()) {
      able =
          ranked.stream().anyMatch(this::owns)
              ? ranked.stream().filter(this::owns).toList()
              : ranked;
    }
    if (busy) {
      changeStandIns(count, able, now);
    } else {
      standIns.clear();
    }
    able = rank(able).stream().filter(each -> !standIns.actFor(each.peer().name())).toList();
    long staying = able.stream().filter(this::owns).count();
    boolean inSteps = busy && 2 * staying >= Math.min(count, able.size());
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
                new Ranked(ShardAssignment.hash(group + "/" + standIns.placeOf(each.peer())), each))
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

  private boolean owns(Candidate candidate) {
    return current.contains(candidate.peer());
  }
}
