package dev.lanternfish.calls.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.calls.outcomes.OutcomeSeries;
import dev.lanternfish.calls.outcomes.StatementOutcomes;
import dev.lanternfish.calls.spending.Ledgers;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.core.attachment.AttachmentSource;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.attachment.Medium;
import dev.lanternfish.core.attachment.RowInput;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Pool;
import dev.lanternfish.core.model.Prices;
import dev.lanternfish.core.model.Route;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.fakemodel.Media;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a statement: it asks about its texts as an operator would, and keeps the outcomes. */
final class Run {
  final List<String> texts;
  final boolean job;
  final Map<String, Answer> outcomes = new HashMap<>();

  // Options, to set before it starts.
  String id;
  String user = "ana";
  String group = Workload.DEFAULT_GROUP;
  int weight = Workload.DEFAULT_WEIGHT;
  String remoteName = "quill";
  List<String> servedAs = List.of();
  List<String> guardrails = List.of();
  int resumes;
  long clockSkewMillis;
  ModelFunction function = ModelFunction.SUMMARIZE;
  List<String> arguments = List.of();
  int packRows = 1;

  /** If so, a row {@code text|topic} asks about that text, with the topic as its instruction. */
  boolean fuses;

  @Nullable String thoughtEnd;
  List<Medium> vouchedFor = List.of();

  /** The types of the files that go with each text. Null makes a site without attachments. */
  @Nullable Function<String, List<MediaType>> attachments;

  ModelSettings.Cache cache = ModelSettings.Cache.ON;
  Model.@Nullable Cache view;
  int maxOutputTokens;
  int maxInputBytes;
  double price = 1;
  boolean cachePrice;
  boolean hedging;
  boolean eager;
  boolean fallback;
  List<String> gateways = List.of("main");
  double sparePrice = 1;
  boolean reuseAnswers = true;
  Model.Sharing sharing = Model.Sharing.ALL;
  Set<Model.Sharing> roles = Set.of();
  @Nullable String answersOf;
  ModelSettings.Budget budget = ModelSettings.Budget.UNLIMITED;
  long maxHedges = Long.MAX_VALUE;

  int window = Integer.MAX_VALUE;

  /** Whether the coordinator keeps its outcomes, as it does for a query of few calls. */
  boolean central;

  /** The rows go to so many call sites in turn. */
  int sites = 1;

  @Nullable Throwable error;
  int answered;
  double seconds;
  StatementContext context;
  ModelCaller caller;
  Ledgers.Open ledger;
  StatementOutcomes table;
  StatementOutcomes.Epoch epoch;

  /** The outcomes that it has saved, as a job does with its pieces, and where they are. */
  final Map<String, Answer> kept = new HashMap<>();

  List<OutcomeSeries> keptIn = List.of();
  int replays;
  final List<CompletableFuture<Answer>> asks = new ArrayList<>();
  private final World world;
  private final List<ModelCaller> callers = new ArrayList<>();
  private StatementLeases.Grant grant;
  private Model model;
  private double startedAt;
  private CompletableFuture<?> extra = completedFuture(null);
  private boolean ending;
  private boolean settled;

  Run(World world, String id, boolean job, List<String> texts) {
    this.world = world;
    this.id = id;
    this.job = job;
    central = !job;
    this.texts = texts;
  }

