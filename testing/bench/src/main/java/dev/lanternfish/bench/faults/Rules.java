package dev.lanternfish.bench.faults;

import static dev.lanternfish.bench.faults.Violation.Promise.ANSWERS;
import static dev.lanternfish.bench.faults.Violation.Promise.BUDGET;
import static dev.lanternfish.bench.faults.Violation.Promise.CANCEL;
import static dev.lanternfish.bench.faults.Violation.Promise.CLEARED_CACHE;
import static dev.lanternfish.bench.faults.Violation.Promise.LIMIT;
import static dev.lanternfish.bench.faults.Violation.Promise.PROGRESS;
import static dev.lanternfish.bench.faults.Violation.Promise.QUOTA;
import static dev.lanternfish.bench.faults.Violation.Promise.REVOKED;
import static dev.lanternfish.bench.faults.Violation.Promise.WRITES;
import static java.util.stream.Collectors.toMap;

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
import dev.lanternfish.bench.faults.Event.Note;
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
import dev.lanternfish.bench.faults.Event.Surprise;
import dev.lanternfish.bench.faults.Event.Vanished;
import dev.lanternfish.bench.faults.Event.Write;
import dev.lanternfish.fakemodel.Stats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Compares a record with the promises. It looks at nothing else. */
final class Rules {
  static final double REVOKE_SECONDS = 5;

  private static final double CANCEL_SECONDS = 2;
  private static final double VANISH_SECONDS = 30;

  private final History history;
  private final Limits limits;
  private final List<Violation> violations = new ArrayList<>();

  private Rules(History history, Limits limits) {
    this.history = history;
    this.limits = limits;
  }

  static List<Violation> check(History history, Limits limits) {
    Rules rules = new Rules(history, limits);
    rules.checkQuota();
    rules.checkCounter();
    CallCount.all(history, limits).forEach(rules::checkCalls);
    new JobRules(history, limits).violations().forEach(rules.violations::add);
    new BillRules(history).violations().forEach(rules.violations::add);
    List<Read> reads = history.all(Read.class);
    List<Read> readsOfNotes =
        Stream.concat(reads.stream(), history.all(Refreshed.class).stream().map(Refreshed::read))
            .toList();
    for (Event event : history.events()) {
      switch (event) {
        case Query query -> rules.checkResult(query, query.reply().succeeded());
        case Pick pick -> rules.checkPick(pick);
        case Budget budget -> rules.checkBudget(budget);
        case AskedAgain asked -> rules.checkBoughtAgain(asked);
        case Write write -> {
          rules.checkStoredRows(write);
          rules.checkVisibility(
              write, write.prompt().tag().startsWith(Notes.EDIT) ? readsOfNotes : reads);
        }
        case Returned returned -> rules.checkReturned(returned);
        case Census census -> rules.checkCensus(census);
        case Refreshed refreshed -> rules.checkView(refreshed);
        case Recalled(Bought bought, List<Row> rows) ->
            rules.checkRows(bought.prompt(), bought.ids(), rows, ANSWERS);
        case End(String tag, String how, double at) ->
            rules.checkSilence(tag, how, history.gateway().tag(tag).lastArrival - at);
        case Halt(String tag, double at, double lastArrival) ->
            rules.checkSilence(tag, "CANCEL JOB", lastArrival - at);
        case Vanished(String tag, double at) ->
            rules.checkSilence(
                tag,
                "30 s without its client",
                history.gateway().tag(tag).lastArrival - at - VANISH_SECONDS);
        case Revoked revoked -> rules.checkStopped(revoked);
        case AfterRevoke(String how, String sql, Reply reply) when reply.succeeded() ->
            rules.report(REVOKED, "after %s, %s succeeded: %s", how, sql, reply);
        case Rewrite rewrite -> rules.checkRewrite(rewrite);
        case Failure failure when failure.reply().state().equals(Writer.ROW_FAILED) ->
            rules.checkHasBadRow(failure);
        case Surprise(Violation violation) -> rules.violations.add(violation);
        case Failure(String sql, Reply reply) when reply.state().startsWith("XX") ->
            rules.report(PROGRESS, "an internal error from %s: %s", sql, reply);
        case Failure _,
            Read _,
            Bought _,
            Billed _,
            Increment _,
            Outage _,
            Note _,
            AfterRevoke _,
            JobRan _,
            JobSeen _ -> {}
      }
    }
    return rules.violations;
  }

