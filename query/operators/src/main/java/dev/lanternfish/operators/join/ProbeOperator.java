package dev.lanternfish.operators.join;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.operators.stage.Pages;
import io.trino.spi.Page;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One driver's part in a join. It takes no row until the right side is complete. */
final class ProbeOperator implements Operator {
  private final HashJoin join;
  private final JoinSpec spec;
  private final OperatorContext context;
  private @Nullable Prober prober;
  private @Nullable Rounds rounds;
  private SharedPasses.@Nullable Member member;
  private @Nullable Iterator<Page> output;
  private Phase phase = Phase.READING;

  private enum Phase {
    READING,
    INPUT_ENDED,
    AWAITING_OTHERS,
    LAST_OUTPUT
  }

  ProbeOperator(HashJoin join, JoinSpec spec, OperatorContext context) {
    this.join = join;
    this.spec = spec;
    this.context = context;
  }

  @Override
  public boolean needsInput() {
    return phase == Phase.READING && output == null && join.built().isDone();
  }

  @Override
  public void addInput(Page page) {
    RightSide right = join.built().resultNow();
    if (right.table() != null) {
      output =
          join.takesRowsSingly()
              ? Pages.inRanges(
                  page.getPositionCount(), 1, (row, _) -> probe(page.getRegion(row, 1)))
              : join.padsUnpacedRows() ? inRounds(right.table(), page) : probe(page);
    } else if (!join.hasRounds()) {
      files().left().add(page);
    } else if (join.isInTrial()) {
      // The round starts after a turn that brings no more rows.
      var _ = rounds().add(page);
      output = Pages.none();
    } else if (rounds().add(page)) {
      output = asRound(spilledJoin().joinRound());
    }
  }

  /** A page is one round, unless its pairs could take long to sort. */
  private Iterator<Page> inRounds(JoinTable table, Page page) {
    if (!table.hasCommonKey()) {
      return asRound(probe(page));
    }
    int[] matches = table.firstMatches(page);
    return Pages.inRanges(
        page.getPositionCount(),
        from -> table.endOfRound(matches, from),
        (from, to) -> {
          join.setOnSingleRow(to - from == 1);
          return asRound(probe(page.getRegion(from, to - from)));
        });
  }

  private Iterator<Page> asRound(Iterator<Page> joined) {
    join.setBetweenRounds(false);
    return Pages.after(joined, () -> join.setBetweenRounds(true));
  }

  @Override
  public void finish() {
    phase = Phase.INPUT_ENDED;
  }

  @Override
  public @Nullable Page getOutput() {
    if (output != null) {
      if (output.hasNext()) {
        return output.next();
      }
      output = null;
      return Pages.PAUSE;
    }
    if (join.isInTrial() && startRound()) {
      return Pages.PAUSE;
    }
    return join.built().isDone() && advance(join.built().resultNow()) ? Pages.PAUSE : null;
  }

  /** Joins the rows that wait for their round to fill, and says whether there are any. */
  @CanIgnoreReturnValue
  private boolean startRound() {
    if (rounds == null || rounds.isEmpty()) {
      return false;
    }
    output = asRound(spilledJoin().joinRound());
    return true;
  }

  /** Moves to the next phase if it can, and says whether it did. */
  private boolean advance(RightSide right) {
    if (member != null) {
      output = member.next();
      return output != null;
    }
    if (phase == Phase.INPUT_ENDED) {
      boolean last = join.endLeft(true);
      phase = right.table() == null ? Phase.AWAITING_OTHERS : Phase.LAST_OUTPUT;
      output =
          last && right.table() != null && !join.isAbandoned() ? right.table().loneRows() : null;
      return true;
    }
    if (phase == Phase.AWAITING_OTHERS && join.leftEnded().isDone()) {
      phase = Phase.LAST_OUTPUT;
      join.setBetweenRounds(false);
      if (join.sharedPasses().orElse(null) instanceof SharedPasses passes) {
        member = passes.enter(files(), prober(), context.memory());
        return true;
      }
      SpilledJoin spilled = spilledJoin();
      output = join.isAbandoned() ? null : Pages.flatMap(join.claimPartitions(), spilled::join);
      return true;
    }
    return false;
  }

  private Iterator<Page> probe(Page left) {
    JoinTable table = requireNonNull(join.built().resultNow().table());
    return prober().probe(table, left, new byte[left.getPositionCount()], true);
  }

  private SpilledJoin spilledJoin() {
    return new SpilledJoin(
        spec, prober(), context, join.hasRounds() ? rounds().take() : files(), 0);
  }

  private Rounds rounds() {
    if (rounds == null) {
      rounds = new Rounds(spec, context, files(), join.isPaced());
    }
    return rounds;
  }

  private RightSide.Spilled files() {
    return requireNonNull(join.built().resultNow().spilled());
  }

  private Prober prober() {
    if (prober == null) {
      prober = new Prober(spec, join.built().resultNow(), context.statement());
    }
    return prober;
  }

  @Override
  public boolean isFinished() {
    boolean nothingToMatch =
        join.built().isDone() && join.built().resultNow().isEmpty() && !spec.keepsUnmatchedLeft();
    return nothingToMatch
        || (phase == Phase.LAST_OUTPUT
            && output == null
            && (member == null || member.isFinished()));
  }

  @Override
  public long pace(long lackingRows) {
    if (!join.isPaced() || !join.hasSpilled() || lackingRows == 0) {
      return lackingRows;
    }
    return join.hasRounds() ? rounds().pace(lackingRows) : Long.MAX_VALUE;
  }

  @Override
  public PendingFailure endGroupsBefore(PendingFailure next) {
    startRound();
    return join.hasSpilled() && !join.hasRounds() ? next.only(List.of()) : next;
  }

  @Override
  public CompletableFuture<?> blocked() {
    if (member != null) {
      return member.blocked();
    }
    return phase == Phase.AWAITING_OTHERS ? join.leftEnded() : join.built();
  }

  @Override
  public void close() {
    if (phase == Phase.READING || phase == Phase.INPUT_ENDED) {
      join.endLeft(false);
    }
    if (member != null) {
      member.close();
    }
    join.release();
  }
}
