package dev.lanternfish.bench.faults;

import static dev.lanternfish.bench.faults.Picker.Kind.EXISTS;
import static dev.lanternfish.bench.faults.Picker.Kind.JOIN;
import static dev.lanternfish.bench.faults.Picker.Kind.ORDERED_JOIN;
import static dev.lanternfish.bench.faults.Violation.Promise.ANSWERS;
import static dev.lanternfish.bench.faults.Violation.Promise.BILLS;
import static dev.lanternfish.bench.faults.Violation.Promise.BUDGET;
import static dev.lanternfish.bench.faults.Violation.Promise.CANCEL;
import static dev.lanternfish.bench.faults.Violation.Promise.CLEARED_CACHE;
import static dev.lanternfish.bench.faults.Violation.Promise.JOBS;
import static dev.lanternfish.bench.faults.Violation.Promise.LIMIT;
import static dev.lanternfish.bench.faults.Violation.Promise.PROGRESS;
import static dev.lanternfish.bench.faults.Violation.Promise.QUOTA;
import static dev.lanternfish.bench.faults.Violation.Promise.REVOKED;
import static dev.lanternfish.bench.faults.Violation.Promise.STORED_ANSWERS;
import static dev.lanternfish.bench.faults.Violation.Promise.WRITES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.bench.faults.Event.AfterRevoke;
import dev.lanternfish.bench.faults.Event.AskedAgain;
import dev.lanternfish.bench.faults.Event.Billed;
import dev.lanternfish.bench.faults.Event.Bought;
import dev.lanternfish.bench.faults.Event.Budget;
import dev.lanternfish.bench.faults.Event.Census;
import dev.lanternfish.bench.faults.Event.End;
import dev.lanternfish.bench.faults.Event.Failure;
import dev.lanternfish.bench.faults.Event.Fate;
import dev.lanternfish.bench.faults.Event.Halt;
import dev.lanternfish.bench.faults.Event.Ids;
import dev.lanternfish.bench.faults.Event.Increment;
import dev.lanternfish.bench.faults.Event.JobRan;
import dev.lanternfish.bench.faults.Event.JobSeen;
import dev.lanternfish.bench.faults.Event.Outage;
import dev.lanternfish.bench.faults.Event.Pick;
import dev.lanternfish.bench.faults.Event.Query;
import dev.lanternfish.bench.faults.Event.Read;
import dev.lanternfish.bench.faults.Event.Recalled;
import dev.lanternfish.bench.faults.Event.Refreshed;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Returned;
import dev.lanternfish.bench.faults.Event.Revoked;
import dev.lanternfish.bench.faults.Event.Rewrite;
import dev.lanternfish.bench.faults.Event.Row;
import dev.lanternfish.bench.faults.Event.Shape;
import dev.lanternfish.bench.faults.Event.Vanished;
import dev.lanternfish.bench.faults.Event.Write;
import dev.lanternfish.bench.faults.Violation.Promise;
import dev.lanternfish.fakemodel.Stats;
import dev.lanternfish.fakemodel.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test plants a violation in a record, next to the nearest record that is in order. */
class RulesTest {
  private static final Limits LIMITS = new Limits(2, 500, "1.1");
  private static final double FAULTY = 10;
  private static final double CALM = 100;
  private static final Outage OUTAGE = new Outage(FAULTY + 0.5, FAULTY + 3);
  private static final Prompt PROMPT = Prompt.plain("t");
  private static final Ids IDS = new Ids(1, 3);

  private final Stats gateway = new Stats();
  private final Map<String, List<Row>> ledger = new HashMap<>();
  private long counter;

  @Test
  void anotherRowsAnswer() {
    assertThat(broken(query(2, rows(1, 2)))).isEmpty();
    List<Row> swapped = List.of(new Row(1, PROMPT.answer(2)), new Row(2, PROMPT.answer(1)));
    assertThat(broken(query(2, swapped))).containsExactly(ANSWERS);

    ledger.put("t", swapped);
    assertThat(broken(new Write(PROMPT, new Ids(1, 2), Fate.ACKNOWLEDGED, 1, 2)))
        .containsExactly(ANSWERS);
  }

