package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.engine.session.QueryResult;
import dev.lanternfish.store.InMemoryStore;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client takes an error to mean that nothing changed, so none may follow a commit. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AfterCommitTest {
  private static final String CREATE = "CREATE TABLE t AS SELECT * FROM generate_series(1, 9) id";

  @AutoClose
  private final ScriptedCoordinator node = new ScriptedCoordinator("only", new InMemoryStore());

  /** Z6450. The plan reports counts for nodes that it does not have. */
  @ParameterizedTest
  @ValueSource(strings = {CREATE, "BEGIN; " + CREATE + "; COMMIT"})
  void aPlanThatCannotBePrintedChangesNoOutcome(String script) throws Exception {
    try (LocalSession session = node.coordinator.openLocal("admin", "test")) {
      var running = session.run(script, 10);
      ScriptedCoordinator.Plan plan = node.nextPlan();
      plan.rowsByNode = List.of(Collections.nCopies(1000, 1L));
      plan.end.complete(null);
      LocalSession.Outcome outcome = running.join();

      assertThat(outcome.error()).isNull();
      assertThat(outcome.results()).map(QueryResult::tag).contains("SELECT 0");
      assertThat(new CatalogView(node.catalog.snapshot()).list(Keyspace.RELATIONS)).hasSize(1);
      assertThat(session.query("CANCEL QUERY '" + plan.context.id() + "'").notices())
          .singleElement()
          .asString()
          .endsWith("has already ended");
    }
  }
}
