package dev.lanternfish.exec.call;

import static dev.lanternfish.exec.call.SearchOrder.TRIAL_PASSES;
import static dev.lanternfish.exec.call.SearchOrder.TRIAL_ROWS;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.exec.page.RowCodec;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.proxy.Ranker;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Starts the likeliest rows of a search first, once its first rows have shown that few pass.
 *
 * <p>It then works in rounds. Each learns from the answers so far, and ranks a pool of rows that
 * have been read ahead. Every fourth row is still the oldest, so a misled search asks about at most
 * four times the rows of a plain one. Only the order changes: every row starts in the end, and the
 * {@link LimitWindow} says how many may. See journal/learned-order.md.
 */
final class LearnedOrder implements Intake {
  private static final int ROWS_PER_OLDEST = 4;
  private static final int SMALLEST_ROUND = 32;
  private static final int LARGEST_ROUND = 100_000;

  /** A round adds this share to the rows asked about. It is poor if less than this share passes. */
  private static final double QUARTER = 0.25;

  /**
   * Up to so many calls, a round waits for all answers but stragglers, so that a repeat mostly asks
   * about the same rows. A longer search spares time instead: its rounds overlap, and while scores
   * do not help, they double.
   */
  private static final int SHORT_SEARCH = 1000;

  private static final int POOL_ROWS_PER_CALL = 200;
  private static final int MOST_POOL_ROWS = 200_000;
  private static final long MOST_POOL_BYTES = 64 << 20;
  private static final int POOLS_PER_NODE = 8;

  /** A slow scan holds up a round for no longer. */
  private static final long LONGEST_FILL_NANOS = 1_000_000_000;

  /** While so many rows' texts are kept until their answers come, further rows teach nothing. */
  private static final int MOST_OPEN_EXAMPLES = 1000;

  /** Scores help once they have found this many rows, and as many more for each that age found. */
  private static final int HELPFUL_PASSES = 8;

  private static final int BYTES_PER_RANKED_ROW = 40;

  private enum Phase {
    /** The first rows go in plain order, and show how many pass. */
    TRIAL,
    /** Enough passed, or memory is short, so the order stays plain. */
    PLAIN,
    AWAITING_ANSWERS,
    /** The pool can grow no more, and its likely rows are used up. It makes way for the next. */
    SETTING_ASIDE,
    FILLING_POOL,
    RANKING,
    ASKING
  }

  private record Example(long number, Slice excerpt, boolean byScore) {}

  private final SearchOrder order;
  private final FirstInput.Attempt attempt;
  private final Function<Page, List<@Nullable Slice>> textsOf;
  private final RowCodec codec;
  private final Ranker ranker;
  private final Reservation memory;
  private final Reservation replayMemory;
  private final long mostPoolBytes;
  private final SearchPool pool;
  private final Map<WaitingRow, Example> open = new HashMap<>();

  private Phase phase = Phase.TRIAL;
  private boolean inputEnded;
  private boolean memoryIsShort;

  /** Whether the trial waits only for stragglers, so that other rows start without its verdict. */
  private boolean trialStalled;

  private List<@Nullable Slice> takenTexts = List.of();
  private final BitSet takenByScore = new BitSet();
  private long openBytes;

  /** Those that an earlier attempt started. They come first, and start as they come. */
  private long rowsToReplay;

  // Rows without a text make no call, and count in none of these.
  private long asked;
  private int trialAnswers;
  private int trialPasses;
  private long roundAnswers;
  private long roundPasses;
  private long passesByScore;
  private long passesByAge;

  private int poolRows;
  private boolean poolWasFull;
  private long fillDeadline;
  private SearchPool.@Nullable Ranking ranking;
  private Queue<Long> ranked = new ArrayDeque<>();
  private int leftInRound;
  private long takenInRounds;

  /** The turns of the oldest row that fell to rows without a text, and so come again. */
  private long turnsToRepeat;

  /** How many rows have started since the last with a text. As many may start at once. */
  private long runWithoutText;

  /**
   * @param textsOf gives the text that each row of a page would be asked about, if any
   */
  LearnedOrder(
      ModelCall search,
      SearchOrder order,
      FirstInput.Attempt attempt,
      Function<Page, List<@Nullable Slice>> textsOf,
      TaskContext task) {
    pool = new SearchPool(task);
    this.order = order;
    this.attempt = attempt;
    this.textsOf = textsOf;
    codec = RowCodec.ofAllColumns(search.input().types());
    ranker = new Ranker(SearchOrder.questionOf(search).orElseThrow());
    memory = task.memory().reserve();
    replayMemory = task.memory().reserve();
    mostPoolBytes = Math.min(MOST_POOL_BYTES, task.memory().poolBytes() / POOLS_PER_NODE);
    rowsToReplay = attempt.earlierPages().stream().mapToLong(Page::getPositionCount).sum();
  }