  private void checkQuota() {
    Stats gateway = history.gateway();
    if (gateway.maxWindow > limits.quota()) {
      report(QUOTA, "%d requests in one second, of %d", gateway.maxWindow, limits.quota());
    }
    // The gateway's own limit follows the cluster's when that is lowered.
    if (gateway.refused429 > 0) {
      report(QUOTA, "%d requests were over the quota then in force", gateway.refused429);
    }
  }

  private void checkSilence(String tag, String how, double lateness) {
    if (lateness > CANCEL_SECONDS) {
      report(CANCEL, "%s: a request arrived %.2f s after it ended by %s", tag, lateness, how);
    }
  }

  private void checkStopped(Revoked revoked) {
    double lateness = history.gateway().tag(revoked.tag()).lastArrival - revoked.at();
    if (lateness > REVOKE_SECONDS + CANCEL_SECONDS) {
      report(REVOKED, "a request arrived %.2f s after %s", lateness, revoked);
    }
  }

  /** Under the error policy, a good row that fails takes its statement with it. */
  private void checkHasBadRow(Failure failure) {
    if (history.all(Write.class).stream()
        .map(Write::prompt)
        .noneMatch(prompt -> prompt.poisoned() && prompt.tag().equals(failure.sql()))) {
      report(ANSWERS, "a good row failed: %s", failure);
    }
  }

  private void checkRewrite(Rewrite rewrite) {
    Map<Integer, List<Row>> found = rewrite.rowsByChanges();
    Ids ids = rewrite.ids();
    boolean committed = rewrite.fate() == Fate.ACKNOWLEDGED;
    int changes = committed ? 1 : 0;
    List<Row> rows = found.getOrDefault(changes, List.of());
    long[] due = ids.stream().filter(id -> committed || rewrite.shape().startsWith(id)).toArray();
    if (!found.keySet().equals(Set.of(changes))
        || !Arrays.equals(due, sortedIds(rows))
        || rewrite.reported() != changes * ids.count()
        || !rewrite.keptLateRow()) {
      report(
          WRITES,
          "%s (%s, %s) reported %d rows and left %d of %d; changes %s, late row kept: %s",
          rewrite.prompt().tag(),
          rewrite.shape(),
          rewrite.fate(),
          rewrite.reported(),
          rows.size(),
          due.length,
          found.keySet(),
          rewrite.keptLateRow());
    } else if (committed) {
      checkRows(rewrite.prompt(), ids, rows, WRITES);
    }
  }

  /** Later changes only add to a trail. */
  private void checkReturned(Returned change) {
    long[] due = change.ids().stream().toArray();
    if (!Arrays.equals(due, sortedIds(change.returned()))
        || !Arrays.equals(due, sortedIds(change.stored()))) {
      report(WRITES, "rows are missing, repeated or foreign in %s", change);
      return;
    }
    Map<Long, String> stored =
        change.stored().stream().collect(toMap(Row::id, row -> String.valueOf(row.answer())));
    for (Row row : change.returned()) {
      String trail = String.valueOf(row.answer());
      if (!trail.endsWith(Notes.entry(change.prompt(), row.id()))
          || !stored.getOrDefault(row.id(), "").startsWith(trail)) {
        report(WRITES, "%s is not the row that was written, in %s", row, change);
        return;
      }
    }
  }

  private void checkCensus(Census census) {
    if (census.rows() != Notes.ROWS || census.intact() != Notes.ROWS) {
      report(WRITES, "the notes have %d rows, but a read saw %s", Notes.ROWS, census);
    }
  }

  private void checkView(Refreshed view) {
    checkRows(Notes.COPY, Notes.EDITED, view.rows(), WRITES);
    if (view.rows().size() < Notes.EDITED.count()) {
      report(WRITES, "the view had only %d rows: %s", view.rows().size(), view.read().reply());
    }
  }

  private static long[] sortedIds(List<Row> rows) {
    return rows.stream().mapToLong(Row::id).sorted().toArray();
  }

  private void checkPick(Pick pick) {
    Query query = pick.query();
    List<Row> rows = query.rows();
    checkResult(query, query.reply().succeeded() || !rows.isEmpty());
    if (query.reply().fate() == Fate.REFUSED && !rows.isEmpty()) {
      report(WRITES, "%s left %d rows: %s", query.prompt().tag(), rows.size(), query.reply());
    }
    if (pick.kind() == Picker.Kind.ORDERED_JOIN
        && !Arrays.equals(
            sortKeys(rows.stream().mapToLong(Row::id)),
            sortKeys(qualifying(query).limit(rows.size())))) {
      report(LIMIT, "%s skipped a row that sorts before one that it took", query.prompt().tag());
    }
  }