  @Test
  void aNullForARowThatDidNotFail() {
    assertThat(broken(query(1, List.of(new Row(1, null))))).containsExactly(ANSWERS);
  }

  @Test
  void anAnswerForARowThatFailed() {
    Prompt poisoned = new Prompt("t", Prompt.Function.COMPLETE, true);
    Write write = new Write(poisoned, new Ids(Prompt.POISON_EVERY, 1), Fate.ACKNOWLEDGED, 1, 2);
    ledger.put("t", List.of(new Row(Prompt.POISON_EVERY, null)));
    assertThat(broken(write)).isEmpty();
    ledger.put("t", rows(Prompt.POISON_EVERY));
    assertThat(broken(write)).containsExactly(ANSWERS);
  }

  @Test
  void aRowOfTwoAttempts() {
    assertThat(broken(query(2, rows(1, 1)))).containsExactly(ANSWERS);
  }

  @Test
  void aSecondOverTheQuota() {
    gateway.maxWindow = 500;
    assertThat(broken()).isEmpty();
    gateway.maxWindow = 501;
    assertThat(broken()).containsExactly(QUOTA);
  }

  @Test
  void aSecondOverALoweredQuota() {
    gateway.refused429 = 1;
    assertThat(broken()).containsExactly(QUOTA);
  }

  @Test
  void aLateRequest() {
    traffic("t", 1).lastArrival = 12;
    assertThat(broken(new End("t", "a cancel", 10), new Halt("job", 10, 12))).isEmpty();
    assertThat(broken(new End("t", "a cancel", 9.99))).containsExactly(CANCEL);
    assertThat(broken(new Halt("job", 9.99, 12))).containsExactly(CANCEL);
  }

  @Test
  void aLostWrite() {
    assertThat(broken(write(Fate.UNKNOWN))).isEmpty();
    assertThat(broken(write(Fate.ACKNOWLEDGED))).containsExactly(WRITES);
  }

  @Test
  void aWriteThatStayedAfterItsError() {
    ledger.put("t", rows(1, 2, 3));
    assertThat(broken(write(Fate.UNKNOWN))).isEmpty();
    assertThat(broken(write(Fate.REFUSED))).containsExactly(WRITES);
  }

  @Test
  void aWriteThatWasVisibleForAWhile() {
    assertThat(broken(write(Fate.REFUSED), read(1, 3))).containsExactly(WRITES);
    assertThat(broken(write(Fate.UNKNOWN), read(1, 3))).containsExactly(WRITES);
  }

  @Test
  void partOfAWrite() {
    ledger.put("t", rows(1, 2));
    assertThat(broken(write(Fate.UNKNOWN))).containsExactly(WRITES);
    ledger.put("t", rows(1, 2, 3));
    assertThat(broken(write(Fate.ACKNOWLEDGED), read(1, 2))).containsExactly(WRITES);
  }

  @Test
  void aJobThatCommittedTwiceOrLeftItsSnapshot() {
    ledger.put("t", rows(1, 2, 3, 1, 2, 3));
    assertThat(broken(write(Fate.ACKNOWLEDGED))).containsOnly(WRITES);
    ledger.put("t", rows(1, 2, -7));
    assertThat(broken(write(Fate.ACKNOWLEDGED))).containsOnly(WRITES);
  }

  @Test
  void aStaleRead() {
    ledger.put("t", rows(1, 2, 3));
    assertThat(broken(write(Fate.ACKNOWLEDGED), read(4.9, 0), read(5.1, 3))).isEmpty();
    assertThat(broken(write(Fate.ACKNOWLEDGED), read(5.1, 0))).containsExactly(WRITES);
  }

  @Test
  void aReadThatGoesBack() {
    ledger.put("t", rows(1, 2, 3));
    assertThat(broken(write(Fate.UNKNOWN), read(6, 3), read(6.5, 0))).isEmpty();
    assertThat(broken(write(Fate.UNKNOWN), read(6, 3), read(7.5, 0))).containsExactly(WRITES);
  }

