package dev.lanternfish.exec.match;

import com.google.common.math.LongMath;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.FirstMatch;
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
import org.jspecify.annotations.Nullable;

/**
 * The groups between a gate and the operator that hears their answers. Both run in one driver.
 *
 * <p>Under a LIMIT, half the slack goes to groups beyond those that are lacking. The other half
 * goes to second rows of a group under test, and is gone for good when such a row passes in vain.
 */
final class OpenGroups {
  private static final int GROUP_BYTES = 256;
  private static final int ROW_BYTES = 24;

  private enum Results {
    IN_ORDER,
    AS_DECIDED,
    UNWANTED
  }

  private final Results results;

  /** How many rows of a group must pass. */
  private final long matches;

  /** Those that have rows out for testing or may yet have, by number. */
  private final Map<Long, Group> undecided = new HashMap<>();

  private final Set<Group> sendable = new LinkedHashSet<>();

  /** In order, every group that has not left. Otherwise only the decided ones. */
  private final ArrayDeque<Group> leaving = new ArrayDeque<>();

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
    if (node.pace() != Pace.NONE) {
      groups.wantedGroups = 0;
      groups.spareGroups = slack / 2;
      groups.spareRows = slack - groups.spareGroups;
    }
    return groups;
  }

  static OpenGroups forRows(long matches) {
    return new OpenGroups(Results.UNWANTED, matches);
  }

  /** Returns whether more groups are wanted than before. */
  boolean want(long lackingGroups) {
    long before = wantedGroups;
    wantedGroups = Math.max(before, LongMath.saturatedAdd(takenGroups, lackingGroups));
    return wantedGroups > before;
  }

  boolean canOpen() {
    return wantedGroups > 0 && openedGroups - spareGroups < wantedGroups;
  }

  Group open(byte[] keys) {
    Group group = new Group(openedGroups++, keys, matches);
    undecided.put(group.number, group);
    if (results == Results.IN_ORDER) {
      leaving.add(group);
    }
    bytes += GROUP_BYTES + keys.length;
    return group;
  }

  void park(Group group, byte[] row) {
    group.parked.add(row);
    parkedRows++;
    bytes += ROW_BYTES + row.length;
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
      while (group.canSend() && bytes > floor && (group.awaitedRows() == 0 || spareRows > 0)) {
        spareRows -= group.awaitedRows() == 0 ? 0 : 1;
        byte[] row = group.send();
        unpark(row);
        out.accept(group, row);
      }
      if (bytes > floor) {
        groups.remove();
      }
    }
  }

  /** Takes rows that start with their group's number and their test. */
  void answer(Page page) {
    for (int row = 0; row < page.getPositionCount(); row++) {
      answer(
          BigintType.BIGINT.getLong(page.getBlock(0), row),
          (Boolean) Values.read(SqlType.BOOLEAN, page.getBlock(1), row));
    }
  }

  private void answer(long number, @Nullable Boolean passed) {
    Group group = undecided.get(number);
    if (group == null) {
      spareRows += Boolean.TRUE.equals(passed) ? 0 : 1;
      return;
    }
    group.answer(passed);
    spareRows += group.awaitedRows() == 0 || group.hasEnough() ? 0 : 1;
    review(group);
  }

  private void review(Group group) {
    if (group.isDecided() && undecided.remove(group.number) != null) {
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

  private void unpark(byte[] row) {
    parkedRows--;
    bytes -= ROW_BYTES + row.length;
  }

  boolean hasResult() {
    return !leaving.isEmpty() && leaving.element().isDecided();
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
