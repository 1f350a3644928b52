package dev.lanternfish.exec.call;

import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.page.RowCodec;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.proxy.ProxyCache;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.type.BigintType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A call node's steps, compiled, and what a row must carry with it to each. */
final class CompiledSteps {
  /**
   * One step, as met by rows that have done a given set of others.
   *
   * @param done the steps that a row has done once it leaves
   * @param carried the columns of the wide row that the codec keeps while a row waits
   */
  record Stop(
      int step,
      List<CompiledQuestion> questions,
      @Nullable Selector keep,
      BitSet done,
      List<Integer> carried,
      RowCodec codec) {}

  private record Key(BitSet done, int step) {}

  private final ModelCall node;
  private final ZoneId zone;
  private final List<SqlType> wideTypes;
  private final int inputColumns;
  private final StepOrder order;
  private final ArgumentTrial trial;
  private final List<List<CompiledQuestion>> questions = new ArrayList<>();
  private final List<@Nullable Selector> keeps = new ArrayList<>();
  private final List<Integer> firstColumns = new ArrayList<>();
  private final List<Block> nulls;
  private final Map<Key, Stop> stops = new HashMap<>();

  CompiledSteps(ModelCall node, StatementContext statement, ProxyCache proxies) {
    this.node = node;
    zone = statement.timeZone();
    trial = new ArgumentTrial(node, statement);
    wideTypes = node.wideTypes();
    inputColumns = node.input().types().size();
    // A proxy's promise is about the rows that reach it in the plan's order.
    order = new StepOrder(node, statement.models().deferral().fixedOrder() || node.hasProxy());
    nulls = wideTypes.stream().<Block>map(type -> type.blockType().createNullBlock()).toList();
    int column = inputColumns;
    for (ModelCall.Step step : node.steps()) {
      firstColumns.add(column);
      List<CompiledQuestion> compiled = new ArrayList<>();
      for (Ask ask : step.asks()) {
        compiled.add(new CompiledQuestion(ask, column, wideTypes.size(), statement, proxies));
        column += 2;
      }
      questions.add(compiled);
      keeps.add(
          step.keep() == null
              ? null
              : new Selector(step.keep(), List.of(), wideTypes.size(), statement));
    }
    firstColumns.add(column);
  }

  /** Done once rows can start. */
  CompletableFuture<Void> ready() {
    return CompletableFuture.allOf(
        questions.stream()
            .flatMap(List::stream)
            .map(CompiledQuestion::ready)
            .toArray(CompletableFuture[]::new));
  }

  StepOrder order() {
    return order;
  }

  /** See {@link ArgumentTrial#fittingRows}. */
  int fittingRows(Page wide) {
    return trial.fittingRows(wide);
  }

  /** The room for every answer that one row may get. */
  long answerBytes() {
    return questions.stream().flatMap(List::stream).mapToLong(each -> each.room().bytes()).sum();
  }

  /** Where rows go after these steps, or null if they have done all. */
  @Nullable Stop next(BitSet done) {
    if (done.cardinality() == questions.size()) {
      return null;
    }
    return stops.computeIfAbsent(new Key(done, order.next(done)), this::stop);
  }

  private Stop stop(Key key) {
    BitSet known = new BitSet();
    known.set(0, inputColumns);
    key.done().stream()
        .forEach(step -> known.set(firstColumns.get(step), firstColumns.get(step + 1)));
    BitSet done = (BitSet) key.done().clone();
    done.set(key.step());
    BitSet live = order.readAfter(done);
    live.or(order.readToJudge(key.step()));
    node.outputs().forEach(live::set);
    live.and(known);
    List<Integer> carried = live.stream().boxed().toList();
    return new Stop(
        key.step(),
        questions.get(key.step()),
        keeps.get(key.step()),
        done,
        carried,
        new RowCodec(wideTypes, carried));
  }

  /** The keys that {@link EarlierRowKeys} gave the input rows, or else zeros. */
  LongStream earlierKeys(Page input) {
    IntStream rows = IntStream.range(0, input.getPositionCount());
    return input.getChannelCount() > inputColumns
        ? rows.mapToLong(row -> BigintType.BIGINT.getLong(input.getBlock(inputColumns), row))
        : rows.mapToLong(_ -> 0);
  }

  /** The text of each input row's first call, or null if it makes none. */
  List<@Nullable Slice> firstTexts(Page input) {
    List<@Nullable Slice> texts = new ArrayList<>(input.getPositionCount());
    for (List<Object> arguments : questions.getFirst().getFirst().argumentsOf(widen(input))) {
      texts.add(arguments != null && arguments.getFirst() instanceof Slice text ? text : null);
    }
    return texts;
  }

  /** Input rows as wide rows, with no answers yet. */
  Page widen(Page input) {
    Block[] wide = allNull(input.getPositionCount());
    for (int column = 0; column < inputColumns; column++) {
      wide[column] = input.getBlock(column);
    }
    return new Page(input.getPositionCount(), wide);
  }

  /** Rows that have all their answers at a stop, as wide rows. Columns left behind are NULL. */
  Page rebuild(Stop stop, List<WaitingRow> rows) {
    return withAnswers(
        stop, stop.codec().decode(rows.stream().map(WaitingRow::takeCarried).toList()), rows);
  }

  /** The same for rows that needed no call, and are still at these positions of their page. */
  Page rebuild(Stop stop, List<WaitingRow> rows, Page wide, int[] positions) {
    return withAnswers(
        stop,
        stop.carried().stream()
            .map(column -> wide.getBlock(column).copyPositions(positions, 0, rows.size()))
            .toArray(Block[]::new),
        rows);
  }

  private Page withAnswers(Stop stop, Block[] carried, List<WaitingRow> rows) {
    Block[] wide = allNull(rows.size());
    for (int i = 0; i < carried.length; i++) {
      wide[stop.carried().get(i)] = carried[i];
    }
    IntStream.range(0, stop.questions().size())
        .forEach(
            i ->
                stop.questions()
                    .get(i)
                    .fill(wide, rows.stream().map(row -> row.answers[i]).toList()));
    return new Page(rows.size(), wide);
  }

  /** Says which row it is, if its user may be told. The row can go no further afterwards. */
  String describe(WaitingRow row, int question) {
    if (row.openings == null || row.stop == null) {
      return "";
    }
    return FailedRow.describe(
        row.openings[question],
        row.stop.carried().stream().map(wideTypes::get).toList(),
        row.stop.codec().decode(List.of(row.takeCarried())),
        zone);
  }

  private Block[] allNull(int rows) {
    return nulls.stream()
        .map(value -> RunLengthEncodedBlock.create(value, rows))
        .toArray(Block[]::new);
  }
}