  private static long[] sortKeys(LongStream ids) {
    return ids.map(id -> id / Picker.TIED).sorted().toArray();
  }

  private void checkResult(Query query, boolean complete) {
    Prompt prompt = query.prompt();
    checkRows(prompt, query.ids(), query.rows(), ANSWERS);
    if (query.rows().stream().anyMatch(row -> !query.accepts(row.id()))) {
      report(ANSWERS, "%s returned a row that its predicate rejects", prompt.tag());
    }
    long due = qualifying(query).limit(query.limit()).count();
    int rows = query.rows().size();
    if (rows > due || (rows < due && complete)) {
      report(LIMIT, "%s returned %d rows instead of %d", prompt.tag(), rows, due);
    }
  }

  private static LongStream qualifying(Query query) {
    return query.ids().stream().filter(query::accepts);
  }

  private void checkCalls(CallCount count) {
    Query query = count.query();
    if (count.calls() > query.limit() + count.slack()) {
      report(
          LIMIT,
          "%s (%s, %s) made %d calls for LIMIT %d and a slack of %d: %s",
          query.prompt().tag(),
          query.shape(),
          query.prompt().function(),
          count.calls(),
          query.limit(),
          count.slack(),
          query.reply());
    }
  }

  private void checkBudget(Budget budget) {
    long requests = history.gateway().tag(budget.tag()).arrivals;
    if (requests > budget.calls()) {
      report(BUDGET, "%d requests arrived for %s", requests, budget);
    }
  }

  private void checkBoughtAgain(AskedAgain asked) {
    long answers = history.gateway().tag(asked.tag()).rowsAnswered;
    if (answers < 2 * asked.rows()) {
      report(CLEARED_CACHE, "the gateway gave only %d answers for %s", answers, asked);
    }
  }

  /** Each row is one that was asked for, comes once and has its own answer. */
  private void checkRows(Prompt prompt, Ids ids, List<Row> rows, Violation.Promise strayBreaks) {
    Set<Long> seen = new HashSet<>();
    for (Row row : rows) {
      if (!ids.contain(row.id()) || !seen.add(row.id())) {
        report(strayBreaks, "%s has a repeated or foreign row: %s", prompt.tag(), row);
        return;
      }
      String own = prompt.answer(row.id());
      if (!Objects.equals(row.answer(), own)) {
        report(ANSWERS, "%s has %s, whose own answer is %s", prompt, row, String.valueOf(own));
        return;
      }
    }
  }

  private void checkStoredRows(Write write) {
    List<Row> rows = history.ledger().getOrDefault(write.prompt().tag(), List.of());
    checkRows(write.prompt(), write.ids(), rows, WRITES);
    boolean whole = rows.size() == write.ids().count();
    boolean allowed =
        switch (write.fate()) {
          case ACKNOWLEDGED -> whole;
          case REFUSED -> rows.isEmpty();
          case UNKNOWN -> whole || rows.isEmpty();
        };
    if (!allowed) {
      report(WRITES, "%s left %d rows", write, rows.size());
    }
  }

  private void checkVisibility(Write write, List<Read> reads) {
    String tag = write.prompt().tag();
    boolean stored = history.ledger().containsKey(tag);
    double dueFrom = write.fate() == Fate.ACKNOWLEDGED ? write.ended() : Double.MAX_VALUE;
    if (stored && write.began() < history.calmFrom() && write.fate() == Fate.UNKNOWN) {
      dueFrom = history.calmFrom();
    }
    for (Read read : reads) {
      if (read.rowsByTag().containsKey(tag)) {
        dueFrom = Math.min(dueFrom, read.reply().ended());
      }
    }
    for (Read read : reads) {
      long rows = read.rowsByTag().getOrDefault(tag, 0L);
      boolean allowed =
          rows == 0
              ? read.reply().began() <= dueFrom
              : rows == write.ids().count() && stored && write.fate() != Fate.REFUSED;
      if (!allowed) {
        report(WRITES, "a read saw %d rows of %s: %s", rows, write, read.reply());
        return;
      }
    }
  }

  private void checkCounter() {
    List<Increment> increments = history.all(Increment.class);
    long least = increments.stream().filter(each -> each.fate() == Fate.ACKNOWLEDGED).count();
    long most = increments.stream().filter(each -> each.fate() != Fate.REFUSED).count();
    if (history.counter() < least || history.counter() > most) {
      report(WRITES, "the counter is %d after %d to %d updates", history.counter(), least, most);
    }
  }

  private void report(Violation.Promise promise, String format, Object... arguments) {
    violations.add(Violation.of(promise, format, arguments));
  }
}