  @Test
  void aWriteThatWasNotSettledOnceServiceWasBack() {
    ledger.put("t", rows(1, 2, 3));
    assertThat(broken(write(Fate.UNKNOWN), read(CALM - 1, 0))).isEmpty();
    assertThat(broken(write(Fate.UNKNOWN), read(CALM + 1, 0))).containsExactly(WRITES);
  }

  @Test
  void aLostOrRepeatedUpdate() {
    Event[] updates = {
      new Increment(Fate.ACKNOWLEDGED), new Increment(Fate.UNKNOWN), new Increment(Fate.REFUSED)
    };
    assertThat(broken(updates)).containsExactly(WRITES);
    counter = 2;
    assertThat(broken(updates)).isEmpty();
    counter = 3;
    assertThat(broken(updates)).containsExactly(WRITES);
  }

  @Test
  void tooManyOrTooFewRows() {
    assertThat(broken(query(5, rows(1, 2, 3)))).isEmpty();
    assertThat(broken(query(2, rows(1, 2, 3)))).containsExactly(LIMIT);
    assertThat(broken(query(3, rows(1, 2)))).containsExactly(LIMIT);
  }

  @Test
  void tooManyCalls() {
    Query calm = new Query(PROMPT, Shape.SELECT_LIST, IDS, 1, false, success(CALM), rows(1));
    traffic("t", 1);
    assertThat(broken(calm)).isEmpty();
    traffic("t", 2);
    assertThat(broken(calm)).containsExactly(LIMIT);
    traffic("t", 1 + LIMITS.slack());
    assertThat(broken(query(1, rows(1)))).isEmpty();
    traffic("t", 2 + LIMITS.slack());
    assertThat(broken(query(1, rows(1)))).containsExactly(LIMIT);
  }

  @Test
  void tooManyCallsBeyondTheRejectedRows() {
    Query query = new Query(PROMPT, Shape.PREDICATE, IDS, 1, false, success(FAULTY), rows(3));
    traffic(PROMPT.rejectedTag(), 70);
    traffic("t", 71 + LIMITS.slack());
    assertThat(broken(query)).isEmpty();
    assertThat(broken(query(1, rows(1)))).containsExactly(LIMIT);
    traffic("t", 72 + LIMITS.slack());
    assertThat(broken(query)).containsExactly(LIMIT);
  }

  @Test
  void repeatsThatNoOutageExplains() {
    Query query = query(1, rows(1));
    answered("t", 1 + LIMITS.slack(), 1);
    assertThat(broken(query, OUTAGE)).isEmpty();
    assertThat(broken(query, new Outage(1, FAULTY - 5))).isEmpty();
    assertThat(broken(query)).containsExactly(LIMIT);
    assertThat(broken(query, new Outage(1, FAULTY - 5.1))).containsExactly(LIMIT);
    assertThat(broken(query, new Outage(FAULTY + 1.1, 20))).containsExactly(LIMIT);
  }

  @Test
  void repeatsWithAnOutageOutsideTheStatement() {
    Query query = query(1, rows(1));
    Traffic traffic = answered("t", 1 + LIMITS.slack(), 1);
    traffic.firstArrival = FAULTY - 0.05;
    traffic.lastArrival = FAULTY + 2;
    assertThat(broken(query, new Outage(FAULTY + 1, 20))).isEmpty();
    assertThat(broken(query, new Outage(FAULTY + 1.01, 20))).containsExactly(LIMIT);
    assertThat(broken(query, new Outage(1, FAULTY - 5.01))).containsExactly(LIMIT);
  }

