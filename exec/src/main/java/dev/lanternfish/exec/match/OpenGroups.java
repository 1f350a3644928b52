package dev.lanternfish.exec.match;

import com.google.common.math.LongMath;
import dev.lanternfish.plan.FirstMatch;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Pace;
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

  private final boolean keepOrder;
  private final long spareGroups;

  /** Those that have rows out for testing or may yet have, by number. */
  private final Map<Long, Group> undecided = new HashMap<>();

  private final Set<Group> sendable = new LinkedHashSet<>();

  /** In order, every group that has not left. Otherwise only the decided ones. */
  private final ArrayDeque<Group> leaving = new ArrayDeque<>();

  private long openedGroups;
  private long takenGroups;
  private long wantedGroups;
  private long spareRows;
  private long parkedRows;
  private long bytes;

  OpenGroups(FirstMatch node, long slack) {
    boolean paced = node.pace() != Pace.NONE;
    keepOrder = node.keepOrder();
    wantedGroups = paced ? 0 : Limit.ALL;
    spareGroups = slack / 2;
    spareRows = paced ? slack - spareGroups : Limit.ALL;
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
    Group group = new Group(openedGroups++, keys);
    undecided.put(group.number, group);
    if (keepOrder) {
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

  void answer(long number, @Nullable Boolean passed) {
    Group group = undecided.get(number);
    if (group == null) {
      spareRows += Boolean.TRUE.equals(passed) ? 0 : 1;
      return;
    }
    group.answer(passed);
    spareRows += group.awaitedRows() == 0 || group.hasMatch() ? 0 : 1;
    review(group);
  }

  private void review(Group group) {
    if (group.isDecided() && undecided.remove(group.number) != null) {
      group.parked.forEach(this::unpark);
      group.parked.clear();
      if (!keepOrder) {
        leaving.add(group);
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
      bytes -= GROUP_BYTES + taken.getLast().keys.length;
    }
    takenGroups += taken.size();
    return taken;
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
