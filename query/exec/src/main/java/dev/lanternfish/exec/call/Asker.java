package dev.lanternfish.exec.call;

import com.google.common.primitives.ImmutableIntArray;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.attachment.RowInput;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallPages;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.exec.memory.DiskBuffer;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes the calls of a page of rows for one step. Only the rows that must wait are copied. */
final class Asker {
  /** The row, and the caller's record of each call. */
  private static final int OVERHEAD_BYTES = 448;

  /** What may wait on disk counts for this little, so that the node's pool bounds the disk too. */
  private static final int DISK_BYTES_PER_BYTE = 4;

  /** An argument besides the text is kept as it is, and again in its question. */
  private static final int COPIES_OF_AN_ARGUMENT = 2;

  private static final int BYTES_PER_TOKEN = 4;

  /** Makes a call's cost count for something when the model has no prices. */
  private static final double UNPRICED_TOKEN_COST = 1e-9;

  /**
   * What became of a page.
   *
   * @param growth by how many bytes the waiting rows grew
   * @param complete the rows that needed no call
   * @param positions where those are in the page
   */
  record Asked(long growth, List<WaitingRow> complete, ImmutableIntArray positions) {}

  private final ModelCaller caller;
  private final Backlogs backlogs;
  private final CompiledSteps route;
  private final Inbox inbox;
  private final Spool spool;
  private final DiskBuffer disk;
  private final boolean keepOpenings;
  private final Map<CompiledQuestion, CallPages<WaitingRow>> pages = new HashMap<>();
  private boolean keepCalls = true;
  private long asked;

  Asker(
      ModelCaller caller,
      Backlogs backlogs,
      CompiledSteps route,
      Inbox inbox,
      Spool spool,
      DiskBuffer disk,
      boolean keepOpenings) {
    this.keepOpenings = keepOpenings;
    this.spool = spool;
    this.disk = disk;
    this.caller = caller;
    this.backlogs = backlogs;
    this.route = route;
    this.inbox = inbox;
  }

  /** How many answers its rows have needed so far. */
  long asked() {
    return asked;
  }

  /** Sends rows to a stop. */
  Asked ask(CompiledSteps.Stop stop, Page wide, List<WaitingRow> rows, boolean spoolLongRows) {
    Column[] columns = new Column[stop.questions().size()];
    Arrays.setAll(columns, i -> new Column(i, stop.questions().get(i), wide));
    for (WaitingRow row : rows) {
      row.stop = stop;
      row.answers = new Answer[columns.length];
      row.calls = List.of();
    }
    for (Column column : columns) {
      column.guess(rows);
    }
    long fixedBytes = OVERHEAD_BYTES + route.answerBytes();
    boolean copied = stop.questions().stream().anyMatch(each -> each.site().original() != null);
    long growth = 0;
    List<WaitingRow> complete = new ArrayList<>();
    ImmutableIntArray.Builder positions = ImmutableIntArray.builder();
    for (int position = 0; position < rows.size(); position++) {
      WaitingRow row = rows.get(position);
      if (row.openCalls == 0) {
        complete.add(row);
        positions.add(position);
        continue;
      }
      long bytesBefore = row.bytes;
      long diskBefore = row.diskBytes;
      row.bytes = fixedBytes;
      carry(row, stop.codec().encode(wide, position), spoolLongRows);
      row.calls = keepCalls ? new ArrayList<>(columns.length) : List.of();
      row.openings = keepOpenings ? new byte[columns.length][] : null;
      row.hashes = copied ? new long[columns.length] : null;
      for (Column column : columns) {
        column.ask(row, position);
      }
      growth += row.bytes - bytesBefore;
      if (row.diskBytes != diskBefore) {
        disk.add(row.diskBytes - diskBefore);
      }
    }
    backlogs.send();
    route
        .order()
        .asked(
            stop.step(),
            rows.size(),
            Arrays.stream(columns).mapToDouble(each -> cost(each.question, each.tokens)).sum());
    return new Asked(growth, complete, positions.build());
  }

