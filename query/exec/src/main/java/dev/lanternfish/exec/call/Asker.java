package dev.lanternfish.exec.call;

import dev.lanternfish.core.Spool;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.exec.memory.DiskBuffer;
import dev.lanternfish.expr.key.Hashing;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies rows out of their page and makes their calls for one step. */
final class Asker {
  /** The row, its futures and callbacks, and the caller's record of each call. */
  private static final int OVERHEAD_BYTES = 448;

  /** What may wait on disk counts for this little, so that the node's pool bounds the disk too. */
  private static final int DISK_BYTES_PER_BYTE = 4;

  /** An argument besides the text is kept as it is, and again in its question. */
  private static final int COPIES_OF_AN_ARGUMENT = 2;

  private static final int BYTES_PER_TOKEN = 4;

  /** Makes a call's cost count for something when the model has no prices. */
  private static final double UNPRICED_TOKEN_COST = 1e-9;

  private final ModelCaller caller;
  private final Backlogs backlogs;
  private final Route route;
  private final Inbox inbox;
  private final Spool spool;
  private final DiskBuffer disk;
  private final boolean keepOpenings;
  private boolean keepCalls = true;
  private long asked;

  Asker(
      ModelCaller caller,
      Backlogs backlogs,
      Route route,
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

  /** Sends rows to a stop, and returns by how many bytes they grew. */
  long ask(Route.Stop stop, Page wide, List<WaitingRow> rows, boolean spoolLongRows) {
    List<CompiledQuestion> questions = stop.questions();
    List<List<@Nullable List<Object>>> arguments =
        questions.stream().map(question -> question.argumentsOf(wide)).toList();
    long fixedBytes = OVERHEAD_BYTES + route.answerBytes();
    long[] rooms = questions.stream().mapToLong(question -> question.room().bytes()).toArray();
    boolean copied = questions.stream().anyMatch(question -> question.site().original() != null);
    List<List<Object>> lastAsked =
        new ArrayList<>(Collections.nCopies(questions.size(), List.of()));
    long growth = 0;
    boolean[] guessed = new boolean[questions.size()];
    int[] guesses = new int[questions.size()];
    long[] tokens = new long[questions.size()];
    for (int position = 0; position < rows.size(); position++) {
      WaitingRow row = rows.get(position);
      row.stop = stop;
      row.carried = stop.codec().encode(wide, position);
      if (spoolLongRows && row.carried.length >= Spool.WORTHWHILE_BYTES) {
        row.spooled = spool.add(Slices.wrappedBuffer(row.carried));
        row.carried = WaitingRow.NO_COLUMNS;
      }
      row.calls = keepCalls ? new ArrayList<>(questions.size()) : List.of();
      byte[][] openings = keepOpenings ? new byte[questions.size()][] : null;
      row.openings = openings;
      long[] hashes = copied ? new long[questions.size()] : null;
      row.hashes = hashes;
      row.answers = new Answer[questions.size()];
      long bytes = fixedBytes + row.carried.length;
      bytes += row.spooled == null ? 0 : row.spooled.length() / DISK_BYTES_PER_BYTE;
      long diskBytes = row.spooled == null ? 0 : row.spooled.length();
      int calls = 0;
      for (int i = 0; i < questions.size(); i++) {
        if (arguments.get(i).get(position) instanceof List<Object> values) {
          asked++;
          row.answers[i] = questions.get(i).guess(values);
          calls += row.answers[i] == null ? 1 : 0;
          guessed[i] = row.answers[i] != null;
          guesses[i] += guessed[i] ? 1 : 0;
        } else {
          bytes -= rooms[i];
        }
      }
      inbox.expect(row, calls);
      for (int i = 0; i < questions.size(); i++) {
        List<Object> values = arguments.get(i).get(position);
        if (values != null && !guessed[i]) {
          if (openings != null) {
            openings[i] = FailedRow.opening(values.getFirst());
          }
          if (hashes != null) {
            hashes[i] =
                values.getFirst() instanceof Slice text
                    ? XxHash64.hash(text)
                    : values.getFirst().hashCode();
          }
          long textBytes = AnswerRoom.sizeOf(values.getFirst());
          // A group's texts stay in memory. Others are the caller's, which counts those that do.
          bytes += values.getFirst() instanceof List ? textBytes : textBytes / DISK_BYTES_PER_BYTE;
          bytes += COPIES_OF_AN_ARGUMENT * newArgumentBytes(values, lastAsked.set(i, values));
          // A long text may wait on the disks of both its caller and its owner.
          diskBytes += textBytes < Spool.WORTHWHILE_BYTES ? 0 : 2 * textBytes;
          tokens[i] += textBytes / BYTES_PER_TOKEN;
          send(row, i, questions.get(i), values, textBytes);
        }
      }
      growth += bytes - row.bytes;
      row.bytes = bytes;
      if (diskBytes != row.diskBytes) {
        disk.add(diskBytes - row.diskBytes);
        row.diskBytes = diskBytes;
      }
    }
    for (int i = 0; i < guesses.length; i++) {
      if (guesses[i] > 0) {
        caller.answeredByProxy(questions.get(i).site(), guesses[i]);
      }
    }
    double cost =
        IntStream.range(0, tokens.length).mapToDouble(i -> cost(questions.get(i), tokens[i])).sum();
    route.order().asked(stop.step(), rows.size(), cost);
    return growth;
  }

  /** Rows share their question while its arguments stay the same. */
  private static long newArgumentBytes(List<Object> values, List<Object> before) {
    List<Object> options = values.subList(1, values.size());
    return !before.isEmpty() && options.equals(before.subList(1, before.size()))
        ? 0
        : options.stream().mapToLong(AnswerRoom::sizeOf).sum();
  }

  private void send(
      WaitingRow row,
      int index,
      CompiledQuestion question,
      List<Object> arguments,
      long textBytes) {
    boolean kept = keepCalls;
    backlogs.add(
        new Backlog.Call(
            question.site(),
            arguments,
            Hashing.mix(row.key) + question.site().id(),
            textBytes,
            call -> {
              if (kept) {
                row.calls.add(call);
              }
              call.whenComplete((answer, error) -> inbox.deliver(row, index, answer, error));
            }));
  }

  /** No later row will be hedged, so none needs to keep its calls alive. */
  void stopHedging() {
    keepCalls = false;
  }

  void hedge(WaitingRow row) {
    row.calls.stream().filter(call -> !call.isDone()).forEach(caller::hedge);
  }

  /** Answers that are shared or stored are free. */
  private double cost(CompiledQuestion question, long tokens) {
    double paidShare =
        Math.min(1, (caller.paidAnswers(question.site()) + 1.0) / (question.answered() + 1));
    return paidShare * (question.site().model().cost(tokens, 0) + tokens * UNPRICED_TOKEN_COST);
  }
}
