package dev.lanternfish.acceptance.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing in the tests starts these files, so this keeps them from going stale. */
class DeployFilesTest {
  private static final Path HOME = Path.of(System.getProperty("lanternfish.home"));

  @ParameterizedTest
  @ValueSource(strings = {"deploy/lanternfish@.service", "deploy/kubernetes.yaml"})
  void aNodeHasEveryOptionThatItIsGiven(String file) throws IOException {
    var node = Main.commandLine(new Main()).getSubcommands().get("node").getCommandSpec();
    var options =
        Pattern.compile("--[a-z][a-z0-9-]+").matcher(Files.readString(HOME.resolve(file)));
    assertThat(options.results().map(MatchResult::group))
        .isNotEmpty()
        .isSubsetOf(node.optionsMap().keySet());
  }

  @Test
  void theWorkflowPassesActionlint() throws Exception {
    Process lint =
        new ProcessBuilder(
                TestCluster.tool("deploy", "actionlint").toString(),
                "-shellcheck=",
                "-pyflakes=",
                HOME.resolve(".github/workflows/ci.yml").toString())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(lint.getInputStream().readAllBytes(), UTF_8)).isEmpty();
    assertThat(lint.waitFor()).isZero();
  }
}
