package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.End;
import dev.lanternfish.bench.faults.Event.Fate;
import dev.lanternfish.bench.faults.Event.Halt;
import dev.lanternfish.bench.faults.Event.Ids;
import dev.lanternfish.bench.faults.Event.JobRan;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Rewrite;
import dev.lanternfish.bench.faults.Event.Row;
import dev.lanternfish.bench.faults.Event.Write;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** Runs jobs. */
record JobRunner(Client client) {
  /** The id of a row that another writer adds to a job's target, and that the job does not want. */
  private static final long BYSTANDER = 0;

  enum Kind {
    UNDISTURBED,
    CANCELLED_AND_RESUMED,
    CANCELLED
  }

  /** A job that wants the whole quota. */
  void run(FakeModelClient gateway, Kind kind, JobShape shape, long rows)
      throws InterruptedException {
    Recorder recorder = client.recorder;
    String name = recorder.newTag("job");
    Prompt prompt = new Prompt(name, Prompt.Function.COMPLETE, client.random.nextBoolean());
    Ids ids = Schema.someIds(client.random, rows);
    // The job wants this row too, but it arrives after the snapshot.
    long lateId = -1 - client.random.nextLong(Long.MAX_VALUE);
    String submit =
        "SUBMIT JOB %s AS %s"
            .formatted(name, shape.statement(prompt, ids, ids.condition() + " OR id = " + lateId));
    Client.Work submitting = sql -> sql.run(submit);
    String policy =
        prompt.poisoned() || client.random.nextBoolean() ? "SET model_error_policy = 'null'" : "";

    if (shape.changesRows()) {
      client.insist(shape.createTable(prompt, ids));
    }
    double began = recorder.now();
    client.insist("SUBMIT " + name, policy, submitting, Reply::succeeded);
    client.insist("INSERT INTO source VALUES (" + lateId + ")");
    if (shape.changesRows()) {
      client.insist("INSERT INTO %s VALUES (%d, NULL, 0)".formatted(name, BYSTANDER));
    }
    boolean cancelled = kind != Kind.UNDISTURBED && cancel(gateway, name);
    AtomicLong count = new AtomicLong();
    Fate fate = Fate.REFUSED;
    if (!cancelled || kind == Kind.CANCELLED_AND_RESUMED) {
      if (cancelled) {
        client.insist(
            "RESUME " + name,
            policy,
            sql -> sql.run("RESUME JOB " + name),
            reply -> reply.succeeded() || reply.state().equals("55000"));
      }
      fate = await(name, count).fate();
    }
    double ended = recorder.now();
    if (fate == Fate.ACKNOWLEDGED) {
      client.insist("SUBMIT " + name + " again", policy, submitting, Reply::succeeded);
    }
    recorder.add(new JobRan(name, shape, began, ended));
    recorder.add(
        shape.changesRows()
            ? readBack(shape, prompt, ids, fate, count.get())
            : new Write(prompt, ids, fate, began, ended));
  }

  /** Submits any write and waits for it. The reply spans the job's life. */
  Reply complete(String name, String write) throws InterruptedException {
    double began = client.recorder.now();
    client.insist("SUBMIT JOB %s AS %s".formatted(name, write));
    return await(name, new AtomicLong()).since(began);
  }

  private Reply await(String name, AtomicLong count) throws InterruptedException {
    Reply reply =
        client.insist(
            "WAIT FOR " + name,
            "",
            sql ->
                count.set(
                    Long.parseLong(
                        String.valueOf(sql.rows("WAIT FOR JOB " + name).getFirst().getLast()))),
            each -> each.succeeded() || (each.fate() == Fate.REFUSED && hasStopped(name)));
    client.recorder.add(new End(name, "SQLSTATE " + reply.state(), reply.ended()));
    if (!reply.succeeded()) {
      client.recorder.surprise(
          Violation.Promise.JOBS, "%s did not go on by itself: %s", name, reply);
    }
    return reply;
  }

  private Rewrite readBack(JobShape shape, Prompt prompt, Ids ids, Fate fate, long reported)
      throws InterruptedException {
    Map<Integer, List<Row>> rows = new TreeMap<>();
    String query = "SELECT id, answer, changes FROM " + prompt.tag();
    client.insist(
        query,
        "",
        sql -> {
          for (var row : sql.rows(query)) {
            rows.computeIfAbsent(
                    Integer.valueOf(String.valueOf(row.get(2))), _ -> new ArrayList<>())
                .add(Row.of(row));
          }
        },
        Reply::succeeded);
    // A lost reply may have led the client to insert it twice.
    List<Row> unchanged = rows.computeIfAbsent(0, _ -> new ArrayList<>());
    boolean kept = unchanged.removeIf(new Row(BYSTANDER, null)::equals);
    rows.values().removeIf(List::isEmpty);
    return new Rewrite(shape, prompt, ids, fate, reported, rows, kept);
  }

  /** Returns false if the job had already ended. */
  private boolean cancel(FakeModelClient gateway, String name) throws InterruptedException {
    Thread.sleep(client.random.nextInt(500, 3000));
    Reply reply =
        client.insist(
            "CANCEL " + name,
            "",
            sql -> sql.run("CANCEL JOB " + name),
            each -> each.succeeded() || each.state().equals("55000"));
    if (!reply.succeeded() && !state(name).equals("cancelled")) {
      return false;
    }
    Thread.sleep(3500);
    client.recorder.add(new Halt(name, reply.ended(), gateway.stats().tag(name).lastArrival));
    return true;
  }

  private boolean hasStopped(String name) {
    try {
      return state(name).matches("failed|cancelled|missing");
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private String state(String name) throws InterruptedException {
    AtomicReference<String> state = new AtomicReference<>("missing");
    client.insist(
        "the state of " + name,
        "",
        sql ->
            sql.rows("SELECT state FROM system.jobs WHERE name = '" + name + "'")
                .forEach(row -> state.set(row.getFirst())),
        Reply::succeeded);
    return String.valueOf(state.get());
  }
}