  @Test
  void aSpareCallInAnUnhedgedSelectListThatMetNoFault() {
    Query query = unhedged(FAULTY + 1);
    traffic("t", 1);
    assertThat(broken(query)).isEmpty();
    traffic("t", 2);
    assertThat(broken(query, OUTAGE)).isEmpty();
    assertThat(broken(query)).containsExactly(LIMIT);
    assertThat(broken(query, new Outage(1, FAULTY - 5.1), new Outage(FAULTY + 1.01, 20)))
        .containsExactly(LIMIT);
    answered("t", 1, 1);
    assertThat(broken(query)).containsExactly(LIMIT);
  }

  @Test
  void aSpareCallThatNoStallExplains() {
    Query query = unhedged(FAULTY + 4);
    answered("t", 1, 1).lastArrival = FAULTY + 3.6;
    assertThat(broken(query)).isEmpty();
    answered("t", 1, 1).lastArrival = FAULTY + 3.5;
    assertThat(broken(query)).containsExactly(LIMIT);
    answered("t", 2, 1).lastArrival = FAULTY + 3.6;
    assertThat(broken(query)).containsExactly(LIMIT);
    Traffic late = answered("t", 1, 1, 1);
    late.firstArrival = FAULTY + 3;
    late.lastArrival = FAULTY + 3.6;
    assertThat(broken(query)).isEmpty();
    long[] repeats = LongStream.generate(() -> 1).limit(LIMITS.slack() + 1L).toArray();
    answered("t", 1, repeats).lastArrival = FAULTY + 3.6;
    assertThat(broken(query)).containsExactly(LIMIT);
  }

  @Test
  void repeatsBeforeAnOutageOrLongAfterIt() {
    Query query = unhedged(FAULTY + 20);
    Traffic traffic = answered("t", 1 + LIMITS.slack(), 1);
    traffic.firstArrival = FAULTY + 10;
    traffic.lastArrival = FAULTY + 11;
    Outage before = new Outage(FAULTY, FAULTY + 4.9);
    Outage after = new Outage(FAULTY + 11.2, FAULTY + 15);
    assertThat(broken(query, new Outage(FAULTY, FAULTY + 5))).isEmpty();
    assertThat(broken(query, new Outage(FAULTY + 11.05, FAULTY + 15))).isEmpty();
    assertThat(broken(query, before)).containsExactly(LIMIT);
    assertThat(broken(query, after)).containsExactly(LIMIT);

    // A node did fail during the statement, so it keeps its slack.
    traffic.rowsAnswered--;
    gateway.repeats.clear();
    assertThat(broken(query, before)).isEmpty();
    assertThat(broken(query, after)).isEmpty();
  }

  @Test
  void repeatsBetweenTheFaultsOfOtherMachines(@TempDir Path dir) throws IOException {
    Path times = dir.resolve("times");
    RemoteFaults listed = new RemoteFaults(Duration.ZERO, Files.createFile(times));
    answered("t", 1 + LIMITS.slack(), 1);
    assertThat(brokenUnder(new RemoteFaults(Duration.ZERO, null))).isEmpty();
    Files.writeString(times, "1 2\n10.5 13\n");
    assertThat(brokenUnder(listed)).isEmpty();
    Files.writeString(times, "1 2\n20.5 23\n");
    assertThat(brokenUnder(listed)).containsExactly(LIMIT);
  }

  @Test
  void aRepeatOnceTheClusterHasRecovered() {
    Query calm = new Query(PROMPT, Shape.SELECT_LIST, IDS, 1, false, success(CALM), rows(1));
    answered("t", 1, 1).arrivals = 1;
    assertThat(broken(calm, new Outage(FAULTY, CALM - 1))).containsExactly(LIMIT);
    answered("t", 1, 1).lastArrival = CALM + 4;
    assertThat(broken(calm)).containsExactly(LIMIT);
  }

  @Test
  void anAbandonedRequestOnceTheClusterHasRecovered() {
    Query calm = new Query(PROMPT, Shape.SELECT_LIST, IDS, 1, false, success(CALM), rows(1));
    Traffic traffic = traffic("t", 1);
    traffic.arrivals++;
    assertThat(broken(unhedged(FAULTY + 1))).isEmpty();
    assertThat(broken(calm)).containsExactly(LIMIT);
    traffic.failed++;
    assertThat(broken(calm)).isEmpty();
  }

