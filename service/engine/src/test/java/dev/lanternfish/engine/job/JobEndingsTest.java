package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.upgrade.Upgrade;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.engine.query.ResolvedNames;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.piece.PieceLog;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.Retention;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.WriteClaim;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a job keeps and gives up when it is cancelled, taken over, committed or dropped. */
@Timeout(60)
class JobEndingsTest {
  private static final String SUBMIT =
      "SUBMIT JOB nightly AS CREATE TABLE digest AS SELECT * FROM generate_series(1, 9) AS id";
  private static final List<Piece> PIECES =
      List.of(
          new Piece(
              "stage", List.of(1L), 0, List.of(), List.of(), List.of(), 1, 1, Map.of(), false));

  private final InMemoryStore store = new InMemoryStore();
  private final Storage storage = new Storage(store, S3Settings.NONE);
  @AutoClose private final ScriptedCoordinator node = new ScriptedCoordinator("only", store);

  /** Those that a job's files and races use. */
  private final Services services =
      new Services(
          null,
          node.catalog,
          storage,
          new Tables(storage, node.catalog),
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null);

  private ScriptedCoordinator.Plan plan;

  @BeforeEach
  void submit() throws InterruptedException {
    node.run(SUBMIT);
    plan = node.nextPlan();
  }

  private PieceLog pieces() {
    return new JobFiles(services, node.job("nightly")).pieces();
  }

  @Test
  void aRunThatWasTakenOverRecordsNoPiece() {
    PieceLog superseded = pieces();
    node.change("nightly", job -> job.runningOn(job.holder()));

    assertThatThrownBy(() -> superseded.record(PIECES, Map.of(), List.of()))
        .hasMessageContaining("taken over");
    assertThat(pieces().pieces("stage")).isEmpty();
  }

  @Test
  void aRunOfADroppedJobDoesNotHoldTheNextOfItsName() {
    PieceLog dropped = pieces();
    List.of("CANCEL JOB nightly", "DROP JOB nightly", SUBMIT).forEach(node::run);

    assertThatThrownBy(() -> dropped.record(PIECES, Map.of(), List.of()))
        .hasMessageContaining("cancelled");
  }

  @Test
  void aCancelledJobKeepsItsPiecesAndItsPinUntilItIsDropped() {
    pieces().record(PIECES, Map.of(), List.of());
    node.run("CANCEL JOB nightly");
    JobFiles.deleteUnused(services);
    assertThat(pieces().pieces("stage")).isEqualTo(PIECES);
    assertThat(Retention.pins(node.catalog.snapshot())).hasSize(1);

    node.run("DROP JOB nightly");
    JobFiles.deleteUnused(services);
    assertThat(store.list("jobs/")).isEmpty();
    assertThat(Retention.pins(node.catalog.snapshot())).isEmpty();
  }

