package dev.lanternfish.cluster;

import dev.lanternfish.core.statement.StatementContext;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps work for a statement from outliving it, even on a node that never hears of its end. The
 * coordinator grants, and every node that works for the statement holds. No method blocks.
 */
public interface StatementLeases {
  /**
   * On the coordinator, before any work starts: lets nodes hold the statement's lease.
   *
   * @param fresh asked at each renewal, on the control thread; while false, holders pause
   */
  Grant grant(String statementId, BooleanSupplier fresh);

  /** Grants a lease that needs nothing but this coordinator to be alive. */
  Grant grant(String statementId);

  /**
   * Holds the statement's lease, which becomes valid after one round trip to its coordinator. A
   * node may hold the same statement many times over.
   */
  Lease hold(StatementContext statement, Listener listener);

  /** The same. With a recent voucher it is valid at once, if this node holds others of its kind. */
  default Lease hold(StatementContext statement, @Nullable Voucher voucher, Listener listener) {
    return hold(statement, listener);
  }

  /**
   * On the coordinator: says that the statement runs now, for a message that brings a node work.
   * Such a holder hears of the end only with its next renewal, within a quarter of a second. Empty
   * if holders must ask.
   */
  default Optional<Voucher> vouchFor(String statementId) {
    return Optional.empty();
  }

  /**
   * @param incarnation the coordinator's
   * @param ends how many of its statements had ended
   */
  record Voucher(long incarnation, long ends) {}

  interface Grant extends AutoCloseable {
    /** Ends the statement. Holders are told at once; one that is cut off pauses within 1.5 s. */
    @Override
    void close();
  }

  interface Lease extends AutoCloseable {
    /** Whether a request may be sent for the statement now. Cheap enough to ask for each one. */
    boolean isValid();

    /** Stops holding. */
    @Override
    void close();
  }

  /** Runs on the control thread, so it only hands over. */
  interface Listener {
    /** The lease became valid, for the first time or after a pause. */
    default void onValid() {}

    /** The lease is over for good: drop the work. Called at most once. */
    void onEnded(End end);
  }

  enum End {
    /** The coordinator said that the statement is over. */
    REVOKED,
    /** Not renewed for 4 s. The statement may live on, and can be held anew. */
    LAPSED
  }
}
