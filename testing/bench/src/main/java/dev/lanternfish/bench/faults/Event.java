package dev.lanternfish.bench.faults;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Something that a client saw. Times are seconds on the gateway's clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
sealed interface Event {
  /** The ids from {@code first}, {@code count} of them. */
  record Ids(long first, long count) {
    boolean contain(long id) {
      return id >= first && id < first + count;
    }

    LongStream stream() {
      return LongStream.range(first, first + count);
    }

    String condition() {
      return "id BETWEEN %d AND %d".formatted(first, first + count - 1);
    }
  }

  record Row(long id, @Nullable String answer) {
    static Row of(List<@Nullable String> values) {
      return new Row(Long.parseLong(String.valueOf(values.get(0))), values.get(1));
    }
  }

  /** How a statement went. The SQLSTATE is {@link #SUCCESS} if it succeeded. */
  record Reply(int coordinator, double began, double ended, String state, String message) {
    static final String SUCCESS = "00000";

    boolean succeeded() {
      return state.equals(SUCCESS);
    }

    /** As the reply to work that began earlier. */
    Reply since(double start) {
      return new Reply(coordinator, start, ended, state, message);
    }

    /** What became of a write whose last statement got this reply. */
    Fate fate() {
      if (succeeded()) {
        return Fate.ACKNOWLEDGED;
      }
      return state.startsWith("08") || state.equals("40003") ? Fate.UNKNOWN : Fate.REFUSED;
    }
  }

  enum Fate {
    ACKNOWLEDGED,
    /** It got an error, or its client left without asking for a commit. */
    REFUSED,
    UNKNOWN
  }

  enum Shape {
    SELECT_LIST,
    PREDICATE
  }

  /** A LIMIT query and the rows that it returned. */
  record Query(
      Prompt prompt, Shape shape, Ids ids, int limit, boolean hedging, Reply reply, List<Row> rows)
      implements Event {
    boolean accepts(long id) {
      return shape != Shape.PREDICATE || id % Prompt.ACCEPT_EVERY == 0;
    }
  }

  /** An INSERT of a LIMIT query, whose rows are those that a read found after the reply. */
  record Pick(Picker.Kind kind, Query query) implements Event {}

  /** A statement ran with this {@code max_model_calls}, and no other statement uses its tag. */
  record Budget(String tag, int calls) implements Event {}

  /** A query got answers for this many rows both before and after their cache was cleared. */
  record AskedAgain(String tag, long rows) implements Event {}

  /** An INSERT, transaction or job that adds the answers for some ids to the ledger. */
  record Write(Prompt prompt, Ids ids, Fate fate, double began, double ended) implements Event {}

  /** How many rows of each write the ledger held. */
  record Read(Reply reply, Map<String, Long> rowsByTag) implements Event {}

  /** The trails that a change of the notes returned, and those that a read found afterwards. */
  record Returned(Prompt prompt, Ids ids, List<Row> returned, List<Row> stored) implements Event {}

  /** How many rows the notes had, and how many distinct ones had their own filler. */
  record Census(Reply reply, long rows, long intact) implements Event {}

  /** What the view of the notes held after a refresh. The read spans that refresh. */
  record Refreshed(Read read, List<Row> rows) implements Event {}

  /** An unhedged query got all its answers, and no other statement uses its tag. */
  record Bought(Prompt prompt, Ids ids, Reply reply) implements Event {}

  /** The calls that {@code system.queries} showed for such a query. */
  record Billed(String tag, Reply reply, long calls) implements Event {}

  /** The answers of such a query that were still stored after the faults. */
  record Recalled(Bought bought, List<Row> rows) implements Event {}

  /** An UPDATE that adds one to the counter. */
  record Increment(Fate fate) implements Event {}

  /** A statement was over by this time, and no other statement uses its tag. */
  record End(String tag, String how, double at) implements Event {}

  /** A job stood cancelled from this time, until the gateway was asked for its last request. */
  record Halt(String tag, double at, double lastArrival) implements Event {}

  /** The life of a job, from its submission to its end. */
  record JobRan(String tag, JobShape shape, double began, double ended) implements Event {}

  /** What a running job said of itself. */
  record JobSeen(String name, double at, double progress, @Nullable String waitingFor)
      implements Event {}

  /**
   * The table of an UPDATE or MERGE job, after the job.
   *
   * @param reported the count that the job gave
   * @param rowsByChanges the rows by how often they were changed
   * @param keptLateRow whether a row that another writer added meanwhile is still there, unchanged
   */
  record Rewrite(
      JobShape shape,
      Prompt prompt,
      Ids ids,
      Fate fate,
      long reported,
      Map<Integer, List<Row>> rowsByChanges,
      boolean keptLateRow)
      implements Event {}

  /** From this time no packet reached the client of a statement, whose connection stayed open. */
  record Vanished(String tag, double at) implements Event {}

  /** By this time the user of the statements with this tag had lost a right that they need. */
  record Revoked(String tag, String how, double at) implements Event {}

  /** A statement that needs a right which its user had lost. */
  record AfterRevoke(String how, String sql, Reply reply) implements Event {}

  /** A result that the client could tell was wrong without the rest of the record. */
  record Surprise(Violation violation) implements Event {}

  /** Any statement's error, for the report. */
  record Failure(String sql, Reply reply) implements Event {}

  /** Nodes were killed, stopped, frozen or cut off for this time, and so may have lost replies. */
  record Outage(double began, double ended) implements Event {
    /** A node can still be given up for lost this long after its fault was undone. */
    private static final double AFTERMATH_SECONDS = 5;

    boolean overlaps(double from, double to) {
      return began <= to && from <= ended + AFTERMATH_SECONDS;
    }
  }

  /** A fault or a change of the quota, to read the rest by. */
  record Note(double at, String text) implements Event {}
}
