package dev.lanternfish.core.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The session settings that govern a statement's model calls.
 *
 * @param run how often the job has been resumed. A row's failure is remembered for one run.
 * @param showRows whether an error may quote a row, since the user may read all that lies under it
 * @param userSalt tells the user's own answers and usage from those of an earlier user of the name.
 *     It is 0 for a user whom an earlier release made.
 * @param answersOf in the refresh of a view, the {@code StatementContext.asker} whose answers the
 *     view has, unless that is this user
 * @param roles the user's, as models would name them to share their answers
 */
public record ModelSettings(
    ErrorPolicy errorPolicy,
    Cache cache,
    Hedging hedging,
    int subBatch,
    Budget budget,
    int run,
    boolean showRows,
    long userSalt,
    @Nullable String answersOf,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Set<Model.Sharing> roles,
    Deferral deferral) {
  public static final ModelSettings DEFAULT =
      new ModelSettings(ErrorPolicy.ERROR, Cache.ON, Hedging.ON, 16, Budget.UNLIMITED);

  public ModelSettings(
      ErrorPolicy errorPolicy, Cache cache, Hedging hedging, int subBatch, Budget budget) {
    this(errorPolicy, cache, hedging, subBatch, budget, 0, false, 0, null);
  }

  public ModelSettings(
      ErrorPolicy errorPolicy,
      Cache cache,
      Hedging hedging,
      int subBatch,
      Budget budget,
      int run,
      boolean showRows,
      long userSalt,
      @Nullable String answersOf) {
    this(
        errorPolicy,
        cache,
        hedging,
        subBatch,
        budget,
        run,
        showRows,
        userSalt,
        answersOf,
        Set.of(),
        Deferral.NONE);
  }

  /** Whether a row whose call fails gets NULL, and is counted, rather than fail the statement. */
  public boolean failuresBecomeNull() {
    return errorPolicy == ErrorPolicy.NULL || cache == Cache.ONLY;
  }

  public boolean hedges() {
    return hedging != Hedging.OFF;
  }

  /** The use of the answers that earlier statements stored. */
  public enum Cache {
    ON,
    OFF,
    /** No call is made, and a row without a stored answer gets NULL. */
    ONLY
  }

  /** What a statement may pay twice for in order to end sooner. */
  public enum Hedging {
    OFF,
    /** A slow request is sent again by its owner, which stores the answer that rows get. */
    ON,
    /**
     * A small query also goes round a worker that is late or slow, which spares it that worker's
     * delay. It is not the default, since the query may then get other answers than the stored
     * ones. It suits users who value their wait more. See journal/answers-from-their-owner.md.
     */
    EAGER;

    /** The open batches of store format 5 have a boolean. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Hedging of(Object stored) {
      return stored instanceof Boolean on ? (on ? ON : OFF) : valueOf(stored.toString());
    }
  }

  public enum ErrorPolicy {
    ERROR,
    NULL
  }

  /** What a statement may spend across the cluster. */
  public record Budget(long calls, long tokens, double cost) {
    public static final Budget UNLIMITED =
        new Budget(Long.MAX_VALUE, Long.MAX_VALUE, Double.MAX_VALUE);
  }
}