  static List<String> rows(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + " " + i).toList();
  }

  Run with(Consumer<Run> options) {
    options.accept(this);
    return this;
  }

  /** As ALTER MODEL does, while it runs. */
  void setGateways(String... names) {
    gateways = List.of(names);
    world.control.pools.put("small", pool(world.time.now()));
    world.control.changed();
  }

  private Pool pool(long revision) {
    List<Route> routes = new ArrayList<>();
    for (String name : fallback ? List.of("main", "spare") : gateways) {
      boolean spare = name.equals("spare");
      double own = spare ? sparePrice : price;
      routes.add(
          new Route(
              world.gateway(name),
              remoteName,
              cachePrice ? new Prices(own, own / 10, own, own, true, null) : Prices.of(own, own),
              spare && fallback));
    }
    return new Pool("small", revision, remoteName, routes);
  }

  Run start() {
    var settings =
        new ModelSettings(
            ModelSettings.ErrorPolicy.NULL,
            cache,
            eager
                ? ModelSettings.Hedging.EAGER
                : hedging ? ModelSettings.Hedging.ON : ModelSettings.Hedging.OFF,
            16,
            budget,
            resumes,
            false,
            0,
            answersOf,
            roles,
            Deferral.NONE);
    var now = Instant.ofEpochMilli((long) (1000 * world.time.seconds()) + clockSkewMillis);
    context =
        new StatementContext(
            id,
            "coordinator",
            new Workload(group, weight, user, job),
            now,
            ZoneOffset.UTC,
            settings);
    model =
        new Model(
            "small",
            pool(0),
            function.modelKind(),
            servedAs,
            guardrails,
            0.0,
            Model.NO_PARAMETERS,
            maxOutputTokens,
            maxInputBytes,
            packRows,
            Model.StructuredOutput.SCHEMA,
            true,
            thoughtEnd,
            vouchedFor,
            reuseAnswers,
            sharing,
            Duration.ofDays(30),
            0,
            null,
            Model.Origin.NONE,
            0,
            fuses,
            false);
    model = view == null ? model : model.keepingIn(view);
    if (model.pool().routes().size() > 1) {
      world.control.pools.putIfAbsent("small", model.pool());
    }
    startedAt = world.time.seconds();
    grant = world.control.leases.grant(id);
    ledger = world.coordinator.path.ledgers.open(context, maxHedges);

    openTable();
    attempt();
    return this;
  }

  private void openTable() {
    table = central ? world.coordinator.tables.open() : world.coordinator.directories.open(context);
    if (job) {
      table.continueFrom("jobs/" + id + "/", keptIn);
    }
  }

  /**
   * As the scheduler does, it starts over when an epoch ends. Only what it has kept still binds it.
   */
  private void attempt() {
    StatementOutcomes.Epoch begun = table.epoch();
    epoch = begun;
    callers.forEach(ModelCaller::close);
    callers.clear();
    caller = callerOn(world.coordinator);

    asks.clear();
    answered = 0;
    outcomes.clear();
    outcomes.putAll(kept);
    begun
        .ended()
        .thenRun(
            () -> {
              if (!ending && epoch == begun) {
                replays++;
                attempt();
              }
            });
    askMore();
  }

  ModelCaller callerOn(World.Node node) {
    callers.add(node.path.router.caller(context, epoch.id()));
    return callers.getLast();
  }

  /** Keeps the outcomes so far, unless a home is lost first. */
  CompletableFuture<Void> save() {
    Map<String, Answer> seen = Map.copyOf(outcomes);
    long begun = epoch.id();
    return table
        .save()
        .thenAccept(
            savedIn -> {
              if (savedIn == begun) {
                kept.putAll(seen);
                keptIn = table.saved();
              }
            });
  }

  /** Goes on with only what it has kept, as a job does under another coordinator. */
  void takeOver() {
    if (!ending) {
      table.close();
      openTable();
      attempt();
    }
  }

  /** Starts it if need be, and runs the world until it has ended. */
  Run finish() {
    if (caller == null) {
      start();
    }
    assertThat(world.time.runUntil(() -> settled, 600))
        .as("%s ends; it has %d of %d rows", id, answered, texts.size())
        .isTrue();
    return this;
  }

  double endedAt() {
    return startedAt + seconds;
  }

  boolean hasEnded() {
    return settled;
  }

  CallSite site(int id) {
    return new CallSite(id, function, model)
        .withAttachments(attachments != null)
        .withCompany(fuses ? sites - 1 : 0);
  }

  CallStats stats() {
    return ledger.bySite().values().stream().reduce(CallStats.ZERO, CallStats::plus);
  }

  /** Every good row has its own answer, and every bad one has failed. */
  Run assertRight() {
    assertThat(error).as("the error of " + id).isNull();
    assertThat(answered).isEqualTo(texts.size());
    assertRightSoFar();
    return this;
  }

  void assertRightSoFar() {
    outcomes.forEach(
        (text, outcome) -> {
          if (Service.isBad(text)) {
            assertThat(outcome).as(text).isInstanceOf(Answer.RowFailure.class);
          } else if (outcome instanceof Answer.Value(List<?> vector)) {
            assertThat(vector.getFirst()).as(text).isEqualTo((double) Service.firstNumberFor(text));
          } else {
            assertThat(outcome)
                .as("the answer to " + text)
                .isEqualTo(new Answer.Value(Service.answerTo(text)));
          }
        });
  }

  /** Keeps it going until a call that the test made has ended too. */
  Run awaits(CompletableFuture<Answer> call) {
    extra = call;
    call.whenComplete((_, _) -> world.time.after(0, this::askMore));
    return this;
  }

  CompletableFuture<Answer> askWithCap(int site, String text, long maxTokens) {
    return caller.ask(site(site), List.of(Slices.utf8Slice(text), "max_tokens", maxTokens), 0);
  }

  /** Asks about more rows from another node. */
  CompletableFuture<List<Answer>> askOn(World.Node node, List<String> more) {
    ModelCaller other = callerOn(node);
    var asked =
        more.stream().map(text -> other.ask(site(0), List.of(Slices.utf8Slice(text)), 0)).toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenApply(_ -> asked.stream().map(CompletableFuture::join).toList());
  }

  /** Starts it, and keeps it going until it is cancelled. */
  Run keptOpen() {
    return awaits(new CompletableFuture<>()).start();
  }

  void cancel() {
    end(new CancellationException());
  }

  private void askMore() {
    while (!ending && asks.size() < texts.size() && asks.size() - answered < window) {
      int row = asks.size();
      String text = texts.get(row);
      var asked = caller.ask(site(row % sites), argumentsOf(text), row);
      asks.add(asked);
      StatementOutcomes.Epoch askedIn = epoch;
      asked.whenComplete(
          (answer, failure) ->
              world.time.after(
                  0,
                  () -> {
                    if (askedIn == epoch) {
                      took(text, answer, failure);
                    }
                  }));
    }
    if (answered == texts.size() && extra.isDone()) {
      end(null);
    }
  }

  private List<Object> argumentsOf(String row) {
    int bar = row.lastIndexOf('|');
    return fuses
        ? List.of(input(row.substring(0, bar)), "instructions", row.substring(bar))
        : Stream.concat(Stream.<Object>of(input(row)), arguments.stream()).toList();
  }

  Slice input(String text) {
    List<MediaType> types = attachments == null ? List.of() : attachments.apply(text);
    return RowInput.encode(
        text,
        types.stream()
            .map(type -> new AttachmentSource.Inline(Media.sample(type, text)).encode())
            .toList());
  }

  private void took(String text, Answer answer, @Nullable Throwable failure) {
    if (failure != null) {
      end(failure);
      return;
    }
    answered++;
    Answer earlier = outcomes.putIfAbsent(text, answer);
    if (earlier != null && reuseAnswers) {
      assertThat(answer).as("one outcome for " + text).isEqualTo(earlier);
    }
    askMore();
  }

  void end(@Nullable Throwable failure) {
    if (!ending) {
      ending = true;
      error = failure;
      seconds = world.time.seconds() - startedAt;
      callers.forEach(ModelCaller::close);
      grant.close();
      table.close();
      ledger.settle().thenRun(() -> settled = true);
    }
  }
}
