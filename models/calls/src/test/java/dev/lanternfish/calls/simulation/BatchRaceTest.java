package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.calls.batch.Delivery;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.ModelSettings.Cache;
import dev.lanternfish.core.model.Quota;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job with the cache off gets its batch's answers, while a query buys the same texts live. */
class BatchRaceTest extends Simulated {
  private static final List<String> TEXTS = rows("row", 20);

  private Run job;
  private Run query;
  private List<CallKey> keys;

  /** The query's requests leave over two seconds, and each takes five. */
  @BeforeEach
  void startBoth() {
    start(1, new Quota(10, 0, 0, 0));
    gateway.slowdown = _ -> 5;
    job = world.job(List.of()).with(it -> it.cache = Cache.OFF).keptOpen();
    world.time.run(1);
    query = world.query(TEXTS).start();
    world.time.run(0.5);
    keys = List.copyOf(world.workers.getFirst().answers.pursued().keySet());
    assertThat(keys).hasSameSizeAs(TEXTS);
  }

  @Test
  void theJobUsesAnswersThatCameWhileTheQuerysRequestsWereOpen() {
    world.time.run(3);
    assertThat(gateway.open).isEqualTo(TEXTS.size());
    collectBatch();
    query.finish();

    assertThat(liveCallsOfJob()).isZero();
  }

  @Test
  void theJobUsesAnswersThatCameAfterTheQuerys() {
    query.finish();
    collectBatch();

    assertThat(liveCallsOfJob()).isZero();
  }

  @Test
  void theJobUsesAnswersThatCameWhileTheQuerysCallsWereQueued() {
    collectBatch();
    query.finish();

    assertThat(liveCallsOfJob()).isZero();
  }

  @Test
  void theJobUsesAnswersThatALaterQueryWithTheCacheOffHasReplaced() {
    query.cancel();
    world.time.run(20);
    collectBatch();
    world.query(TEXTS).with(it -> it.cache = Cache.OFF).finish();

    assertThat(liveCallsOfJob()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "quill, quill-0613, false, 0",
    "quill, pebble, true, 20",
    "atlas, atlas, false, 0",
    "atlas, pebble, true, 20",
    "'', atlas, true, 0",
    "'', atlas, false, 20"
  })
  void aBatchsNameCountsAsALiveRepliesWould(String live, String name, boolean agreed, int bought) {
    gateway.signs = _ -> live;
    query.cancel();
    world.time.run(20);
    world.query(List.of("signed")).finish();
    collectBatch(name, agreed);

    assertThat(liveCallsOfJob()).isEqualTo(bought);
  }

  /** A pool's gateway that has its own name for the model delivers under none. */
  @ParameterizedTest
  @CsvSource({"quill, true, 20", "quill-0613, true, 20", "'', true, 20", "quill, false, 0"})
  void aBatchUnderTheModelsOwnNameRulesOutALaterOneUnderAnother(
      String first, boolean agreed, int bought) {
    gateway.signs = _ -> "";
    query.cancel();
    world.time.run(20);
    collectBatch(List.of(), first, agreed);
    collectBatch("pebble", true);

    assertThat(liveCallsOfJob()).isEqualTo(bought);
  }

  /** Azure's batch deployment, for one, may answer under the name that it was asked for. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBatchSaysNothingOfTheNameInLiveReplies(boolean isLearnedFirst) {
    gateway.signs = _ -> "atlas";
    query.cancel();
    world.time.run(20);
    if (isLearnedFirst) {
      world.query(List.of("earlier")).finish().assertRight();
    }
    collectBatch("quill", true);
    assertThat(liveCallsOfJob()).isZero();
    world.query(rows("later", 20)).finish().assertRight();
  }

  private void collectBatch() {
    collectBatch("", false);
  }

  private void collectBatch(String servedBy, boolean agreed) {
    collectBatch(keys, servedBy, agreed);
  }

  private void collectBatch(List<CallKey> answered, String servedBy, boolean agreed) {
    Instant surveyed = job.context.now();
    var purchase =
        new BatchTask.Purchase(
            job.context, job.site(0).model(), surveyed, surveyed.plus(Duration.ofHours(1)));
    List<Delivery.Item> items =
        answered.stream()
            .map(key -> new Delivery.Item(key, new byte[] {'a'}, null, false, 0))
            .toList();
    var delivery =
        new Delivery(purchase, job.function.question(List.of()), servedBy, agreed, items);
    world.time.await(world.workers.getFirst().path.owner.keep(delivery));
  }

  private int liveCallsOfJob() {
    int before = gateway.arrivals.size();
    world.time.await(job.askOn(world.coordinator, TEXTS));
    return gateway.arrivals.size() - before;
  }
}
