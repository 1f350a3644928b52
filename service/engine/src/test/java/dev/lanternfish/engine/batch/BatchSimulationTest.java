package dev.lanternfish.engine.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.lanternfish.calls.batch.BatchFile;
import dev.lanternfish.calls.batch.BatchSteps;
import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.calls.batch.Delivery;
import dev.lanternfish.calls.batch.Shortfalls;
import dev.lanternfish.calls.request.RequestForm;
import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.engine.job.JobRestore;
import dev.lanternfish.gateway.Providers;
import dev.lanternfish.gateway.batch.BatchException;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the batch protocol's own code under random faults, and judges it at the provider. */
class BatchSimulationTest {
  private static final int INPUTS = 40;
  private static final long QUEUE_TOKENS = 4000;
  private static final List<String> JOBS = List.of("first", "second");

  @TempDir Path scratch;

  @Test
  void nothingIsBoughtTwiceAndNothingBoughtIsLost() {
    int answers = 0;
    int seeds = Integer.getInteger("seeds", 60);
    for (int seed = 0; seed < seeds; seed++) {
      try {
        answers += new World(seed).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(answers).isGreaterThan(seeds * INPUTS);
  }

  @Test
  void spoiledRepliesLoseNoAnswerAndChangeNoBill() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 20); seed++) {
      var world = new World(seed);
      world.provider.spoilsPoll = () -> world.oneIn(5);
      world.provider.spoilsDownload = () -> world.oneIn(5);
      world.provider.linesLeft = all -> world.random.nextInt(all + 1);
      assertThatCode(world::run).as("seed " + seed).doesNotThrowAnyException();
    }
  }

  @Test
  void aMissingErrorFileCostsNoAnswer() {
    var world = new World(0);
    world.provider.lacksErrorFile = true;
    assertThat(world.run()).isPositive();
  }

  @Test
  void withoutCountsAnEmptyDownloadIsRepeated() {
    World world = calmWorld();
    var downloads = new AtomicInteger();
    world.provider.givesCounts = false;
    world.provider.spoilsDownload = () -> downloads.incrementAndGet() <= 3;
    world.pass(200);
    assertThat(world.stored).hasSameSizeAs(world.provider.billed(1)).isNotEmpty();
  }

  @Test
  void linesThatNeverComeAreBilledAndReported() {
    World world = calmWorld();
    world.provider.spoilsDownload = () -> true;
    world.provider.linesLeft = all -> all - 2;
    world.pass(200);
    int sold = world.provider.billed(2).size();
    assertThat(world.view().require(Job.KEYSPACE, "first").billed()).isEqualTo(sold);
    assertThat(BatchEntry.all(world.view()).stream().mapToInt(BatchEntry::paidTwice).sum())
        .isBetween(1, sold - world.stored.size());
    assertThat(world.stored).isNotEmpty();
  }

  @Test
  void aBatchThatWasWrittenOffIsCollectedIfItComesBack() {
    World world = calmWorld();
    world.provider.spoilsPoll = () -> true;
    world.pass(200);
    assertThat(BatchEntry.all(world.view())).noneMatch(BatchEntry::isAwaited);
    assertThat(world.view().require(Job.KEYSPACE, "first").billed())
        .isEqualTo(world.provider.sent().size());

    world.provider.spoilsPoll = () -> false;
    world.pass(200);
    assertThat(world.stored).hasSameSizeAs(world.provider.billed(1)).isNotEmpty();
    assertThat(world.view().require(Job.KEYSPACE, "first").billed())
        .isEqualTo(world.provider.billed(2).size());
    assertThat(world.provider.files).isEmpty();
  }

  @Test
  void aCancelDoesNotWaitForAPollThatHangs() {
    assertThat(withdrawBesideAHangingPoll().steps)
        .isNotEmpty()
        .allMatch(step -> step.task().step() == BatchTask.Step.CANCEL);
  }

  @Test
  void aCancelWhoseWorkerFreezesIsSoonSentByAnother() {
    World world = withdrawBesideAHangingPoll();
    world.steps.clear();
    world.now = world.now.plusSeconds(2);
    world.advance(0);
    assertThat(world.steps).isNotEmpty();
    world.pass(100);
    assertThat(BatchEntry.all(world.view())).allMatch(BatchEntry::hasEnded);
  }

  private World withdrawBesideAHangingPoll() {
    World world = calmWorld();
    world.advance(0);
    List.copyOf(world.steps).forEach(world::take);
    world.advance(0);
    world.steps.clear();
    world.edit(
        view ->
            BatchEntry.all(view)
                .forEach(batch -> batch.withDemand(BatchEntry.Demand.WITHDRAWN).put(view)));
    world.advance(0);
    world.steps.removeIf(step -> step.task().step() == BatchTask.Step.FIND);
    return world;
  }

  private World calmWorld() {
    var world = new World(0);
    world.provider.stalls = false;
    world.provider.faulty = false;
    world.order("first", world.defineModel());
    return world;
  }

  @Test
  void aRestoredCopyTakesNoStepWithTheOriginalsBatches() {
    var world = new World(0);
    world.order("first", world.defineModel());
    world.advance(0);
    assertThat(world.steps).isNotEmpty();
    List.copyOf(world.steps).forEach(world::take);
    world.catalog.commit(JobRestore::pauseAll);
    world.drivers[0] = world.newDriver();
    world.advance(0);
    assertThat(world.steps).isEmpty();
    assertThat(BatchEntry.all(world.view())).isEmpty();
  }

  @Test
  @KnownBug(value = "Z1148", failure = "Found duplicate")
  void aWorkerThatFreezesAfterItsLastCheckCreatesNoSecondBatch() {
    var world = new World(0);
    world.provider.faulty = false;
    world.order("first", world.defineModel());
    world.advance(0);
    Step frozen = world.steps.removeFirst();
    world.worker.run(
        frozen.task(),
        () -> {
          boolean wanted = frozen.driver().maySend(frozen.task().tag());
          frozen
              .reply()
              .completeExceptionally(new SqlException(SqlState.CONNECTION_FAILURE, "lost"));
          for (int second = 0; second < 120; second++) {
            world.tick();
          }
          return wanted;
        });
    assertThat(world.provider.sent()).doesNotHaveDuplicates();
  }

  private record Step(
      BatchTask task, BatchDriver driver, CompletableFuture<BatchTask.Report> reply) {}

  /** A job's side of the catalog. */
  record Job(BatchBuyers.Standing standing, long budget, long billed) {
    static final Keyspace<Job> KEYSPACE = Keyspace.of("simulated-job", Job.class);
  }

  private final class World implements BatchBuyers, BatchDriver.Workers {
    private final Random random;
    private final InMemoryStore store = new InMemoryStore();
    private final Catalog catalog = new Catalog(store);
    private final SimulatedProvider provider;
    private final BatchSteps worker;
    private final BatchDriver[] drivers = new BatchDriver[2];
    private final List<Step> steps = new ArrayList<>();
    private final Map<CallKey, byte[]> stored = new HashMap<>();
    private final Map<CallKey, byte[]> liveAnswers = new HashMap<>();
    private final Map<String, CallKey> keysByBody = new HashMap<>();
    private Instant now = Instant.parse("2027-01-01T00:00:00Z");
    private int leader;
    private BatchDriver advancing;

    World(int seed) {
      random = new Random(seed);
      provider = new SimulatedProvider(random, () -> now);
      worker = new BatchSteps(store, _ -> provider, Owners::new, scratch);
      Arrays.setAll(drivers, _ -> newDriver());
    }

    int run() {
      Model model = defineModel();
      JOBS.forEach(job -> order(job, model));
      for (int second = 0; second < 200; second++) {
        strike();
        tick();
      }
      provider.faulty = false;
      edit(
          view ->
              BatchEntry.all(view)
                  .forEach(batch -> batch.withDemand(BatchEntry.Demand.WITHDRAWN).put(view)));
      for (int second = 0;
          !BatchEntry.all(view()).stream().allMatch(BatchEntry::hasEnded);
          second++) {
        assertThat(second).as("the time to end all batches").isLessThan(300);
        tick();
      }
      List.copyOf(steps).forEach(this::take);
      check();
      return stored.size();
    }

    private void check() {
      assertThat(provider.sent()).doesNotHaveDuplicates();
      assertThat(provider.files).isEmpty();
      assertThat(provider.maxQueuedTokens).isLessThanOrEqualTo(QUEUE_TOKENS);
      assertThat(stored.keySet())
          .containsExactlyInAnyOrderElementsOf(
              provider.billed(1).stream().map(keysByBody::get).toList());
      stored.forEach((key, answer) -> assertThat(answer).isEqualTo(liveAnswers.get(key)));
      for (String name : JOBS) {
        long billed =
            provider.billed(2).stream().filter(body -> body.contains(name + " text")).count();
        Job job = view().require(Job.KEYSPACE, name);
        assertThat(billed).isLessThanOrEqualTo(job.budget());
        if (job.standing() == BatchBuyers.Standing.DROPPED) {
          assertThat(BatchEntry.ofJob(view(), name)).isEmpty();
        } else {
          assertThat(job.billed()).isEqualTo(billed);
        }
      }
    }

    private void strike() {
      if (oneIn(30)) {
        drivers[leader] = newDriver();
      }
      leader = oneIn(50) ? 1 - leader : leader;
      if (oneIn(15)) {
        advance(1 - leader);
      }
      if (oneIn(300)) {
        String name = JOBS.get(random.nextInt(JOBS.size()));
        boolean drops =
            random.nextBoolean()
                || view().require(Job.KEYSPACE, name).standing() == BatchBuyers.Standing.DROPPED;
        edit(
            view -> {
              view.update(
                  Job.KEYSPACE,
                  name,
                  job ->
                      new Job(
                          drops ? BatchBuyers.Standing.DROPPED : BatchBuyers.Standing.STOPPED,
                          job.budget(),
                          job.billed()));
              if (drops) {
                BatchOrder.forget(view, name);
              }
            });
      }
      for (Step step : List.copyOf(steps)) {
        // Its worker has died, or is cut off and may take the step yet.
        if (oneIn(15)
            && step.reply()
                .completeExceptionally(new SqlException(SqlState.CONNECTION_FAILURE, "lost"))
            && oneIn(2)) {
          steps.remove(step);
        }
      }
    }

    private void pass(int seconds) {
      for (int second = 0; second < seconds; second++) {
        tick();
      }
    }

    private void tick() {
      now = now.plusSeconds(1);
      advance(leader);
      List.copyOf(steps).stream()
          .filter(step -> oneIn(step.reply().isDone() ? 20 : 2))
          .forEach(this::take);
    }

    private void advance(int driver) {
      advancing = drivers[driver];
      advancing.advance();
    }

    private void take(Step step) {
      steps.remove(step);
      int before = provider.sent().size();
      step.reply()
          .complete(worker.run(step.task(), () -> step.driver().maySend(step.task().tag())));
      if (view().require(Job.KEYSPACE, step.task().purchase().statement().id()).standing()
          != BatchBuyers.Standing.RUNNING) {
        assertThat(provider.sent()).as("requests after a cancel").hasSize(before);
      }
    }

    private Model defineModel() {
      var gateway =
          new Gateway(
              "main",
              URI.create("http://127.0.0.1/v1"),
              new Quota(Quota.NONE, Quota.NONE, Quota.NONE, Quota.NONE),
              null,
              Gateway.DEFAULT_TIMEOUT,
              Gateway.Http.AUTO,
              null,
              List.of(),
              null,
              0,
              Gateway.Api.OPENAI,
              null,
              new Gateway.Batching(0.5, false, true, Duration.ofSeconds(1), 5, QUEUE_TOKENS));
      ModelEntry entry =
          ModelEntry.ofNew(
              "small",
              Map.of("gateway", "main", "kind", "chat", "name", "quill"),
              1,
              Access.ownedBy("ana"));
      edit(
          view -> {
            view.put(Keyspace.GATEWAYS, "main", gateway);
            view.put(Keyspace.MODELS, "small", entry);
          });
      return entry.resolve(view());
    }

    private void order(String job, Model model) {
      Question question = ModelFunction.SUMMARIZE.question(List.of());
      Prompt prompt = Providers.create().prompt(model, question);
      var shortfalls = new Shortfalls(store, Runnable::run);
      var survey =
          new Deferral.Survey(
              job, "jobs/", Map.of(0, model.route()), 0, INPUTS, ModelSettings.Budget.UNLIMITED);
      for (int i = 0; i < INPUTS; i++) {
        byte[] text = (job + " text " + i).getBytes(UTF_8);
        var key = new CallKey(random.nextLong(), random.nextLong(), random.nextLong(), 0);
        shortfalls
            .of(survey)
            .add(0, new RequestForm(prompt, 1, 1000, true, 0), List.of(), key, text);
        Prompt.Encoded live = prompt.encode(List.of(text), prompt.fullCap(1, text.length));
        var reply =
            (Outcome.Answered) live.decoder().decode(SimulatedProvider.answer(live.post().body()));
        liveAnswers.put(key, ((Result.Value) reply.results().getFirst()).bytes());
        keysByBody.put(new String(live.post().body(), UTF_8), key);
      }
      // Ids order the batches, so they come from the seed.
      List<BatchFile> files =
          shortfalls.finish(job).join().files().stream()
              .map(
                  file ->
                      new BatchFile(
                          Long.toHexString(random.nextLong()),
                          file.key(),
                          0,
                          file.operation(),
                          file.inputs(),
                          file.queueTokens(),
                          file.inputTokens(),
                          file.outputCaps(),
                          file.worstCase()))
              .toList();
      var statement =
          new StatementContext(job, "c", "ana", true, now, ZoneOffset.UTC, ModelSettings.DEFAULT);
      var entry = new Job(BatchBuyers.Standing.RUNNING, INPUTS / 2 + random.nextInt(INPUTS), 0);
      edit(
          view -> {
            view.put(Job.KEYSPACE, job, entry);
            new BatchOrder(
                    "round", job, statement, Map.of(0, model), now, now, 0, true, Set.of(), 1)
                .place(view, files);
          });
    }

    private BatchDriver newDriver() {
      return new BatchDriver(catalog, this, this, () -> now);
    }

    private boolean oneIn(int many) {
      return random.nextInt(many) == 0;
    }

    private CatalogView view() {
      return new CatalogView(catalog.cached());
    }

    private void edit(Edit edit) {
      catalog.commit(edit::changeOf);
    }

    @Override
    public int count() {
      return 2;
    }

    @Override
    public CompletableFuture<BatchTask.Report> run(BatchTask task) {
      steps.add(new Step(task, advancing, new CompletableFuture<>()));
      return steps.getLast().reply();
    }

    @Override
    public BatchBuyers.Standing standing(CatalogView view, BatchOrder order) {
      return view.require(Job.KEYSPACE, order.job()).standing();
    }

    @Override
    public boolean hasLiveRun(CatalogView view, BatchOrder order) {
      return true;
    }

    @Override
    public Instant deadline(CatalogView view, BatchOrder order) {
      return order.due();
    }

    @Override
    public Allowance allowance(CatalogView view, BatchOrder order, Amount reserved) {
      Job job = view.require(Job.KEYSPACE, order.job());
      var left = new Amount(job.budget() - job.billed(), Long.MAX_VALUE, Double.MAX_VALUE);
      return new Allowance(left, left.minus(reserved));
    }

    @Override
    public void reserve(CatalogView view, BatchOrder order, Amount reserved) {}

    @Override
    public void bill(CatalogView view, BatchOrder order, String model, CallStats bill) {
      view.update(
          Job.KEYSPACE,
          order.job(),
          job -> new Job(job.standing(), job.budget(), job.billed() + bill.calls()));
    }

    /** They may be lost with all that they have not uploaded. */
    private final class Owners implements Delivery.Sink {
      private final List<Delivery.Item> held = new ArrayList<>();

      @Override
      public void add(Delivery delivery) {
        held.addAll(delivery.items());
      }

      @Override
      public void finish() {
        if (provider.faulty && oneIn(5)) {
          throw new BatchException(BatchException.Kind.TRANSIENT, "an owner was lost");
        }
        held.forEach(item -> stored.put(item.key(), item.value()));
      }
    }
  }
}