  @Test
  @KnownBug(value = "Z6943", failure = "days that an answer is kept. .* 366L to be less than")
  void aFailedJobThatCallsNoModelKeepsNoExpiredAnswer() {
    plan.end.completeExceptionally(new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero"));
    await()
        .atMost(Duration.ofSeconds(50))
        .until(() -> node.job("nightly").state() == JobEntry.State.FAILED);
    var gateway =
        new Gateway(
            "g",
            URI.create("http://localhost/v1"),
            new Quota(1, 0, 0, 0),
            null,
            Duration.ofSeconds(1),
            Gateway.Http.AUTO);
    Edit define = catalog -> catalog.put(Keyspace.GATEWAYS, "g", gateway);
    node.catalog.commit(define::changeOf);
    node.run("CREATE MODEL m WITH (gateway = 'g', cache_ttl = '365d')");
    long bought = System.currentTimeMillis();
    node.run("ALTER MODEL m SET (cache_ttl = '1d')");

    var lifetimes = JobEntry.answerLifetimes(new CatalogView(node.catalog.snapshot()));
    long expiry =
        Iterables.getOnlyElement(lifetimes.byNamespace().values())
            .expiry(bought, bought + Duration.ofDays(366).toMillis());

    assertThat(Duration.ofMillis(expiry - bought).toDays())
        .as("days that an answer is kept")
        .isLessThan(7);
  }

  @Test
  void aCommittedJobPinsNothingAndCannotRunAgain() {
    plan.end.complete(null);
    await().until(() -> node.job("nightly").state() == JobEntry.State.COMMITTED);

    assertThat(Retention.pins(node.catalog.snapshot())).isEmpty();
    assertThatThrownBy(() -> node.run("RESUME JOB nightly"))
        .hasMessageContaining("has already committed");
  }

  @Test
  void aJobThatLosesAgainAfterItsClaimHasLapsedClaimsAgain() {
    node.run("CREATE TABLE busy (id int)");
    node.run("SUBMIT JOB racing AS INSERT INTO busy SELECT generate_series(1, 9)");
    JobDefinition definition =
        new CatalogView(node.catalog.snapshot()).require(JobDefinition.KEYSPACE, "racing");
    var now = new AtomicReference<>(Instant.now());
    var races = new TargetRaces(services, node.job("racing"), definition, now::get);
    var race = new ConflictException.Race(new TableName("public", "busy"), false);
    for (int lost = 0; lost < 3; lost++) {
      races.lost(race, definition.meanings());
      races.next();
    }
    Instant firstEnd = claim().until();
    now.set(firstEnd.plusSeconds(1));

    races.lost(race, definition.meanings());
    races.next();

    // For longer, or a try that outlasts a claim would lose every time.
    assertThat(claim().until()).isEqualTo(now.get().plus(Duration.ofMinutes(30)));
  }

  @Test
  void figuresThatWereShownButNotSavedOutlastTheirHolder() {
    JobEntry saved = node.job("nightly");
    JobEntry live = saved.withProgress(saved.progress().withFraction(0.5));
    var reports = new JobReports();
    assertThat(reports.update(List.of(saved), List.of(live))).hasSize(1);

    for (int reading = 0; reading < 2; reading++) {
      assertThat(reports.update(List.of(saved), List.of()).getFirst().progress().fraction())
          .isEqualTo(0.5);
    }
  }

  @Test
  void shownFiguresOutlastATakeoverWithOlderOnes() {
    JobEntry saved = node.job("nightly");
    JobEntry live = saved.withProgress(saved.progress().withFraction(0.5));
    JobEntry taken = saved.runningOn(saved.holder());
    var reports = new JobReports();
    assertThat(reports.update(List.of(saved), List.of(live))).hasSize(1);

    for (int reading = 0; reading < 2; reading++) {
      assertThat(reports.update(List.of(taken), List.of(taken)).getFirst().progress().fraction())
          .isEqualTo(0.5);
    }
  }

  @Test
  void shownFiguresStayWhenTheJobEndsSoonAfterATakeover() {
    JobEntry saved = node.job("nightly");
    JobEntry live = saved.withProgress(saved.progress().withFraction(0.5));
    var reports = new JobReports();
    assertThat(reports.update(List.of(saved), List.of(live))).hasSize(1);
    node.change("nightly", job -> job.runningOn(job.holder()));
    assertThat(reports.update(List.of(node.job("nightly")), List.of())).hasSize(1);

    node.run("CANCEL JOB nightly");

    JobEntry ended = reports.update(List.of(node.job("nightly")), List.of()).getFirst();
    assertThat(ended.progress().fraction()).as("the cancelled job's progress").isEqualTo(0.5);
  }

  @ParameterizedTest
  @CsvSource({"false, 3600", "true, 0"})
  void theTimeBeforeATakeoverIsCountedButNotThatBeforeAResume(boolean resumes, double seconds)
      throws InterruptedException {
    if (resumes) {
      node.run("CANCEL JOB nightly");
    }
    node.change(
        "nightly",
        job ->
            new JobEntry(
                job.name(),
                job.queryId(),
                job.user(),
                job.submitted().minus(Duration.ofHours(1)),
                job.state(),
                job.epoch() + 1,
                job.holder(),
                job.progress(),
                job.failure(),
                job.ended(),
                job.spentByEpoch(),
                null));
    if (resumes) {
      node.run("RESUME JOB nightly");
    }
    node.coordinator.start("password");
    node.nextPlan().end.complete(null);
    await().until(() -> node.job("nightly").state() == JobEntry.State.COMMITTED);

    assertThat(node.job("nightly").progress().timeSpent().getOrDefault("coordinator", 0.0))
        .isBetween(seconds, seconds + 60);
  }

  private WriteClaim claim() {
    return node.catalog.snapshot().list("claim/", WriteClaim.class).firstEntry().getValue();
  }

  @Test
  void anotherUserCannotCancelItsRunningStatement() {
    node.run("CREATE USER ana");
    String cancel = "CANCEL QUERY '%s'".formatted(node.job("nightly").queryId());
    try (LocalSession ana = node.coordinator.openLocal("ana", "test")) {
      assertThatThrownBy(() -> ana.query(cancel))
          .isInstanceOfSatisfying(
              SqlException.class,
              error -> assertThat(error.state()).isEqualTo(SqlState.INSUFFICIENT_PRIVILEGE));
    }
    plan.end.complete(null);
    await().until(() -> node.job("nightly").state() == JobEntry.State.COMMITTED);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aJobOfTheEarlierReleaseGetsAPinForThePastThatItReads(boolean calls, boolean dropsModel) {
    // CREATE GATEWAY would wait for a leader.
    var gateway =
        new Gateway(
            "g",
            URI.create("http://localhost/v1"),
            new Quota(1, 0, 0, 0),
            null,
            Duration.ofSeconds(1),
            Gateway.Http.AUTO);
    Edit define = catalog -> catalog.put(Keyspace.GATEWAYS, "g", gateway);
    node.catalog.commit(define::changeOf);
    node.run("CREATE MODEL m WITH (gateway = 'g')");
    node.run("CREATE TABLE people (id int)");
    Instant before = Instant.now().truncatedTo(ChronoUnit.MICROS);
    node.run("ALTER TABLE people ADD name text");
    node.run(
        "SUBMIT JOB rescue AS CREATE TABLE rescued AS SELECT * FROM %s people FOR SYSTEM_TIME AS OF '%s'"
            .formatted(calls ? "(SELECT ai_complete('hello', model => 'm')) first," : "", before));
    node.run("CANCEL JOB rescue");
    if (dropsModel) {
      node.run("DROP MODEL m");
    }
    storeAsTheEarlierReleaseDid();

    node.coordinator.start("password");

    assertThat(Retention.held(node.catalog.snapshot()))
        .extracting(Retention.Held::asOf)
        .containsExactly(before);
  }

  @Test
  void aJobOfTheEarlierReleaseLearnsWhatItsDroppedSourceLastHeld() {
    node.run("CREATE TABLE unchanged (id int)");
    node.run("CREATE TABLE changed (id int)");
    node.run("SUBMIT JOB rescue AS CREATE TABLE rescued AS TABLE unchanged UNION TABLE changed");
    node.run("CANCEL JOB rescue");
    node.run("ALTER TABLE changed ADD name text");
    node.run("DROP TABLE unchanged, changed");
    storeAsTheEarlierReleaseDid();

    node.coordinator.start("password");

    long version =
        new CatalogView(node.catalog.snapshot())
            .require(JobDefinition.KEYSPACE, "rescue")
            .catalogVersion();
    try (Transaction job = services.tables().beginAt(version)) {
      Predicate<String> wasLast =
          name ->
              Retention.wasLast(
                  node.catalog.snapshot(), job.table(new TableName("public", name)).orElseThrow());
      await().until(() -> wasLast.test("unchanged"));
      assertThat(wasLast).rejects("changed");
    }
    await().until(() -> node.catalog.snapshot().get(Upgrade.UNFINISHED, Boolean.class).isEmpty());
  }

  private void storeAsTheEarlierReleaseDid() {
    Edit asItWasStored =
        catalog -> {
          catalog.update(JobDefinition.KEYSPACE, "rescue", job -> job.with((ResolvedNames) null));
          Retention.Pin pin =
              node.catalog.cached().get("pin/job/rescue", Retention.Pin.class).orElseThrow();
          catalog.add(
              Change.NONE.put("pin/job/rescue", new Retention.Pin(pin.version(), pin.folders())));
          catalog.add(Change.NONE.put(Upgrade.UNFINISHED, true));
        };
    node.catalog.commit(asItWasStored::changeOf);
  }

  @Test
  void aLateRunDoesNotReplaceWhatItsSuccessorKept() {
    node.run(SUBMIT);
    Supplier<JobFiles> run = () -> new JobFiles(services, node.job("nightly"));

    byte[] late =
        run.get()
            .once(
                "copy",
                () -> {
                  assertThat(run.get().once("copy", () -> new byte[] {2})).containsExactly(2);
                  return new byte[] {1};
                });

    assertThat(late).containsExactly(2);
    assertThat(run.get().once("copy", () -> new byte[] {3})).containsExactly(2);
  }
}