  @Override
  public boolean needsInput() {
    return isEmpty() || (phase == Phase.FILLING_POOL && poolHasRoom());
  }

  private boolean poolHasRoom() {
    return pool.rows() < poolRows && pool.bytes() < mostPoolBytes && !memoryIsShort;
  }

  @Override
  public void add(Page page) {
    pool.add(page);
    reservePool();
  }

  private void reservePool() {
    memoryIsShort = !memory.tryResize(heldBytes());
    memory.forceResize(heldBytes());
  }

  @Override
  public void finish() {
    inputEnded = true;
  }

  @Override
  public boolean work(long awaited, long now) {
    Phase before = phase;
    phase =
        switch (phase) {
          case TRIAL -> judgeTrial(awaited);
          case PLAIN -> phase;
          case AWAITING_ANSWERS -> hasEnoughAnswers(awaited) ? planRound(now) : phase;
          case SETTING_ASIDE -> pool.setPageAside() ? phase : Phase.FILLING_POOL;
          case FILLING_POOL -> fill(now);
          case RANKING -> rank();
          case ASKING -> leftInRound <= 0 ? Phase.AWAITING_ANSWERS : phase;
        };
    return phase != before
        || phase == Phase.RANKING
        || phase == Phase.SETTING_ASIDE
        || (phase == Phase.FILLING_POOL && inputEnded);
  }

  /** Stragglers are not waited for, if the share would be too low even with one more pass. */
  private Phase judgeTrial(long awaited) {

    if (trialPasses >= TRIAL_PASSES) {
      return Phase.PLAIN;
    }
    trialStalled |= asked >= TRIAL_ROWS && awaited == 0;
    boolean rare =
        trialAnswers == TRIAL_ROWS
            || (trialStalled
                && trialAnswers >= TRIAL_ROWS / 2
                && (trialPasses + 1) * TRIAL_ROWS < TRIAL_PASSES * trialAnswers);
    if (!rare || rowsToReplay > 0) {
      return Phase.TRIAL;
    }
    return memory.tryResize(heldBytes() + Ranker.MOST_BYTES) ? Phase.AWAITING_ANSWERS : Phase.PLAIN;
  }

  private boolean hasEnoughAnswers(long awaited) {
    return awaited <= (asked < SHORT_SEARCH ? 0 : asked * QUARTER);
  }

  private Phase planRound(long now) {
    boolean poor = roundPasses < roundAnswers * QUARTER;
    boolean scoresHelp = passesByScore >= HELPFUL_PASSES * (passesByAge + 1);
    if (poor && scoresHelp) {
      poolRows = MOST_POOL_ROWS;
    } else if (poor || poolRows == 0) {
      poolRows = (int) Math.min(MOST_POOL_ROWS, asked * POOL_ROWS_PER_CALL);
    }
    long size = poor && !scoresHelp && asked >= SHORT_SEARCH ? asked : (long) (asked * QUARTER);
    leftInRound = Math.clamp(size, SMALLEST_ROUND, LARGEST_ROUND);
    roundAnswers = 0;
    roundPasses = 0;
    turnsToRepeat = 0;
    memoryIsShort = false;
    fillDeadline = now + LONGEST_FILL_NANOS;
    return poor && poolWasFull ? Phase.SETTING_ASIDE : Phase.FILLING_POOL;
  }

  private Phase fill(long now) {
    if (poolHasRoom() && (inputEnded ? pool.restorePage() : now - fillDeadline < 0)) {
      reservePool();
      return Phase.FILLING_POOL;
    }
    poolWasFull = pool.rows() >= MOST_POOL_ROWS || pool.bytes() >= mostPoolBytes || memoryIsShort;
    ranking = pool.new Ranking(textsOf, ranker.fit(), poolRows, leftInRound);
    return Phase.RANKING;
  }

  private Phase rank() {
    if (requireNonNull(ranking).scoreNextPage()) {
      return Phase.RANKING;
    }
    ranked = ranking.result();
    ranking = null;
    return Phase.ASKING;
  }

  @Override
  public int ready() {
    return switch (phase) {
      case TRIAL -> asked >= TRIAL_ROWS && awaitsTrial() ? 0 : pool.rows();
      case PLAIN -> pool.rows();
      case ASKING ->
          leftInRound <= 0 ? 0 : (int) Math.min(Math.max(leftInRound, runWithoutText), pool.rows());
      case AWAITING_ANSWERS, SETTING_ASIDE, FILLING_POOL, RANKING -> 0;
    };
  }