  @Test
  void tooManyCallsOnlyWhereTheGatewayCanCountThem() {
    traffic("t", 1000);
    traffic(Analyst.SHARED, 1000);
    Prompt poisoned = new Prompt("t", Prompt.Function.COMPLETE, true);
    for (Prompt prompt : List.of(poisoned, Prompt.plain(Analyst.SHARED))) {
      List<Row> rows = List.of(new Row(1, prompt.answer(1)));
      assertThat(broken(new Query(prompt, Shape.SELECT_LIST, IDS, 1, true, success(FAULTY), rows)))
          .isEmpty();
    }
    assertThat(broken(pick(EXISTS, Reply.SUCCESS, 3, 6))).isEmpty();
    assertThat(broken(pick(ORDERED_JOIN, Reply.SUCCESS, 3, 6))).containsExactly(LIMIT);
  }

  @Test
  void tooManyDistinctInputsDuringAnOutage() {
    answered("t", 1 + LIMITS.slack(), 20);
    assertThat(broken(query(1, rows(1)), OUTAGE)).isEmpty();
    answered("t", 2 + LIMITS.slack(), 20);
    assertThat(broken(query(1, rows(1)), OUTAGE)).containsExactly(LIMIT);
  }

  @Test
  void moreRepeatsOfAnInputThanOutages() {
    answered("t", 1 + LIMITS.slack(), 20, 1);
    assertThat(broken(query(1, rows(1)), OUTAGE, new Outage(1, FAULTY))).isEmpty();
    assertThat(broken(query(1, rows(1)), OUTAGE)).containsExactly(LIMIT);
  }

  @Test
  void aReplayThatAsksAboutTooManyOtherRows() {
    Pick pick = pick(JOIN, Reply.SUCCESS, 3, 6);
    answered(PROMPT.rejectedTag(), 70, 40);
    answered("t", 72 + LIMITS.slack(), 60);
    assertThat(broken(pick, OUTAGE)).isEmpty();
    answered("t", 73 + LIMITS.slack(), 60);
    assertThat(broken(pick, OUTAGE)).containsExactly(LIMIT);
  }

  @Test
  void aReplayThatRepeatsLosesOrAddsARow() {
    assertThat(broken(pick(JOIN, Reply.SUCCESS, 9, 3))).isEmpty();
    assertThat(broken(pick(JOIN, Reply.SUCCESS, 3, 3))).containsExactly(ANSWERS);
    assertThat(broken(pick(JOIN, Reply.SUCCESS, 3, 4))).containsExactly(ANSWERS);
    assertThat(broken(pick(JOIN, Reply.SUCCESS))).containsExactly(LIMIT);
    assertThat(broken(pick(JOIN, Reply.SUCCESS, 3, 6, 9))).containsExactly(LIMIT);
  }

  @Test
  void aReplayThatSkipsARowInOrder() {
    assertThat(broken(pick(ORDERED_JOIN, Reply.SUCCESS, Picker.TIED - 3, 3))).isEmpty();
    assertThat(broken(pick(ORDERED_JOIN, Reply.SUCCESS, Picker.TIED, 3))).containsExactly(LIMIT);
  }

  @Test
  void rowsOfALimitedInsertThatFailed() {
    assertThat(broken(pick(JOIN, "40001"), pick(JOIN, "08006"), pick(JOIN, "08006", 3, 6)))
        .isEmpty();
    assertThat(broken(pick(JOIN, "40001", 3, 6))).containsExactly(WRITES);
    assertThat(broken(pick(JOIN, "08006", 3))).containsExactly(LIMIT);
  }

  @Test
  void tooManyCallsOverAJoin() {
    Pick calm =
        new Pick(JOIN, new Query(PROMPT, Shape.PREDICATE, IDS, 1, true, success(CALM), rows(3)));
    traffic("t", 1 + LIMITS.slack());
    assertThat(broken(calm)).isEmpty();
    traffic("t", 2 + LIMITS.slack());
    assertThat(broken(calm)).containsExactly(LIMIT);
  }