  private void carry(WaitingRow row, byte[] columns, boolean spoolIfLong) {
    if (spoolIfLong && columns.length >= Spool.WORTHWHILE_BYTES) {
      row.spooled = spool.add(Slices.wrappedBuffer(columns));
      row.carried = WaitingRow.NO_COLUMNS;
      row.bytes += columns.length / DISK_BYTES_PER_BYTE;
      row.diskBytes = columns.length;
    } else {
      row.carried = columns;
      row.bytes += columns.length;
      row.diskBytes = 0;
    }
  }

  /** No later row will be hedged, so none needs to keep its calls alive. */
  void stopHedging() {
    keepCalls = false;
  }

  void hedge(WaitingRow row) {
    row.calls.forEach(CallPages.OpenCall::hedge);
  }

  /** Answers that are shared or stored are free. */
  private double cost(CompiledQuestion question, long tokens) {
    double paidShare =
        Math.min(1, (caller.paidAnswers(question.site()) + 1.0) / (question.answered() + 1));
    return paidShare * (question.site().model().cost(tokens, 0) + tokens * UNPRICED_TOKEN_COST);
  }

  /** One question's calls for one page. */
  private final class Column {
    final CompiledQuestion question;
    long tokens;
    private final int index;
    private final List<@Nullable List<Object>> arguments;
    private final Backlog backlog;
    private final CallPages<WaitingRow> calls;
    private final long answerBytes;
    private List<Object> lastAsked = List.of();

    Column(int index, CompiledQuestion question, Page wide) {
      this.index = index;
      this.question = question;
      arguments = question.argumentsOf(wide);
      backlog = backlogs.of(question.site());
      calls =
          pages.computeIfAbsent(
              question, _ -> backlog.open(question.site(), inbox.listener(index)));
      answerBytes = question.room().bytes();
    }

    /** Gives rows the proxy's answers, and notes the calls that the others need. */
    void guess(List<WaitingRow> rows) {
      int guesses = 0;
      int needed = 0;
      for (int position = 0; position < rows.size(); position++) {
        if (arguments.get(position) instanceof List<Object> values) {
          if (question.guess(values) instanceof Answer guess) {
            rows.get(position).answers[index] = guess;
            guesses++;
          } else {
            rows.get(position).openCalls++;
            needed++;
          }
        }
      }
      asked += guesses + needed;
      inbox.expect(needed);
      if (guesses > 0) {
        caller.answeredByProxy(question.site(), guesses);
      }
    }

    /** Makes the row's call if it needs one, and adds what that holds to the row's bytes. */
    void ask(WaitingRow row, int position) {
      List<Object> all = arguments.get(position);
      if (all == null || row.answers[index] != null) {
        row.bytes -= answerBytes;
        return;
      }
      List<Object> values = question.site().withoutRowKey(all);
      Object text = values.getFirst();
      if (row.openings != null) {
        row.openings[index] =
            FailedRow.opening(
                question.site().attachments() ? RowInput.decode((Slice) text).describe() : text);
      }
      if (row.hashes != null) {
        row.hashes[index] = text instanceof Slice bytes ? XxHash64.hash(bytes) : text.hashCode();
      }
      long textBytes = AnswerReservation.sizeOf(text);
      // A group's texts stay in memory. Others are the caller's, which counts those that do.
      row.bytes += text instanceof Slice ? textBytes / DISK_BYTES_PER_BYTE : textBytes;
      row.bytes += COPIES_OF_AN_ARGUMENT * newArgumentBytes(values);
      // A long text may wait on the disks of both its caller and its owner.
      row.diskBytes += textBytes < Spool.WORTHWHILE_BYTES ? 0 : 2 * textBytes;
      tokens += textBytes / BYTES_PER_TOKEN;
      lastAsked = values;

      backlog.add(
          new Backlog.Call(
              calls,
              row,
              values,
              question.rowKey(all, row),
              textBytes,
              keepCalls ? row.calls::add : _ -> {}));
    }

    /** Rows share their question while its arguments stay the same. */
    private long newArgumentBytes(List<Object> values) {
      for (int i = 1; i < values.size(); i++) {
        if (lastAsked.isEmpty() || !Objects.equals(values.get(i), lastAsked.get(i))) {
          return values.stream().skip(1).mapToLong(AnswerReservation::sizeOf).sum();
        }
      }
      return 0;
    }
  }
}
