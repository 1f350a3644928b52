package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.End;
import dev.lanternfish.bench.faults.Event.Fate;
import dev.lanternfish.bench.faults.Event.Halt;
import dev.lanternfish.bench.faults.Event.Ids;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Write;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.util.concurrent.atomic.AtomicReference;

/** Runs jobs that each want the whole quota. */
record JobRunner(Client client, FakeModelClient gateway) {
  enum Kind {
    UNDISTURBED,
    CANCELLED_AND_RESUMED,
    CANCELLED
  }

  void run(Kind kind, long rows) throws InterruptedException {
    Recorder recorder = client.recorder;
    String name = recorder.newTag("job");
    Prompt prompt = new Prompt(name, Prompt.Function.COMPLETE, client.random.nextBoolean());
    Ids ids = Schema.someIds(client.random, rows);
    // The job wants this row too, but it arrives after the snapshot.
    long lateId = -1 - client.random.nextLong(Long.MAX_VALUE);
    String submit =
        "SUBMIT JOB %s AS %s"
            .formatted(
                name, Schema.insert("ledger_b", prompt, ids.condition() + " OR id = " + lateId));
    Client.Work submitting = sql -> sql.run(submit);
    String policy = "SET model_error_policy = 'null'";

    double began = recorder.now();
    client.insist("SUBMIT " + name, policy, submitting, Reply::succeeded);
    client.insist("INSERT INTO source VALUES (" + lateId + ")");
    if (kind != Kind.UNDISTURBED && cancel(name)) {
      if (kind == Kind.CANCELLED) {
        recorder.add(new Write(prompt, ids, Fate.REFUSED, began, recorder.now()));
        return;
      }
      client.insist(
          "RESUME " + name,
          policy,
          sql -> sql.run("RESUME JOB " + name),
          reply -> reply.succeeded() || reply.state().equals("55000"));
    }
    Reply reply =
        client.insist(
            "WAIT FOR " + name,
            "",
            sql -> sql.run("WAIT FOR JOB " + name),
            each -> each.succeeded() || (each.fate() == Fate.REFUSED && hasStopped(name)));
    recorder.add(new Write(prompt, ids, reply.fate(), began, reply.ended()));
    recorder.add(new End(name, "SQLSTATE " + reply.state(), reply.ended()));
    if (reply.succeeded()) {
      client.insist("SUBMIT " + name + " again", policy, submitting, Reply::succeeded);
    } else {
      recorder.surprise(Violation.Promise.PROGRESS, "%s did not go on by itself: %s", name, reply);
    }
  }

  /** Returns false if the job had already ended. */
  private boolean cancel(String name) throws InterruptedException {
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