  @Test
  void aRequestOverTheBudget() {
    Traffic traffic = traffic("t", 10);
    assertThat(broken(new Budget("t", 10))).isEmpty();
    traffic.arrivals++;
    assertThat(broken(new Budget("t", 10))).containsExactly(BUDGET);
  }

  @Test
  void anAnswerThatOutlivedItsClearing() {
    traffic("t", 60);
    assertThat(broken(new AskedAgain("t", 30))).isEmpty();
    traffic("t", 59);
    assertThat(broken(new AskedAgain("t", 30))).containsExactly(CLEARED_CACHE);
  }

  @Test
  void anInternalError() {
    assertThat(broken(new Failure("t", new Reply(0, 1, 2, "08006", "")))).isEmpty();
    assertThat(broken(new Failure("t", new Reply(0, 1, 2, "XX000", "")))).containsExactly(PROGRESS);
  }

  @Test
  void aGoodRowThatFailedItsStatement() {
    Failure failure = new Failure("t", new Reply(0, 1, 2, "38000", ""));
    Prompt poisoned = new Prompt("t", Prompt.Function.COMPLETE, true);
    assertThat(broken(failure, new Write(poisoned, IDS, Fate.REFUSED, 1, 2))).isEmpty();
    assertThat(broken(failure, write(Fate.REFUSED))).containsExactly(ANSWERS);
  }

  @Test
  void aStatementThatOutlivedItsVanishedClient() {
    traffic("t", 1).lastArrival = 42;
    assertThat(broken(new Vanished("t", 10))).isEmpty();
    assertThat(broken(new Vanished("t", 9.99))).containsExactly(CANCEL);
  }

  @Test
  void aRequestAfterARevocation() {
    traffic("t", 1).lastArrival = 17;
    assertThat(broken(new Revoked("t", "REVOKE", 10))).isEmpty();
    assertThat(broken(new Revoked("t", "REVOKE", 9.99))).containsExactly(REVOKED);
  }

  @Test
  void aStatementThatUsedARevokedRight() {
    assertThat(broken(new AfterRevoke("REVOKE", "COMMIT", new Reply(0, 1, 2, "42501", ""))))
        .isEmpty();
    assertThat(broken(new AfterRevoke("REVOKE", "COMMIT", success(1)))).containsExactly(REVOKED);
  }

  @Test
  void aJobThatLostTooMuchToAFault() {
    JobRan job = new JobRan("t", JobShape.JOIN, FAULTY, FAULTY + 20);
    long allowed = 2L * JobRules.LOST_SECONDS * LIMITS.quota();
    answered("t", 10_000, allowed);
    assertThat(broken(job, OUTAGE)).isEmpty();
    assertThat(broken(job)).containsExactly(JOBS);
    answered("t", 10_000, allowed, 1);
    assertThat(broken(job, OUTAGE)).containsExactly(JOBS);
  }

  @Test
  void aJobThatStoodStillWithoutAReason() {
    assertThat(brokenByLooks(30, 1, at -> new JobSeen("t", at, 0.5, null))).isEmpty();
    assertThat(brokenByLooks(31, 1, at -> new JobSeen("t", at, 0.5, null))).containsExactly(JOBS);
    assertThat(brokenByLooks(90, 1, at -> new JobSeen("t", at, at / 100.0, null))).isEmpty();
    assertThat(brokenByLooks(90, 1, at -> new JobSeen("t", at, 0.5, "the store"))).isEmpty();
    assertThat(brokenByLooks(90, 6, at -> new JobSeen("t", at, 0.5, null))).isEmpty();
  }

