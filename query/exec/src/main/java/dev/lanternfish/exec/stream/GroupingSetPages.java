package dev.lanternfish.exec.stream;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.GroupingSets;
import io.trino.spi.Page;
import io.trino.spi.block.RunLengthEncodedBlock;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A page again for each grouping set, with that set's keys and number. */
public final class GroupingSetPages implements Function<Page, Iterator<Page>> {
  private final GroupingSets node;
  private final List<SqlType> types;

  public GroupingSetPages(GroupingSets node) {
    this.node = node;
    this.types = node.input().types();
  }

  @Override
  public Iterator<Page> apply(Page page) {
    return IntStream.range(0, node.sets().size()).mapToObj(set -> withSet(page, set)).iterator();
  }

  private Page withSet(Page page, int set) {
    int rows = page.getPositionCount();
    Page wider = page;
    for (int key : node.keys()) {
      wider =
          wider.appendColumn(
              node.sets().get(set).contains(key)
                  ? page.getBlock(key)
                  : RunLengthEncodedBlock.create(types.get(key).blockType(), null, rows));
    }
    return wider.appendColumn(
        RunLengthEncodedBlock.create(SqlType.INTEGER.blockType(), (long) set, rows));
  }
}
