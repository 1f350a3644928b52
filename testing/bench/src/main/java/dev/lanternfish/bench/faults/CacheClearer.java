package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.AskedAgain;
import dev.lanternfish.bench.faults.Event.Ids;
import dev.lanternfish.bench.faults.Event.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Buys answers, clears them, and asks for them again over the next seconds. */
record CacheClearer(Client client) {
  /** Enough rows for every owner to hold some. */
  private static final Ids IDS = new Ids(1, 30);

  private static final int SETS = 3;

  /** Time for answers to reach the store, and for a node that missed the clearing to come back. */
  private static final Duration PAUSE = Duration.ofMillis(1500);

  void clear() throws InterruptedException {
    List<String> bought = new ArrayList<>();
    for (int i = 0; i < SETS; i++) {
      String tag = client.recorder.newTag("cleared");
      if (ask(tag).succeeded()) {
        bought.add(tag);
      }
    }
    Thread.sleep(PAUSE);
    client.insist("CLEAR MODEL CACHE FOR MODEL forgetful");
    for (String tag : bought) {
      if (ask(tag).succeeded()) {
        client.recorder.add(new AskedAgain(tag, IDS.count()));
      }
      Thread.sleep(PAUSE);
    }
  }

  private Reply ask(String tag) throws InterruptedException {
    String query =
        "SELECT ai_complete('[tag:%s] ' || id, model => 'forgetful') FROM source WHERE %s"
            .formatted(tag, IDS.condition());
    // Hedges would count as answers bought again, and so hide some that were not.
    return client.run(tag, "SET model_hedging = off", sql -> sql.rows(query));
  }
}