  /**
   * Once the trial's answers are coming in, the rest will soon be there. To replace each rejected
   * row meanwhile would double the trial's price.
   */
  private boolean awaitsTrial() {
    return trialAnswers > 0 && rowsToReplay <= 0 && !trialStalled;
  }

  @Override
  public long rowBytes() {
    return pool.rowBytes();
  }

  @Override
  public Page take(int count) {
    Page page = phase == Phase.ASKING ? takeRanked(count) : takeOldest(count);
    int rows = page.getPositionCount();
    if (rowsToReplay > 0) {
      rowsToReplay -= rows;
    } else if (!attempt.isFull()) {
      attempt.remember(
          page.copyPositions(IntStream.range(0, rows).toArray(), 0, rows), replayMemory);
    }
    return page;
  }

  private Page takeOldest(int count) {
    Page page = pool.peekOldest(rowsToReplay > 0 ? (int) Math.min(count, rowsToReplay) : count);
    takenTexts = phase == Phase.TRIAL ? textsOf.apply(page) : List.of();
    if (phase == Phase.TRIAL && awaitsTrial()) {
      int end =
          IntStream.range(0, takenTexts.size())
              .filter(position -> takenTexts.get(position) != null)
              .skip(TRIAL_ROWS - asked)
              .findFirst()
              .orElse(takenTexts.size());
      page = page.getRegion(0, end);
      takenTexts = takenTexts.subList(0, end);
    }
    pool.dropOldest(page.getPositionCount());
    return page;
  }

  private Page takeRanked(int count) {
    order.noteLearned();
    List<byte[]> rows = new ArrayList<>();
    for (long bytes = 0; rows.size() < count && bytes < CallOperator.PAGE_BYTES; ) {
      boolean oldest =
          turnsToRepeat > 0 || ranked.isEmpty() || (takenInRounds + 1) % ROWS_PER_OLDEST == 0;
      if (pool.take(oldest ? pool.oldestRow() : ranked.remove(), codec) instanceof byte[] row) {
        takenByScore.set(rows.size(), !oldest);
        rows.add(row);
        bytes += row.length;
        if (turnsToRepeat > 0) {
          turnsToRepeat--;
        } else {
          takenInRounds++;
        }
      }
    }
    leftInRound -= rows.size();
    Page page = new Page(rows.size(), codec.decode(rows));
    takenTexts = textsOf.apply(page);
    return page;
  }

  @Override
  public void started(List<WaitingRow> rows) {
    for (int position = 0; position < takenTexts.size(); position++) {
      if (takenTexts.get(position) instanceof Slice text) {
        if (open.size() < MOST_OPEN_EXAMPLES) {
          Example example = new Example(asked, Ranker.excerpt(text), takenByScore.get(position));
          open.put(rows.get(position), example);
          openBytes += example.excerpt.length();
        }
        asked++;
        runWithoutText = 0;
      } else if (phase == Phase.ASKING) {
        leftInRound++;
        turnsToRepeat++;
        runWithoutText++;
      }
    }
    takenTexts = List.of();
    memory.forceResize(heldBytes());
  }

  @Override
  public void decided(WaitingRow row) {
    if (open.remove(row) instanceof Example(long number, Slice excerpt, boolean byScore)) {
      boolean passes = row.fate == WaitingRow.Fate.KEPT;
      openBytes -= excerpt.length();
      if (phase != Phase.PLAIN) {
        ranker.learn(number, excerpt, passes);
      }
      roundAnswers++;
      roundPasses += passes ? 1 : 0;
      if (number < TRIAL_ROWS) {
        trialAnswers++;
        trialPasses += passes ? 1 : 0;
      } else if (passes && byScore) {
        passesByScore++;
      } else if (passes) {
        passesByAge++;
      }
    }
  }

  @Override
  public boolean isEmpty() {
    return pool.rows() == 0;
  }

  /** It has a reservation of its own, so that a full pool leaves the started rows their room. */
  @Override
  public long bytes() {
    return 0;
  }

  private long heldBytes() {
    boolean learns = phase != Phase.TRIAL && phase != Phase.PLAIN;
    return pool.bytes()
        + openBytes
        + (learns ? Ranker.MOST_BYTES + (long) leftInRound * BYTES_PER_RANKED_ROW : 0);
  }

  @Override
  public void close() {
    pool.close();
    memory.close();
    replayMemory.close();
  }
}
