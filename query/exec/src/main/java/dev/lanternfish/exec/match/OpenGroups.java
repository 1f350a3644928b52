package dev.lanternfish.exec.match;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.exec.page.RowCodec;
import dev.lanternfish.plan.FirstMatch;
import dev.lanternfish.plan.FirstRows;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Pace;
import io.trino.spi.Page;
import io.trino.spi.type.BigintType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The groups between a gate and the operator that hears their answers. Both run in one driver.
 *
 * <p>Under a LIMIT, half the slack goes to groups beyond those that are lacking. The other half
 * goes to more rows of a group than must pass, and is gone for good when one passes in vain.
 */
final class OpenGroups {
  private static final int GROUP_BYTES = 256;
  private static final int ROW_BYTES = 48;

  private enum Results {
    IN_ORDER,
    AS_DECIDED,
    UNWANTED
  }

  private final Results results;

  /** How many rows of a group must pass, unless it has a count of its own. */
  final long matches;

  /** Those that have rows out for testing or may yet have, by number. */
  private final Map<Long, Group> incomplete = new HashMap<>();

  private final Set<Group> sendable = new LinkedHashSet<>();

  /** In order, every group that has not left. Otherwise only the decided ones. */
  private final ArrayDeque<Group> leaving = new ArrayDeque<>();

  /** The first group that has a failed row, and so the last that can ever be wanted. */
  private long failedGroup = Long.MAX_VALUE;

  private @Nullable SqlException failure;

  /** Any row of that group, once one has been answered. */
  private Page rowOfFailedGroup = new Page(1);

  /** The keys of the gate's next row, if that has failed in a call below it. */
  @Nullable PendingFailure failedAhead;

  private boolean paced;
  private long openedGroups;
  private long takenGroups;
  private long wantedGroups = Limit.ALL;
  private long spareGroups;
  private long spareRows = Limit.ALL;
  private long parkedRows;
  private long bytes;

  private OpenGroups(Results results, long matches) {
    this.results = results;
    this.matches = matches;
  }

  static OpenGroups forResults(FirstMatch node, long slack) {
    OpenGroups groups = new OpenGroups(node.keepOrder() ? Results.IN_ORDER : Results.AS_DECIDED, 1);
    return node.pace() == Pace.NONE ? groups : groups.paced(slack / 2, slack - slack / 2);
  }

  /** What reads paced rows sees a group's end only by the next group, which takes some slack. */
  static OpenGroups forRows(FirstRows node, long slack) {
    return node.pace() == Pace.NONE
        ? new OpenGroups(Results.UNWANTED, node.count())
        : new OpenGroups(Results.IN_ORDER, node.count())
            .paced(Math.max(0, slack / 2 / node.count() - 1), slack - slack / 2);
  }

  private OpenGroups paced(long groups, long rows) {
    paced = true;
    wantedGroups = 0;
    spareGroups = groups;
    spareRows = rows;
    return this;
  }

  /** Returns whether more groups are wanted than before. */
  boolean want(long lackingMatches) {
    long lackingGroups = Math.ceilDiv(lackingMatches, matches);
    long before = wantedGroups;
    wantedGroups = Math.max(before, LongMath.saturatedAdd(takenGroups, lackingGroups));
    return wantedGroups > before;
  }

  boolean runsAheadInOrder() {
    return paced && results == Results.IN_ORDER;
  }

  /** A group that has left had all the rows that it needed. */
  void fail(long group, SqlException cause) {
    if (group >= takenGroups && group < failedGroup) {
      failedGroup = group;
      failure = cause;
      rowOfFailedGroup = new Page(1);
    }
  }

  /** Whether a failure waits for its group to be wanted, so that the rows must not seem to end. */
  boolean holdsFailure() {
    return failure != null;
  }

  /** What stands for the next group to leave, if that has failed. */
  @Nullable PendingFailure failedRow(Function<Group, Page> row) {
    return failure != null && takenGroups == failedGroup
        ? PendingFailure.of(failure, row.apply(leaving.element()))
        : null;
  }

  /** The same where rows are kept. */
  @Nullable PendingFailure failedRow() {
    return failedRow(_ -> rowOfFailedGroup);
  }

  boolean canOpen() {
    return wantedGroups > 0 && openedGroups - spareGroups < wantedGroups;
  }

  /** How many more groups it may open. */
  long lackingGroups() {
    return canOpen() ? LongMath.saturatedAdd(wantedGroups - openedGroups, spareGroups) : 0;
  }

