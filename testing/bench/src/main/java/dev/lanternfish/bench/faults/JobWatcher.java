package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.JobSeen;
import java.util.Objects;

/** Writes down what each running job says of itself. */
record JobWatcher(Client client) {
  private static final String RUNNING =
      "SELECT name, progress, waiting_for FROM system.jobs WHERE state = 'running'";

  void look() throws InterruptedException {
    client.run(
        RUNNING,
        "",
        sql -> {
          for (var row : sql.rows(RUNNING)) {
            client.recorder.add(
                new JobSeen(
                    Objects.requireNonNull(row.get(0)),
                    client.recorder.now(),
                    Double.parseDouble(Objects.requireNonNullElse(row.get(1), "0")),
                    row.get(2)));
          }
        });
  }
}
