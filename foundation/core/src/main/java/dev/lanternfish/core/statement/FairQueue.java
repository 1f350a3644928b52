package dev.lanternfish.core.statement;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose turn it is at a resource, such as a gateway's quota or a node's cores.
 *
 * <ol>
 *   <li>Jobs together never get less than a fifth.
 *   <li>Then come statements on their user's {@link HeadStart}, those that have used least first.
 *   <li>Groups share the rest by weight, a group's users equally, and a user's statements equally.
 *       Jobs take part in this too, and what they get here counts towards their fifth.
 * </ol>
 *
 * <p>Not thread-safe. See journal/fair-shares.md.
 *
 * @param <T> what takes turns. A statement may have several
 */
public final class FairQueue<T> {
  private static final double JOBS_SHARE = 0.2;

  /**
   * A statement is new until it has used this part of a head start. The last such part of a user's
   * head start is kept for their new statements.
   */
  private static final double NEW_PART = 1.0 / 16;

  /** Within a user's share, their new statements together weigh so much more than the others. */
  private static final double NEW_WEIGHT = 4;

  /** The weights come close to strict priorities, but stop no tier altogether. */
  private enum Tier {
    NEW(1000),
    HEAD_START(30),
    BY_WEIGHT(1);

    final double weight;

    Tier(double weight) {
      this.weight = weight;
    }
  }

  private static final class Statement {
    final String id;
    final Workload workload;
    double headStartsUsed;
    int items;

    Statement(StatementContext context) {
      id = context.id();
      workload = context.workload();
    }

    boolean isNew() {
      return !workload.job() && headStartsUsed < NEW_PART;
    }
  }

  /**
   * @param amongJobs a job's place in the sharing of the fifth
   */
  private record Place<T>(
      Statement statement,
      Tier tier,
      boolean isNew,
      FairTree<T> leaf,
      @Nullable FairTree<T> amongJobs) {}

  private final LongSupplier nanos;
  private final FairTree<T> all = new FairTree<>();
  private final FairTree<T> jobs = new FairTree<>();
  private final Map<T, Place<T>> places = new HashMap<>();
  private final Map<String, Statement> statements = new HashMap<>();
  private final Map<String, HeadStart> headStarts = new HashMap<>();

  /** The seconds by which jobs are short of their fifth. */
  private double owedToJobs;

  public FairQueue(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Adds an item, unless it is there. A statement's use is remembered while it has any. */
  public void add(T item, StatementContext context) {
    if (!places.containsKey(item)) {
      Statement statement = statements.computeIfAbsent(context.id(), _ -> new Statement(context));
      statement.items++;
      place(item, statement);
    }
  }

  public void remove(T item) {
    Place<T> place = places.remove(item);
    if (place == null) {
      return;
    }
    place.leaf.remove();
    if (place.amongJobs != null) {
      place.amongJobs.remove();
    }
    if (--place.statement.items == 0) {
      statements.remove(place.statement.id);
    }
  }

  /** Says whether an item wants a turn. One that has been removed is ignored. */
  public void setWaiting(T item, boolean waiting) {
    Place<T> place = places.get(item);
    if (place != null) {
      place.leaf.setWaiting(waiting);
      if (place.amongJobs != null) {
        place.amongJobs.setWaiting(waiting);
      }
    }
  }

  /** The waiting item whose turn it is. */
  public @Nullable T peek() {
    T item = find(_ -> true);
    // Its user's other statements may have spent the head start since its last turn.
    while (item != null && moveToItsTier(item)) {
      item = find(_ -> true);
    }
    return item;
  }

  /** Offers each waiting item once, in the order of their turns, until one is accepted. */
  public @Nullable T find(Predicate<T> accepts) {
    if (owedToJobs <= 0 || !jobs.isWaiting()) {
      return all.find(accepts);
    }
    T job = jobs.find(accepts);
    return job != null
        ? job
        : all.find(
            item -> requireNonNull(places.get(item)).amongJobs == null && accepts.test(item));
  }

  /** Whether its next turn comes before the weights: from the jobs' fifth, or from a head start. */
  public boolean hasPriorClaim(T item) {
    Place<T> place = requireNonNull(places.get(item));
    return place.amongJobs != null ? owedToJobs > 0 : tierOf(place.statement) != Tier.BY_WEIGHT;
  }

  /**
   * Counts a turn.
   *
   * @param seconds how long it kept the resource busy
   * @param headStartPart the same, as a part of a whole head start
   */
  public void charge(T item, double seconds, double headStartPart) {
    Place<T> place = requireNonNull(places.get(item));
    (place.amongJobs != null && owedToJobs > 0 ? place.amongJobs : place.leaf).charge(seconds);
    if (place.amongJobs != null && owedToJobs > -FairTree.MOST_LAG) {
      owedToJobs -= seconds * (1 - JOBS_SHARE);
    } else if (place.amongJobs == null && jobs.isWaiting() && owedToJobs < FairTree.MOST_LAG) {
      owedToJobs += seconds * JOBS_SHARE;
    }

    Statement statement = place.statement;
    statement.headStartsUsed += headStartPart;
    if (place.tier != Tier.BY_WEIGHT) {
      headStartOf(statement).take(headStartPart);
    }
    moveToItsTier(item);
  }

  /** Returns whether it was in another. */
  private boolean moveToItsTier(T item) {
    Place<T> place = requireNonNull(places.get(item));
    if (tierOf(place.statement) == place.tier && place.statement.isNew() == place.isNew) {
      return false;
    }
    boolean waiting = place.leaf.isWaiting();
    place.leaf.remove();
    place(item, place.statement);
    setWaiting(item, waiting);
    return true;
  }

  private void place(T item, Statement statement) {
    Workload workload = statement.workload;
    Tier tier = tierOf(statement);
    FairTree<T> users = all.child(tier, tier.weight);
    if (tier == Tier.BY_WEIGHT) {
      users = users.child(workload.group(), workload.weight());
    }
    FairTree<T> amongJobs =
        workload.job()
            ? leaf(jobs.child(workload.group(), workload.weight()), statement, item)
            : null;
    places.put(
        item,
        new Place<>(statement, tier, statement.isNew(), leaf(users, statement, item), amongJobs));
  }

  private FairTree<T> leaf(FairTree<T> users, Statement statement, T item) {
    return users
        .child(statement.workload.user(), 1)
        .child(statement.isNew(), statement.isNew() ? NEW_WEIGHT : 1)
        .child(statement.id, 1)
        .leaf(item);
  }

  private Tier tierOf(Statement statement) {
    if (statement.workload.job() || statement.headStartsUsed >= 1) {
      return Tier.BY_WEIGHT;
    }
    double left = headStartOf(statement).left(nanos.getAsLong());
    if (statement.isNew()) {
      return left > 0 ? Tier.NEW : Tier.BY_WEIGHT;
    }
    return left > NEW_PART ? Tier.HEAD_START : Tier.BY_WEIGHT;
  }

  private HeadStart headStartOf(Statement statement) {
    return headStarts.computeIfAbsent(
        statement.workload.user(), _ -> new HeadStart(nanos.getAsLong()));
  }
}
