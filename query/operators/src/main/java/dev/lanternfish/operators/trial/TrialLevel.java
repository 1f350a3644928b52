package dev.lanternfish.operators.trial;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.page.RowCodec;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.type.BigintType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The searches between an operator that opens trials and the one that closes them, in one driver.
 */
final class TrialLevel {
  static final long PAGE_BYTES = 256 << 10;
  static final int PAGE_ROWS = 1024;
  private static final int TRIAL_BYTES = 192;
  private static final int SEARCH_BYTES = 512;
  private static final int ROW_BYTES = 24;

  /** Of the node's pool. The more trials it holds, the more calls can be under way. */
  private static final double MAX_POOL_SHARE = 0.05;

  /** Searches that share partners repeat each other's trials until those are settled. */
  private static final int MOST_REPEATS = 2048;

  private final long slack;
  private final Map<Long, Trial> open = new HashMap<>();

  /** Those that may be able to open a trial. */
  private final SequencedSet<TrialSearch> eager = new LinkedHashSet<>();

  /** Those that wait until fewer trials are under way. */
  private final SequencedSet<TrialSearch> behind = new LinkedHashSet<>();

  /** Those whose owner is a guess, and which may therefore wait for slack. */
  private final Set<TrialSearch> guessed = new LinkedHashSet<>();

  /** Those that have ended, or have passed rows to hand over. */
  private final SequencedSet<TrialSearch> ripe = new LinkedHashSet<>();

  /** Whether its searches need the rows that pass, and not just their number. */
  boolean hasAggregates;

  private @Nullable OperatorContext payer;
  private long borrowed;
  private long nextId;
  private long searches;
  private long bytes;

  /** Takes how many of its trials may be guesses. */
  TrialLevel(long slack) {
    this.slack = slack;
  }

  /** One for the partners of its trials. */
  TrialLevel nested() {
    return new TrialLevel(slack);
  }

  /** Takes the context of an operator that lasts as long as its searches. */
  void chargeTo(OperatorContext context) {
    payer = context;
  }

  TrialSearch begin(
      @Nullable Trial owner,
      byte[] row,
      long size,
      long wanted,
      @Nullable SharedProgress progress) {
    TrialSearch search = new TrialSearch(this, owner, row, size, wanted, progress);
    searches++;
    bytes += SEARCH_BYTES + row.length;
    if (owner != null) {
      owner.lookups.add(search);
      if (!owner.needed) {
        guessed.add(search);
      }
    }
    search.advance();
    return search;
  }

  /** Opens a page of trials. Without room, only a search that has none under way gets one. */
  List<Trial> openTrials(boolean hasRoom) {
    eager.addAll(guessed);
    guessed.removeIf(search -> requireNonNull(search.owner).needed);
    List<Trial> trials = new ArrayList<>();
    for (long size = 0; size < PAGE_BYTES && trials.size() < PAGE_ROWS && findEager(); ) {
      TrialSearch search = eager.getFirst();
      search.catchUp();
      if (search.canOpen() && search.wouldRepeat() && isCrowded()) {
        behind.add(eager.removeFirst());
      } else if (search.canOpen() && (hasRoom || search.isIdle())) {
        trials.add(openTrial(search));
        size += search.row.length;
      } else {
        eager.removeFirst();
      }
    }
    return trials;
  }

  private boolean findEager() {
    if (eager.isEmpty() && !behind.isEmpty() && !isCrowded()) {
      eager.add(behind.removeFirst());
    }
    return !eager.isEmpty();
  }

  private boolean isCrowded() {
    return open.size() - borrowed >= MOST_REPEATS;
  }

  Trial openTrial(TrialSearch search) {
    Trial trial = search.open(nextId++);
    open.put(trial.id, trial);
    bytes += TRIAL_BYTES;
    return trial;
  }

  /** Null if it has failed or is moot, so that its row can be dropped. */
  @Nullable Trial find(Block ids, int position) {
    return open.get(BigintType.BIGINT.getLong(ids, position));
  }

  /** Closes the trials of these rows, and keeps what the codec takes of those that pass. */
  void close(Page page, int trialColumn, int testColumn, RowCodec codec) {
    for (int position = 0; position < page.getPositionCount(); position++) {
      if (find(page.getBlock(trialColumn), position) instanceof Trial trial) {
        open.remove(trial.id);
        boolean passes =
            Boolean.TRUE.equals(Values.read(SqlType.BOOLEAN, page.getBlock(testColumn), position));
        if (passes) {
          trial.row = codec.encode(page, position);
          bytes += trial.row.length;
        }
        trial.search.decide(trial, passes ? Trial.Outcome.PASSED : Trial.Outcome.REJECTED);
      }
    }
  }

  void fail(long id, SqlException cause) {
    if (open.remove(id) instanceof Trial trial) {
      trial.failure = cause;
      trial.search.decide(trial, Trial.Outcome.FAILED);
    }
  }

  void forget(Trial trial) {
    open.remove(trial.id);
    bytes -= TRIAL_BYTES + trial.row.length;
  }

  byte[] hold(byte[] row) {
    bytes += ROW_BYTES + row.length;
    return row;
  }

  /** Up to a page of a search's passed rows. */
  List<byte[]> takeRows(TrialSearch search) {
    List<byte[]> rows = new ArrayList<>();
    for (long floor = bytes - PAGE_BYTES; bytes > floor && !search.passedRows.isEmpty(); ) {
      rows.add(search.passedRows.remove());
      bytes -= ROW_BYTES + rows.getLast().length;
    }
    return rows;
  }

  void review(TrialSearch search) {
    eager.add(search);
    if (search.isOver() || !search.passedRows.isEmpty()) {
      ripe.add(search);
    }
  }

  boolean hasRipe() {
    return !ripe.isEmpty();
  }

  TrialSearch takeRipe() {
    return ripe.removeFirst();
  }

  void remove(TrialSearch search) {
    search.passedRows.forEach(row -> bytes -= ROW_BYTES + row.length);
    search.passedRows.clear();
    ripe.remove(search);
    guessed.remove(search);
    searches--;
    bytes -= SEARCH_BYTES + search.row.length;
  }

  boolean hasOnlyGuesses() {
    return searches == guessed.size();
  }

  boolean isEmpty() {
    return searches == 0;
  }

  /** Records what it holds, and says whether that may grow. */
  boolean reserve() {
    OperatorContext context = requireNonNull(payer);
    if (bytes <= context.task().memory().poolBytes() * MAX_POOL_SHARE
        && context.memory().tryResize(bytes + PAGE_BYTES)) {
      return true;
    }
    context.memory().forceResize(bytes);
    return false;
  }

  boolean hasSlack() {
    return borrowed < slack;
  }

  /** Half is kept for guessed candidates, which are seldom in vain. */
  boolean hasSlackToLose() {
    return borrowed < slack / 2;
  }

  void borrowSlack() {
    borrowed++;
  }

  void returnSlack() {
    borrowed--;
  }
}
