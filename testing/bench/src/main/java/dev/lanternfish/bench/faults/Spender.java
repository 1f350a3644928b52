package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.Budget;
import dev.lanternfish.bench.faults.Event.End;
import dev.lanternfish.bench.faults.Event.Fate;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Write;

/** Runs writes that need far more calls than their budgets allow. */
record Spender(Client client, int quota) {
  private static final String BUDGET_SPENT = "53400";

  void overspend() throws InterruptedException {
    Recorder recorder = client.recorder;
    Prompt prompt = Prompt.plain(recorder.newTag("budget"));
    int calls = client.random.nextInt(1, quota / 4);
    Reply reply =
        client.run(
            prompt.tag(),
            "SET model_error_policy = 'null'; SET max_model_calls = " + calls,
            sql -> sql.run(Schema.insert("ledger_a", prompt, Schema.SOURCE.condition())));
    recorder.add(new Budget(prompt.tag(), calls));
    recorder.add(new Write(prompt, Schema.SOURCE, Fate.REFUSED, reply.began(), reply.ended()));
    recorder.add(new End(prompt.tag(), "SQLSTATE " + reply.state(), reply.ended()));
    recorder.expect(reply, BUDGET_SPENT, prompt.tag());
  }
}
