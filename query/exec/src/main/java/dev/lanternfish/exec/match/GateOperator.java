package dev.lanternfish.exec.match;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.exec.page.RowCodec;
import dev.lanternfish.exec.page.RowOrder;
import dev.lanternfish.plan.GroupGate;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits its rows into groups, and holds each row until its group needs it tested or has enough.
 */
final class GateOperator implements Operator {
  static final long PAGE_BYTES = 256 << 10;

  /** Of the node's pool. The more groups it holds, the more calls can be under way. */
  private static final double MAX_POOL_SHARE = 0.15;

  /** More than any group has, and safe to add to. */
  private static final long MOST_MATCHES = Long.MAX_VALUE / 2;

  private final OpenGroups groups;
  private final RowOrder order;
  private final @Nullable RowOrder ties;
  private final @Nullable Integer countColumn;
  private final List<SqlType> types;
  private final List<Integer> keyColumns;
  private final RowCodec keys;
  private final RowCodec rows;
  private final Reservation memory;
  private final long maxBytes;

  private @Nullable Page input;
  private int position;
  private boolean inputEnded;
  private boolean working;

  /** The group of the last row read, and its last parked row. */
  private @Nullable Group current;

  private Page currentPage = new Page(0);
  private int currentPosition;

  GateOperator(GroupGate node, OpenGroups groups, OperatorContext context) {
    types = node.input().types();
    countColumn = node.count();
    keyColumns = node.keys();
    this.groups = groups;
    order = RowOrder.ofKeys(types, node.keys());
    ties = node.ties().isEmpty() ? null : RowOrder.ofKeys(types, node.ties());
    keys = new RowCodec(types, node.keys());
    rows = RowCodec.ofAllColumns(types);
    memory = context.memory();
    maxBytes = (long) (context.task().memory().poolBytes() * MAX_POOL_SHARE);
  }

  @Override
  public boolean needsInput() {
    return input == null;
  }

  @Override
  public void addInput(Page page) {
    input = page;
    position = 0;
  }

  @Override
  public void finish() {
    inputEnded = true;
  }

  @Override
  public @Nullable Page getOutput() {
    working = read();
    List<byte[]> sent = new ArrayList<>();
    List<Long> numbers = new ArrayList<>();
    groups.send(
        PAGE_BYTES,
        (group, row) -> {
          sent.add(row);
          numbers.add(group.number);
        });
    memory.forceResize(groups.bytes());
    return sent.isEmpty()
        ? null
        : new Page(sent.size(), rows.decode(sent))
            .appendColumn(Values.block(SqlType.BIGINT, numbers));
  }

  /** Reads as much of the input as there is room and demand for, and says whether any. */
  private boolean read() {
    Page page = input;
    if (page == null) {
      return inputEnded && endGroup();
    }
    int start = position;
    for (; position < page.getPositionCount(); position++) {
      if (current != null && order.compare(currentPage, currentPosition, page, position) != 0) {
        endGroup();
      }
      if (current != null && current.isDecided()) {
        continue;
      }
      if (!hasRoom() || (current == null && !groups.canOpen())) {
        return position > start;
      }
      boolean tied =
          current != null
              && ties != null
              && ties.compare(currentPage, currentPosition, page, position) == 0;
      if (current == null) {
        current = groups.open(keys.encode(page, position), ties != null, matchesOf(page));
      }
      currentPage = page;
      currentPosition = position;
      groups.park(current, new Group.Row(rows.encode(page, position), tied));
    }
    input = null;
    return true;
  }

  /** How many rows of the group that begins here must pass. */
  private long matchesOf(Page page) {
    return countColumn != null
            && Values.read(types.get(countColumn), page.getBlock(countColumn), position)
                instanceof Long count
        ? Math.clamp(count, 1, MOST_MATCHES)
        : groups.matches;
  }

  private boolean hasRoom() {
    return !groups.canShrink() || (groups.bytes() <= maxBytes && memory.tryResize(groups.bytes()));
  }

  private boolean endGroup() {
    if (current == null) {
      return false;
    }
    groups.end(current);
    current = null;
    return true;
  }

  /** An open group's end shows only in the next row. */
  @Override
  public long pace(long lackingRows) {
    return Math.max(groups.lackingGroups(), current != null && current.isWaitingForRows() ? 1 : 0);
  }

  @Override
  public PendingFailure endGroupsBefore(PendingFailure next) {
    if (current != null
        && next.differsFrom(currentPage.getRegion(currentPosition, 1), types, keyColumns)) {
      endGroup();
    }
    groups.failedAhead = next.projected(keyColumns);
    return next.only(keyColumns);
  }

  @Override
  public boolean isWorking() {
    return working;
  }

  @Override
  public boolean isFinished() {
    return inputEnded && input == null && current == null && !groups.hasParkedRows();
  }
}
