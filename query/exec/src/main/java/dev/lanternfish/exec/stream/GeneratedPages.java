package dev.lanternfish.exec.stream;

import com.google.common.collect.AbstractIterator;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.plan.Generate;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.block.RunLengthEncodedBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Joins each row of a page with the rows of set-returning functions, a page at a time. */
public final class GeneratedPages implements Function<Page, Iterator<Page>> {
  private static final int PAGE_ROWS = 4096;
  private static final long PAGE_BYTES = 1 << 20;

  private final Generate node;
  private final List<BiFunction<List<Vector>, Integer, Iterator<? extends List<?>>>> functions;
  private final PageProcessor arguments;
  private final PageBuilder generated;

  /** For each input column that nothing above reads, a NULL to repeat in its place. */
  private final Map<Integer, Block> blanks = new HashMap<>();

  public GeneratedPages(Generate node, IntPredicate read, StatementContext statement) {
    List<SqlType> inputTypes = node.input().types();
    IntStream.range(0, inputTypes.size())
        .filter(read.negate())
        .forEach(column -> blanks.put(column, Blocks.nulls(inputTypes.get(column), 1)));
    this.node = node;
    functions =
        node.functions().stream()
            .map(
                each ->
                    Functions.rows(each.function(), Functions.types(each.arguments()), statement))
            .toList();
    arguments =
        new PageProcessor(
            null,
            node.functions().stream().flatMap(each -> each.arguments().stream()).toList(),
            statement);
    generated =
        new PageBuilder(
            node.types().stream()
                .skip(node.input().types().size())
                .map(SqlType::blockType)
                .toList());
  }

  @Override
  public Iterator<Page> apply(Page page) {
    return new Expansion(page);
  }

  private final class Expansion extends AbstractIterator<Page> {
    private final Page input;
    private final List<List<Vector>> argumentValues = new ArrayList<>();
    private final int maxRows;
    private List<Iterator<? extends List<?>>> sets = List.of();
    private int row = -1;
    private long ordinal;

    Expansion(Page page) {
      Block[] blocks = new Block[page.getChannelCount()];
      Arrays.setAll(
          blocks,
          i ->
              blanks.get(i) instanceof Block blank
                  ? RunLengthEncodedBlock.create(blank, page.getPositionCount())
                  : page.getBlock(i));
      input = new Page(page.getPositionCount(), blocks);
      Page values = arguments.process(page);
      int column = 0;
      for (Generate.Function function : node.functions()) {
        argumentValues.add(new ArrayList<>());
        for (Expr argument : function.arguments()) {
          argumentValues.getLast().add(Vector.of(argument.type(), values.getBlock(column++)));
        }
      }
      long rowBytes = 1 + input.getSizeInBytes() / input.getPositionCount();
      maxRows = Math.clamp(PAGE_BYTES / rowBytes, 1, PAGE_ROWS);
    }

    @Override
    protected @Nullable Page computeNext() {
      int[] parents = new int[maxRows];
      while (!generated.isFull() && generated.getPositionCount() < maxRows && advance()) {
        parents[generated.getPositionCount()] = row;
        writeRow();
      }
      if (generated.isEmpty()) {
        return endOfData();
      }
      Page page = input.getPositions(parents, 0, generated.getPositionCount());
      Page added = generated.build();
      generated.reset();
      for (int column = 0; column < added.getChannelCount(); column++) {
        page = page.appendColumn(added.getBlock(column));
      }
      return page;
    }

    /** Moves to an input row that has a row to put out, if any is left. */
    private boolean advance() {
      while (!hasValues()) {
        if (row + 1 == input.getPositionCount()) {
          return false;
        }
        CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
        row++;
        ordinal = 0;
        sets = open();
        if (node.outer()) {
          break;
        }
      }
      return true;
    }

    private boolean hasValues() {
      for (Iterator<?> set : sets) {
        if (set.hasNext()) {
          return true;
        }
      }
      return false;
    }

    private List<Iterator<? extends List<?>>> open() {
      List<Iterator<? extends List<?>>> opened = new ArrayList<>(functions.size());
      for (List<Vector> values : argumentValues) {
        opened.add(functions.get(opened.size()).apply(values, row));
      }
      return opened;
    }

    private void writeRow() {
      Long number = hasValues() ? ++ordinal : null;
      generated.declarePosition();
      int column = 0;
      for (int i = 0; i < sets.size(); i++) {
        List<SqlType> types = node.functions().get(i).types();
        List<?> values = sets.get(i).hasNext() ? sets.get(i).next() : null;
        for (int field = 0; field < types.size(); field++) {
          Values.write(
              types.get(field),
              generated.getBlockBuilder(column++),
              values == null ? null : values.get(field));
        }
      }
      if (node.ordinality()) {
        Values.write(SqlType.BIGINT, generated.getBlockBuilder(column), number);
      }
    }
  }
}
