package dev.lanternfish.exec.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.PlanNode;
import io.trino.spi.Page;
import io.trino.spi.block.LongArrayBlock;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Computes the keys under which a job of a release before 0.6.0 stored its random answers. It
 * numbers a scan's rows by where they lie in their files, in an extra last column that only a call
 * operator reads.
 */
public final class EarlierRowKeys {
  private final int fragment;
  private final UnaryOperator<String> lastingName;
  private long next;

  /**
   * @param lastingName gives a file's URI a name that stays when the store is moved
   */
  public EarlierRowKeys(int fragment, UnaryOperator<String> lastingName) {
    this.lastingName = lastingName;
    this.fragment = fragment;
  }

  /** Whether a node's rows go straight to such a job's random calls. */
  public static boolean areWanted(Fragment fragment, PlanNode node) {
    return fragment
        .root()
        .descendants()
        .anyMatch(
            above ->
                above instanceof ModelCall call
                    && call.input() == node
                    && call.asks().stream()
                        .anyMatch(
                            ask -> ask.site().earlierKeys() && !ask.site().model().isOfView()));
  }

  public void startPart(String file, long offset) {
    next =
        Hashing.sha256()
            .newHasher()
            .putInt(fragment)
            .putLong(offset)
            .putString(lastingName.apply(file), UTF_8)
            .hash()
            .asLong();
  }

  public Page append(Page page) {
    long[] keys = new long[page.getPositionCount()];
    Arrays.setAll(keys, _ -> next++);
    return page.appendColumn(new LongArrayBlock(keys.length, Optional.empty(), keys));
  }
}
