package dev.lanternfish.engine.activity;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import dev.lanternfish.core.statement.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Decides which large statements may run, from all that ask to. It keeps nothing between decisions.
 *
 * <p>A group runs at most its {@code max_running}. Within that, a user may start statements until
 * those would keep the user's share of the cores busy a few times over. More would only hold memory
 * and put off the end of each. A user who runs none may always start one, and so does a user whose
 * running ones all read several times as much.
 */
final class Places {

  /** How many times over the running statements could use the cores. */
  static final double OVERCOMMIT = 4;

  /** A statement with less load than this waits for something else, such as a gateway. */
  static final double SLIGHT_LOAD = 0.01;

  /** A statement does not wait for its user's others if each reads this many times its rows. */
  static final long MUCH_LARGER = 4;

  /**
   * A large statement or a job.
   *
   * @param id of two, the lesser was submitted earlier, or in the same second
   * @param load see {@link dev.lanternfish.scheduler.ResourceUsage#load}
   * @param rows how many it reads, or 0 if that is not known
   * @param placed whether it has been allowed to run
   */
  record Claim(String id, Workload workload, double load, long rows, boolean placed) {
    Claim of(Workload other) {
      return new Claim(id, other, load, rows, placed);
    }

    private String group() {
      return workload.group();
    }

    private String user() {
      return workload.user();
    }

    private boolean needsCores() {
      return load >= SLIGHT_LOAD && !workload.job();
    }
  }

  private final Multiset<String> runningByGroup = HashMultiset.create();
  private final Multiset<String> runningByUser = HashMultiset.create();
  private final Map<String, Double> loadByUser = new HashMap<>();
  private final Map<String, Long> fewestRowsByUser = new HashMap<>();

  /** The groups that need cores, with their weights and with their users who do. */
  private final Map<String, Integer> weights = new HashMap<>();

  private final SetMultimap<String, String> users = HashMultimap.create();

  private Places(Collection<Claim> claims) {
    for (Claim claim : claims) {
      if (claim.needsCores()) {
        weights.put(claim.group(), claim.workload.weight());
        users.put(claim.group(), claim.user());
      }
      if (claim.placed) {
        count(claim);
      }
    }
  }

  /**
   * The ids of the claims that get a place now. A group's free place goes to a job that is under
   * way, then to the user who runs fewest, and then to the oldest claim.
   *
   * @param underWay the jobs that have had a place, by id. One that is moving to another
   *     coordinator makes no claim for a moment, and its place is kept for it
   */
  static List<String> grant(
      Collection<Claim> claims, Map<String, Workload> underWay, ToIntFunction<String> maxRunning) {
    Places places = new Places(claims);
    List<Claim> waiting = new ArrayList<>(claims);
    Map<String, Workload> moving = new HashMap<>(underWay);
    claims.forEach(claim -> moving.remove(claim.id));
    moving.forEach((id, workload) -> waiting.add(new Claim(id, workload, 0, 0, false)));
    List<String> granted = new ArrayList<>();
    Comparator<Claim> order =
        Comparator.comparing((Claim claim) -> !underWay.containsKey(claim.id))
            .thenComparingInt(claim -> places.runningByUser.count(claim.user()))
            .thenComparing(Claim::id);
    while (true) {
      waiting.removeIf(
          claim -> claim.placed || !places.hasRoomFor(claim, maxRunning.applyAsInt(claim.group())));
      if (waiting.isEmpty()) {
        return granted;
      }
      Claim next = Collections.min(waiting, order);
      waiting.remove(next);
      places.count(next);
      if (!moving.containsKey(next.id)) {
        granted.add(next.id);
      }
    }
  }

  private void count(Claim claim) {
    runningByGroup.add(claim.group());
    runningByUser.add(claim.user());
    if (claim.needsCores()) {
      loadByUser.merge(claim.user(), claim.load, Double::sum);
      fewestRowsByUser.merge(claim.user(), claim.rows, Math::min);
    }
  }

  private boolean hasRoomFor(Claim claim, int maxRunning) {
    return runningByGroup.count(claim.group()) < maxRunning
        && (!claim.needsCores()
            || (claim.rows > 0
                && claim.rows <= fewestRowsByUser.getOrDefault(claim.user(), 0L) / MUCH_LARGER)
            || loadByUser.getOrDefault(claim.user(), 0.0) < OVERCOMMIT * shareOfUser(claim));
  }

  private double shareOfUser(Claim claim) {
    double allWeights = weights.values().stream().mapToDouble(Integer::doubleValue).sum();
    return claim.workload.weight() / allWeights / users.get(claim.group()).size();
  }
}
