package dev.lanternfish.engine.activity;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.core.statement.HeadStart;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.engine.activity.Places.Claim;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.net.Method;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes large statements take turns, across all coordinators. A statement starts at once, and
 * claims one of the {@link Places} only when it has proved large. It is held if it gets none. A job
 * claims its place before it starts.
 *
 * <p>The leader decides, from the claims of every coordinator, so a new leader has nothing to
 * recover. A place belongs to the whole statement, so that none of its plans waits for another. A
 * statement that waits for its client or for memory gives its place up, so no wait goes round in a
 * circle. See journal/fair-shares.md. Thread-safe.
 */
public final class Admission {
  public static final Duration INTERVAL = Duration.ofMillis(100);

  /** How the reason begins for which a held statement waits. */
  public static final String WAIT = "its turn";

  /**
   * While no claim is new and no place was given up, the leader is asked only at so many reviews. A
   * decision collects every waiting statement of the cluster.
   */
  private static final int REVIEWS_PER_ROUND = 5;

  /** So many of a group's statements of many calls may start here before they have a place. */
  private static final int MOST_PAUSING = 8;

  private static final Method<Boolean, Boolean> DECIDE =
      new Method<>("admission.decide", Boolean.class, Boolean.class, Coordinators.PATIENCE);
  private static final Method<Boolean, Claim[]> CLAIMS =
      new Method<>("admission.claims", Boolean.class, Claim[].class, Coordinators.TIMEOUT);
  private static final Method<String[], Boolean> GRANT =
      new Method<>("admission.grant", String[].class, Boolean.class, Coordinators.TIMEOUT);
  private static final Method<String, GroupUse[]> USE =
      new Method<>("admission.use", String.class, GroupUse[].class, Coordinators.TIMEOUT);

  private final Catalog catalog;
  private final Coordinators coordinators;
  private final Map<TrackedStatement, Applicant> applicants = new ConcurrentHashMap<>();
  private final Object deciding = new Object();
  private volatile Supplier<Map<String, Workload>> jobsUnderWay = Map::of;
  private volatile Runnable savePlaces = () -> {};

  // Only the reviewing thread uses these.
  private long reviews;
  private Set<Applicant> placed = Set.of();

  public Admission(Catalog catalog, Coordinators coordinators) {
    this.catalog = catalog;
    this.coordinators = coordinators;
    coordinators.answer(DECIDE, _ -> decide());
    coordinators.answer(
        CLAIMS,
        _ ->
            applicants.values().stream()
                .flatMap(each -> each.claim().stream())
                .toArray(Claim[]::new));
    coordinators.answer(GRANT, ids -> place(Set.copyOf(List.of(ids))));
    coordinators.answer(
        USE,
        asking ->
            total(
                    Maps.filterKeys(applicants, tracked -> !tracked.id().equals(asking))
                        .values()
                        .stream()
                        .map(each -> each.use(inForce(each.workload).group())))
                .values()
                .toArray(GroupUse[]::new));
  }

  /**
   * Lets jobs keep their places through a takeover.
   *
   * @param jobs those that have had a place, by query id
   * @param save records a new place, before the job uses it. It may block
   */
  public void keepPlacesFor(Supplier<Map<String, Workload>> jobs, Runnable save) {
    savePlaces = save;
    jobsUnderWay = jobs;
  }

  /** Call it before each of a statement's plans. It blocks while a job has no place. */
  public void enter(TrackedStatement tracked, Workload workload) {
    if (applicants.containsKey(tracked)) {
      return;
    }
    var applicant = new Applicant(tracked, workload);
    applicants.put(tracked, applicant);
    tracked.whenEnded(() -> applicants.remove(tracked));
    if (workload.job() && !isLimited(workload)) {
      applicant.place();
    } else if (workload.job()) {
      applicant.hold(reasonToWait(workload));
      tracked.await(applicant.firstPlaced());
      savePlaces.run();
    }
  }

