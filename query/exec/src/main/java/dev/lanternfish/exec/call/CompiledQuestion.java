package dev.lanternfish.exec.call;

import dev.lanternfish.core.attachment.RowInput;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Chunking;
import dev.lanternfish.core.model.Confidence;
import dev.lanternfish.core.model.RowKey;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.expr.key.Hashing;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.proxy.ProxyCache;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.DictionaryBlock;
import io.trino.spi.block.RunLengthEncodedBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One ask, compiled: which rows need it and with what arguments, and its columns of answers. */
final class CompiledQuestion {
  /** A row's answer is compared with so many of the latest others, to share their entry. */
  private static final int LATEST_ANSWERS = 16;

  /** What an answer puts in its ask's two columns. */
  private record Entry(
      @Nullable Answer answer, @Nullable Object value, @Nullable String reason, long bytes) {}

  private final CallSite site;
  private final int column;
  private final Selector arguments;
  private final List<SqlType> types;
  private final @Nullable Object[] lastOptions;
  private final AnswerReservation room;
  private final @Nullable ProxyClassifier guesser;
  private long answered;

  /**
   * @param column where its answer goes in the wide row; the reason for a failure is next
   */
  CompiledQuestion(
      Ask ask, int column, int columns, StatementContext statement, ProxyCache proxies) {
    this.site = ask.site();
    this.column = column;
    this.arguments = new Selector(ask.guard(), ask.arguments(), columns, statement);
    this.types = ask.arguments().stream().map(Expr::type).toList();
    this.lastOptions = new Object[types.size()];
    this.room = new AnswerReservation(site);
    this.guesser =
        site.proxy() instanceof String key ? new ProxyClassifier(site, proxies.load(key)) : null;
  }

  /** Done once rows can be asked about. */
  CompletableFuture<?> ready() {
    return guesser == null ? Operator.NOT_BLOCKED : guesser.loaded();
  }

  /** The learned proxy's answer, if there is one and it is sure. */
  @Nullable Answer guess(List<Object> values) {
    return guesser == null ? null : guesser.guess(values);
  }

  CallSite site() {
    return site;
  }

  long answered() {
    return answered;
  }

  AnswerReservation room() {
    return room;
  }

  /** For each row its arguments, or null for no call. A text is a view of the page's memory. */
  List<@Nullable List<Object>> argumentsOf(Page wide) {
    int rows = wide.getPositionCount();
    List<@Nullable List<Object>> byRow = new ArrayList<>(Collections.nCopies(rows, null));
    Selector.Selected guarded = arguments.select(wide);
    int[] positions = guarded.positions();
    Block[] blocks =
        IntStream.range(0, types.size()).mapToObj(guarded.values()::getBlock).toArray(Block[]::new);

    for (int row = 0; row < positions.length; row++) {
      @Nullable Object[] values = new Object[blocks.length];
      boolean complete = true;
      for (int i = 0; i < blocks.length; i++) {
        values[i] = i > 0 ? option(i, blocks[i], row) : read(i, blocks[i], row);
        complete &= values[i] != null;
      }

      if (complete && !(site.function().skipsBlankText() && isBlank(values[0]))) {
        byRow.set(positions[row], Arrays.asList(values));
      }
    }
    return byRow;
  }

  /** Takes a row's arguments, of which a random call's last are its key. */
  RowKey rowKey(List<Object> values, WaitingRow row) {
    if (!site.isRandom()) {
      return RowKey.NONE;
    }
    Slice digest = (Slice) values.get(site.withoutRowKey(values).size());
    if (!site.earlierKeys()) {
      return new RowKey(digest, null);
    }
    return new RowKey(
        digest,
        site.model().isOfView()
            ? Double.doubleToLongBits((Double) values.getLast())
            : Hashing.mix(row.key) + site.id());
  }

  /** An unchanged option stays the same object, so that it is quick to compare from here on. */
  private @Nullable Object option(int argument, Block block, int row) {
    if (row == 0 || !(block instanceof RunLengthEncodedBlock)) {
      Object value = read(argument, block, row);
      if (!Objects.equals(value, lastOptions[argument])) {
        lastOptions[argument] = value;
      }
    }
    return lastOptions[argument];
  }

  private static boolean isBlank(@Nullable Object text) {
    return text instanceof List<?> group
        ? Chunking.areAllBlank(group)
        : text instanceof Slice bytes
            && (bytes.length() == 0 || bytes.getByte(0) <= ' ')
            && !RowInput.hasAttachments(bytes)
            && SliceUtf8.leftTrim(bytes).length() == 0;
  }

  private @Nullable Object read(int argument, Block block, int position) {
    SqlType type = types.get(argument);
    return argument == 0 && type.layout() == Layout.BYTES && !block.isNull(position)
        ? type.blockType().getSlice(block, position)
        : Values.read(type, block, position);
  }

  /**
   * Sets this ask's two columns of a wide page. A row that made no call has a null answer. Rows
   * with one label mostly share one object, and their column then holds it only once.
   */
  void fill(Block[] wide, List<@Nullable Answer> answers) {
    List<Entry> entries = new ArrayList<>();
    int[] ids = new int[answers.size()];
    for (int row = 0; row < ids.length; row++) {
      ids[row] = findOrAdd(answers.get(row), entries);
      Entry entry = entries.get(ids[row]);
      if (entry.value != null) {
        room.observe(entry.bytes);
      }
      answered += entry.answer == null ? 0 : 1;
    }
    wide[column] =
        column(
            site.function().resultType(), entries.stream().map(each -> each.value).toList(), ids);
    wide[column + 1] =
        column(SqlType.TEXT, entries.stream().map(each -> each.reason).toList(), ids);
  }

  @SuppressWarnings("ReferenceEquality") // Comparing long answers would cost more than it saves.
  private int findOrAdd(@Nullable Answer answer, List<Entry> entries) {
    for (int id = entries.size() - 1; id >= Math.max(0, entries.size() - LATEST_ANSWERS); id--) {
      if (entries.get(id).answer == answer) {
        return id;
      }
    }
    entries.add(entryOf(answer));
    return entries.size() - 1;
  }

  private Entry entryOf(@Nullable Answer answer) {
    Object value = answer instanceof Answer.Value found ? found.value() : null;
    String mark = guesser != null && guesser.gave(answer) ? CallSite.FROM_PROXY : null;
    if (value instanceof Confidence(Object bare, float probability)) {
      value = bare;
      mark = site.model().source() + " " + probability;
    }
    return new Entry(
        answer,
        value,
        answer instanceof Answer.RowFailure failure ? describe(failure) : mark,
        value == null ? 0 : AnswerReservation.sizeOf(value));
  }

  private static Block column(SqlType type, List<?> entries, int[] ids) {
    Block values = Values.block(type, entries);
    return entries.size() == ids.length ? values : DictionaryBlock.create(ids.length, values, ids);
  }

  static String describe(Answer.RowFailure failure) {
    return failure.reason().name().toLowerCase(Locale.ROOT) + ": " + failure.message();
  }
}
