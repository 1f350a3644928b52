package dev.lanternfish.bench.faults;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Something that a client saw. Times are seconds on the gateway's clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
sealed interface Event {
  /** The ids from {@code first}, {@code count} of them. */
  record Ids(long first, long count) {
    boolean contain(long id) {
      return id >= first && id < first + count;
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

  /** An UPDATE that adds one to the counter. */
  record Increment(Fate fate) implements Event {}

  /** A statement was over by this time, and no other statement uses its tag. */
  record End(String tag, String how, double at) implements Event {}

  /** A job stood cancelled from this time, until the gateway was asked for its last request. */
  record Halt(String tag, double at, double lastArrival) implements Event {}

  /** A result that the client could tell was wrong without the rest of the record. */
  record Surprise(Violation violation) implements Event {}

  /** Any statement's error, for the report. */
  record Failure(String sql, Reply reply) implements Event {}

  /** Nodes were killed, stopped or frozen for this time, and so may have lost replies. */
  record Outage(double began, double ended) implements Event {}

  /** A fault or a change of the quota, to read the rest by. */
  record Note(double at, String text) implements Event {}
}
