package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Today's cluster on a store of format 1. */
class UpgradeTest extends UpgradeContract {
  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    // The old answers' keys hold the gateway's URL.
    startGateway(() -> "127.0.0.1", 9826);
    startCluster("format-1-store.zip", directory, Map.of());
  }

  /** The administrator is as old as the role, and is no member of it. */
  @Test
  @KnownBug(value = "Z6550", failure = "what admin finds of ana's text. expected: null but was")
  void anOldRoleSharesAnswersOnlyAmongItsMembers() throws Exception {
    try (Sql admin = connect("admin")) {
      admin.run(
          """
          CREATE MODEL team WITH (gateway = 'main', name = 'quill-small', input_price = 1, output_price = 2, share_answers = 'analysts');
          GRANT USAGE ON MODEL team TO ana""");
      try {
        assertAdminCannotConfirmAnasText("team");
      } finally {
        admin.run("DROP MODEL team");
      }
    }
  }

  @Test
  @KnownBug(value = "Z6017", failure = "what admin finds of ana's text. expected: null but was")
  void anOldModelKeepsItsUsersNewAnswersApart() throws Exception {
    assertAdminCannotConfirmAnasText("small");
  }

  private void assertAdminCannotConfirmAnasText(String model) throws Exception {
    String ask = "SELECT ai_summarize('[tag:diary] for %1$s', model => '%1$s')".formatted(model);
    try (Sql ana = connect("ana");
        Sql admin = connect("admin")) {
      ana.run("RESET max_model_calls");
      ana.run(ask);
      ana.run("SET model_cache = 'only'");
      admin.run("SET model_cache = 'only'");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> ana.rows(ask).getFirst().getFirst() != null);

      assertThat(admin.rows(ask).getFirst().getFirst())
          .as("what admin finds of ana's text")
          .isNull();
    }
  }
}
