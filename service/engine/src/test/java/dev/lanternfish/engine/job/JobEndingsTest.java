package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.Services;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.piece.PieceLog;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.tables.Retention;
import dev.lanternfish.tables.Storage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
  @AutoClose private final ScriptedCoordinator node = new ScriptedCoordinator("only", store);

  /** The two that a job's files use. */
  private final Services services =
      new Services(
          null,
          node.catalog,
          new Storage(store, S3Settings.NONE),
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

    assertThatThrownBy(() -> superseded.record(PIECES, Map.of()))
        .hasMessageContaining("taken over");
    assertThat(pieces().pieces("stage")).isEmpty();
  }

  @Test
  void aRunOfADroppedJobDoesNotHoldTheNextOfItsName() {
    PieceLog dropped = pieces();
    List.of("CANCEL JOB nightly", "DROP JOB nightly", SUBMIT).forEach(node::run);

    assertThatThrownBy(() -> dropped.record(PIECES, Map.of())).hasMessageContaining("cancelled");
  }

  @Test
  void aCancelledJobKeepsItsPiecesAndItsPinUntilItIsDropped() {
    pieces().record(PIECES, Map.of());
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
  void aCommittedJobPinsNothingAndCannotRunAgain() {
    plan.end.complete(null);
    await().until(() -> node.job("nightly").state() == JobEntry.State.COMMITTED);

    assertThat(Retention.pins(node.catalog.snapshot())).isEmpty();
    assertThatThrownBy(() -> node.run("RESUME JOB nightly"))
        .hasMessageContaining("has already committed");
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
}