  @Test
  void aJobsChangeThatIsNotWholeAndSingle() {
    assertThat(broken(merged(3, Map.of(1, rows(1, 2, 3)), true))).isEmpty();
    List<Row> swapped = List.of(new Row(1, PROMPT.answer(2)), new Row(2, null), new Row(3, null));
    assertThat(broken(merged(3, Map.of(1, swapped), true))).containsExactly(ANSWERS);
    assertThat(
            List.of(
                merged(2, Map.of(1, rows(1, 2, 3)), true),
                merged(3, Map.of(1, rows(1, 2, 3)), false),
                merged(3, Map.of(1, rows(1, 2)), true),
                merged(3, Map.of(1, rows(1, 2, 3, 3)), true),
                merged(3, Map.of(1, rows(1, 3), 2, rows(2)), true),
                merged(3, Map.of(1, rows(1, 2, 3), 0, rows(2)), true)))
        .allSatisfy(rewrite -> assertThat(broken(rewrite)).containsExactly(WRITES));
  }

  @Test
  void aCancelledJobsChange() {
    Map<Integer, List<Row>> untouched = Map.of(0, List.of(new Row(2, null)));
    assertThat(broken(new Rewrite(JobShape.MERGE, PROMPT, IDS, Fate.REFUSED, 0, untouched, true)))
        .isEmpty();
    Map<Integer, List<Row>> changed = Map.of(1, rows(1, 2, 3));
    assertThat(broken(new Rewrite(JobShape.MERGE, PROMPT, IDS, Fate.REFUSED, 0, changed, true)))
        .containsExactly(WRITES);
  }

  @Test
  void returnedRowsThatAreNotTheChangedOnes() {
    Row written = new Row(1, "|a=b" + Notes.entry(PROMPT, 1));
    Row changedAgain = new Row(1, written.answer() + "|c=d");
    Row old = new Row(1, "|a=b");
    Row ofAnEarlierAttempt = new Row(1, Notes.entry(PROMPT, 1));
    assertThat(broken(returned(List.of(written), changedAgain))).isEmpty();
    assertThat(
            List.of(
                returned(List.of(), written),
                returned(List.of(written, written), written),
                returned(List.of(old), written),
                returned(List.of(ofAnEarlierAttempt), written),
                returned(List.of(written), old),
                returned(List.of(written), old, written)))
        .allSatisfy(change -> assertThat(broken(change)).containsExactly(WRITES));
  }

  @Test
  void aDeletedRowThatIsBackOrADamagedOne() {
    Reply reply = success(FAULTY);
    assertThat(broken(new Census(reply, Notes.ROWS, Notes.ROWS))).isEmpty();
    assertThat(broken(new Census(reply, Notes.ROWS + 1, Notes.ROWS))).containsExactly(WRITES);
    assertThat(broken(new Census(reply, Notes.ROWS, Notes.ROWS - 1))).containsExactly(WRITES);
  }

  @Test
  void aRefreshThatMissesAChangeOrARow() {
    Prompt prompt = Prompt.plain(Notes.EDIT);
    Write edit = new Write(prompt, new Ids(1, 1), Fate.ACKNOWLEDGED, 0, 5);
    ledger.put(Notes.EDIT, List.of(new Row(1, prompt.answer(1))));
    List<Row> rows =
        Notes.EDITED.stream().mapToObj(id -> new Row(id, Notes.COPY.answer(id))).toList();
    Read fresh = new Read(success(6), Map.of(Notes.EDIT, 1L));
    assertThat(broken(edit, new Refreshed(read(4, 0), rows), new Refreshed(fresh, rows))).isEmpty();
    assertThat(broken(edit, new Refreshed(read(6, 0), rows))).containsExactly(WRITES);
    assertThat(broken(edit, new Refreshed(fresh, rows.subList(1, rows.size()))))
        .containsExactly(WRITES);
  }

  @Test
  void aBillThatLacksARequest() {
    traffic("t", 3);
    assertThat(broken(new Billed("t", success(CALM), 3))).isEmpty();
    assertThat(broken(new Billed("t", success(CALM), 4))).containsExactly(BILLS);
    assertThat(broken(new Billed("t", success(FAULTY), 4))).isEmpty();
    assertThat(broken(new Billed("t", success(FAULTY), 2))).containsExactly(BILLS);
    assertThat(broken(new Billed("t", success(FAULTY), 2), OUTAGE)).isEmpty();
  }