  /**
   * Call it after {@link #enter}. A statement that is held amid its calls keeps its memory, so a
   * long queue holds those that are likely to be large before they take any.
   */
  public synchronized void expectCalls(TrackedStatement tracked, long estimate) {
    if (estimate < HeadStart.CALLS
        || !(applicants.get(tracked) instanceof Applicant applicant)
        || !isLimited(applicant.workload)) {
      return;
    }
    long pausing =
        applicants.values().stream()
            .filter(other -> other != applicant && other.mayPause())
            .filter(other -> other.workload.group().equals(applicant.workload.group()))
            .count();
    applicant.expectManyCalls(pausing >= MOST_PAUSING);
    if (pausing >= MOST_PAUSING) {
      applicant.hold(reasonToWait(applicant.workload));
    }
  }

  /** What each group is using, on all coordinators, but for the statement that asks. Blocks. */
  public Map<String, GroupUse> use(TrackedStatement asking) {
    return total(coordinators.askEvery(USE, asking.id()).stream().flatMap(Arrays::stream));
  }

  private static Map<String, GroupUse> total(Stream<GroupUse> parts) {
    return parts.collect(toMap(GroupUse::group, use -> use, GroupUse::plus));
  }

  /**
   * Finds the statements that need a place, asks for those, and holds the ones that get none. One
   * thread calls it, every {@link #INTERVAL}.
   */
  public void review() {
    List<Applicant> all = new ArrayList<>(applicants.values());
    boolean round = ++reviews % REVIEWS_PER_ROUND == 0;
    all.stream().filter(each -> round || !each.isHeld()).forEach(Applicant::measure);
    // A user's head start goes to the statements that have used least.
    all.sort(Comparator.comparingDouble(Applicant::processorSeconds));
    Map<String, Double> secondsByUser = new HashMap<>();
    for (Applicant each : all) {
      each.judge(secondsByUser.merge(each.workload.user(), each.processorSeconds(), Double::sum));
    }
    if (coordinators.isCutOff()) {
      // The leader no longer counts this coordinator's statements.
      all.stream()
          .filter(each -> isLimited(each.workload))
          .forEach(each -> each.loseItsPlace(reasonToWait(each.workload)));
    }
    Set<Applicant> placedBefore = placed;
    placed = all.stream().filter(Applicant::isPlaced).collect(toSet());
    all.removeIf(each -> !each.lacksPlace());
    if (placed.containsAll(placedBefore)
        && all.stream().noneMatch(each -> round || !each.isHeld())) {
      return;
    }
    boolean decided =
        coordinators
            .leader()
            .flatMap(leader -> coordinators.ask(leader, DECIDE, true).join())
            .orElse(false);
    for (Applicant each : all) {
      // Without a leader, only a limit that an administrator has set holds anything back.
      if (decided || isLimited(each.workload)) {
        each.hold(reasonToWait(each.workload));
      }
    }
  }

  private boolean decide() {
    synchronized (deciding) {
      List<Claim> claims =
          coordinators.askEvery(CLAIMS, true).stream().flatMap(Arrays::stream).toList();
      if (!coordinators.isLeader()) {
        return false;
      }
      var view = new CatalogView(catalog.cached());
      Map<String, Integer> limits = new HashMap<>();
      List<String> granted =
          Places.grant(
              claims.stream()
                  .map(claim -> claim.of(ResourceGroup.inForce(view, claim.workload())))
                  .toList(),
              jobsUnderWay.get(),
              group -> limits.computeIfAbsent(group, _ -> maxRunning(view, group)));
      if (!granted.isEmpty()) {
        coordinators.askEvery(GRANT, granted.toArray(String[]::new));
      }
      return true;
    }
  }

  private boolean place(Set<String> ids) {
    applicants.forEach(
        (tracked, applicant) -> {
          if (ids.contains(tracked.id())) {
            applicant.place();
          }
        });
    return true;
  }

  private Workload inForce(Workload workload) {
    return ResourceGroup.inForce(new CatalogView(catalog.cached()), workload);
  }

  private boolean isLimited(Workload workload) {
    var view = new CatalogView(catalog.cached());
    return maxRunning(view, ResourceGroup.inForce(view, workload).group()) < Integer.MAX_VALUE;
  }

  private static int maxRunning(CatalogView view, String group) {
    return ResourceGroup.find(view, group).map(ResourceGroup::maxRunning).orElse(Integer.MAX_VALUE);
  }

  private static String reasonToWait(Workload workload) {
    return "%s among the large statements and jobs of resource group \"%s\""
        .formatted(WAIT, workload.group());
  }
}
