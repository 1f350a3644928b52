package dev.lanternfish.scheduler.protocol;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.net.Method;
import dev.lanternfish.tables.spi.Split;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The requests between a statement's coordinator and its tasks' nodes. */
public final class TaskMethods {
  /** How long a node holds a poll when nothing has ended. */
  public static final Duration POLL_WAIT = Duration.ofMillis(400);

  /** After this much silence, either side gives an assignment up. */
  public static final Duration POLL_TIMEOUT = Duration.ofSeconds(15);

  /** Sets memory aside and opens the outlets. Answers false, holding nothing, if it has no room. */
  public static final Method<Assignment, Boolean> PREPARE =
      new Method<>("tasks.prepare", Assignment.class, Boolean.class);

  /** The first poll of an assignment starts its tasks. */
  public static final Method<Poll, Report> POLL =
      new Method<>("tasks.poll", Poll.class, Report.class, POLL_TIMEOUT);

  /** Takes an assignment's id. Its last figures come with the answer to a poll. */
  public static final Method<Long, Void> STOP = new Method<>("tasks.stop", Long.class, Void.class);

  public static final Method<Raise, Void> RAISE =
      new Method<>("tasks.raise", Raise.class, Void.class);

  public record Raise(long assignment, Allowance allowance) {}

  /**
   * How many rows a piece may give towards a LIMIT.
   *
   * @param last whether no more will be allowed, so that the piece ends with them
   */
  public record Allowance(long rows, boolean last) {
    public static final Allowance NONE = new Allowance(0, false);

    public boolean exceeds(Allowance other) {
      return rows > other.rows || (rows == other.rows && last && !other.last);
    }
  }

  public static final Method<SplitRequest, NextSplit> NEXT_SPLIT =
      new Method<>("tasks.nextSplit", SplitRequest.class, NextSplit.class);

  /**
   * @param readRows how many rows a piece has read ahead for its calls, in {@code readBytes}
   */
  public record SplitRequest(long assignment, int fragment, long readRows, long readBytes) {
    /** A piece gets no more splits once it has this much, which bounds what a failure costs. */
    public static final long PIECE_ROWS = 100_000;

    public static final long PIECE_BYTES = 256 << 20;
  }

  /**
   * @param split null if this task is to read no more
   * @param spare how many more it may take before it needs them
   */
  public record NextSplit(@Nullable Split split, int spare) {
    public NextSplit(@Nullable Split split) {
      this(split, 0);
    }
  }

  /** Says that a task wants only the rows of its scan for which a condition may be true. */
  public static final Method<Narrowing, Boolean> NARROW =
      new Method<>("tasks.narrow", Narrowing.class, Boolean.class);

  public record Narrowing(long assignment, int fragment, Expr filter) {}

  private TaskMethods() {}

  /**
   * @param idle whether the statement's client has stopped taking rows
   * @param held whether the statement must wait its turn among the large ones
   */
  public record Poll(long assignment, boolean idle, boolean held) {}
}