  Group open(byte[] keys, boolean hasTies, long count) {
    Group group = new Group(openedGroups++, keys, count, hasTies);
    incomplete.put(group.number, group);
    if (results == Results.IN_ORDER) {
      leaving.add(group);
    }
    bytes += GROUP_BYTES + keys.length;
    return group;
  }

  void park(Group group, Group.Row row) {
    group.parked.add(row);
    parkedRows++;
    bytes += ROW_BYTES + row.bytes().length;
    review(group);
  }

  void end(Group group) {
    group.end();
    review(group);
  }

  /** Gives out rows that may be tested now, until they have about so many bytes. */
  void send(long maxBytes, BiConsumer<Group, byte[]> out) {
    long floor = bytes - maxBytes;
    for (Iterator<Group> groups = sendable.iterator(); groups.hasNext() && bytes > floor; ) {
      Group group = groups.next();
      while (group.canSend() && bytes > floor && (group.needsNext() || spareRows > 0)) {
        spareRows -= group.needsNext() ? 0 : 1;
        Group.Row row = group.send();
        unpark(row);
        out.accept(group, row.bytes());
      }
      if (bytes > floor) {
        groups.remove();
      }
    }
  }

  /** Takes rows that start with their group's number and their test. */
  void answer(Page page) {
    for (int row = 0; row < page.getPositionCount(); row++) {
      answer(page, row);
    }
  }

  /** The same, keeping the rows that pass for {@link #takeRows}. */
  void answerAndKeep(Page page, RowCodec codec) {
    for (int row = 0; row < page.getPositionCount(); row++) {
      Group group = answer(page, row);
      if (group.number == failedGroup) {
        rowOfFailedGroup = page.getSingleValuePage(row);
      }
      if (Boolean.TRUE.equals(test(page, row))) {
        group.passed.add(codec.encode(page, row));
        bytes += ROW_BYTES + group.passed.getLast().length;
      }
    }
  }

  private Group answer(Page page, int row) {
    Group group = requireNonNull(incomplete.get(BigintType.BIGINT.getLong(page.getBlock(0), row)));
    Boolean test = test(page, row);
    spareRows += group.surplusRows() > 0 && !Boolean.TRUE.equals(test) ? 1 : 0;
    group.answer(test);
    review(group);
    return group;
  }

  private static @Nullable Boolean test(Page page, int row) {
    return (Boolean) Values.read(SqlType.BOOLEAN, page.getBlock(1), row);
  }

  private void review(Group group) {
    if (group.isComplete()) {
      incomplete.remove(group.number);
    }
    if (group.isNewlyDecided()) {
      group.parked.forEach(this::unpark);
      group.parked.clear();
      if (results == Results.AS_DECIDED) {
        leaving.add(group);
      } else if (results == Results.UNWANTED) {
        forget(group);
      }
    } else if (group.canSend()) {
      sendable.add(group);
    }
  }

  private void unpark(Group.Row row) {
    parkedRows--;
    bytes -= ROW_BYTES + row.bytes().length;
  }

  boolean hasResult() {
    return takenGroups < failedGroup && !leaving.isEmpty() && leaving.element().isDecided();
  }

  /** The next results, until they have about so many bytes. */
  List<Group> take(long maxBytes) {
    List<Group> taken = new ArrayList<>();
    for (long floor = bytes - maxBytes; bytes > floor && hasResult(); ) {
      taken.add(leaving.remove());
      forget(taken.getLast());
    }
    return taken;
  }

  boolean hasRowsToTake() {
    return takenGroups < failedGroup
        && !leaving.isEmpty()
        && (leaving.element().isComplete() || !leaving.element().passed.isEmpty());
  }

  /** The next rows that have passed, group by group, until they have about so many bytes. */
  List<byte[]> takeRows(long maxBytes) {
    List<byte[]> taken = new ArrayList<>();
    for (long floor = bytes - maxBytes; bytes > floor && hasRowsToTake(); ) {
      if (leaving.element().passed.isEmpty()) {
        forget(leaving.remove());
      } else {
        taken.add(leaving.element().passed.remove());
        bytes -= ROW_BYTES + taken.getLast().length;
      }
    }
    return taken;
  }

  private void forget(Group group) {
    bytes -= GROUP_BYTES + group.keys.length;
    takenGroups++;
  }

  boolean hasParkedRows() {
    return parkedRows > 0;
  }

  /** Whether waiting can free any memory. */
  boolean canShrink() {
    return hasParkedRows() || openedGroups - takenGroups > 1;
  }

  long bytes() {
    return bytes;
  }
}