  @Test
  void aPaidAnswerThatIsGone() {
    Bought bought = new Bought(PROMPT, IDS, success(FAULTY));
    Recalled partly = new Recalled(bought, rows(1, 2));
    assertThat(broken(new Recalled(bought, rows(1, 2, 3)))).isEmpty();
    assertThat(broken(partly, OUTAGE)).isEmpty();
    assertThat(broken(partly, new Outage(FAULTY - 1, FAULTY + 9))).containsExactly(STORED_ANSWERS);
    assertThat(broken(partly, new Outage(FAULTY + 5, FAULTY + 9))).containsExactly(STORED_ANSWERS);
  }

  private static Returned returned(List<Row> returned, Row... stored) {
    return new Returned(PROMPT, new Ids(1, 1), returned, List.of(stored));
  }

  private static Rewrite merged(long reported, Map<Integer, List<Row>> rows, boolean keptLateRow) {
    return new Rewrite(JobShape.MERGE, PROMPT, IDS, Fate.ACKNOWLEDGED, reported, rows, keptLateRow);
  }

  private List<Promise> brokenByLooks(int until, int every, IntFunction<JobSeen> look) {
    return broken(
        IntStream.iterate(0, at -> at <= until, at -> at + every)
            .mapToObj(look)
            .toArray(Event[]::new));
  }

  private List<Promise> broken(Event... events) {
    return Rules.check(new History(List.of(events), CALM, gateway, ledger, counter), LIMITS)
        .stream()
        .map(Violation::promise)
        .toList();
  }

  private List<Promise> brokenUnder(RemoteFaults faults) throws IOException {
    List<Event> events = new ArrayList<>(faults.outagesBetween(0, CALM - 1));
    events.add(query(1, rows(1)));
    return broken(events.toArray(Event[]::new));
  }

  private Traffic traffic(String tag, long answered) {
    Traffic traffic = new Traffic();
    traffic.arrivals = answered;
    traffic.rowsAnswered = answered;
    traffic.firstArrival = FAULTY;
    traffic.lastArrival = FAULTY + 1;
    gateway.tags.put(tag, traffic);
    return traffic;
  }

  /** This many inputs were answered, some a second time, and so on. */
  private Traffic answered(String tag, long inputs, long... repeats) {
    gateway.repeats.put(tag, LongStream.of(repeats).boxed().toList());
    return traffic(tag, inputs + LongStream.of(repeats).sum());
  }

  private static Query query(int limit, List<Row> rows) {
    return new Query(PROMPT, Shape.SELECT_LIST, IDS, limit, true, success(FAULTY), rows);
  }

  private static Query unhedged(double ended) {
    Reply reply = new Reply(0, FAULTY, ended, Reply.SUCCESS, "");
    return new Query(PROMPT, Shape.SELECT_LIST, IDS, 1, false, reply, rows(1));
  }

  /** An INSERT with LIMIT 2 that ended with this SQLSTATE and left these rows. */
  private static Pick pick(Picker.Kind kind, String state, long... ids) {
    Reply reply = new Reply(0, FAULTY, FAULTY + 1, state, "");
    return new Pick(
        kind, new Query(PROMPT, Shape.PREDICATE, Schema.SOURCE, 2, true, reply, rows(ids)));
  }

  /** Its client hears of it at 5 s. */
  private static Write write(Fate fate) {
    return new Write(PROMPT, IDS, fate, 0, 5);
  }

  private static Read read(double began, long rows) {
    return new Read(success(began), rows == 0 ? Map.of() : Map.of("t", rows));
  }

  private static Reply success(double began) {
    return new Reply(0, began, began + 1, Reply.SUCCESS, "");
  }

  private static List<Row> rows(long... ids) {
    return LongStream.of(ids).mapToObj(id -> new Row(id, PROMPT.answer(id))).toList();
  }
}
