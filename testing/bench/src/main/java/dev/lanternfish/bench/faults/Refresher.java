package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.Read;
import dev.lanternfish.bench.faults.Event.Refreshed;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Refreshes the view of {@link Notes}. A refresh and a read of the view are a read of the table.
 */
record Refresher(Client client) {
  private static final String REFRESH = "REFRESH MATERIALIZED VIEW notes_copy";

  enum Kind {
    STATEMENT,
    JOB
  }

  void refresh(Kind kind) throws InterruptedException {
    Reply refresh =
        kind == Kind.JOB
            ? new JobRunner(client).complete(client.recorder.newTag("refresh"), REFRESH)
            : client.run(REFRESH, "", sql -> sql.run(REFRESH));
    client.recorder.expect(refresh, Reply.SUCCESS, REFRESH);
    if (!refresh.succeeded()) {
      return;
    }
    Map<String, Long> rowsByTag = new HashMap<>();
    List<Row> rows = new ArrayList<>();
    Reply read =
        client.insist(
            "a read of the view",
            "",
            sql -> {
              rowsByTag.clear();
              rowsByTag.putAll(Writer.rowsByTag(sql, Notes.entriesOf("notes_copy")));
              sql.rows("SELECT id, answer FROM notes_copy").forEach(row -> rows.add(Row.of(row)));
            },
            Reply::succeeded);
    client.recorder.add(new Refreshed(new Read(read.since(refresh.began()), rowsByTag), rows));
  }
}
