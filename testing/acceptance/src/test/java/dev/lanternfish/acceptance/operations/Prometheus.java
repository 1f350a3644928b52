package dev.lanternfish.acceptance.operations;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.LocalPorts;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A real Prometheus on loopback, which scrapes and evaluates each second. */
final class Prometheus implements AutoCloseable {
  private final Process process;
  private final Path log;
  private final String address;

  Prometheus(Path dir, String rules, List<String> targets) throws IOException {
    Files.writeString(dir.resolve("rules.yml"), rules);
    Files.write(
        dir.resolve("prometheus.yml"),
        Json.write(
            Map.of(
                "global", Map.of("scrape_interval", "1s", "evaluation_interval", "1s"),
                "rule_files", List.of("rules.yml"),
                "scrape_configs",
                    List.of(
                        Map.of(
                            "job_name",
                            "lanternfish",
                            "static_configs",
                            List.of(Map.of("targets", targets)))))));
    address = "127.0.0.1:" + LocalPorts.reserve(1);
    log = dir.resolve("prometheus.log");
    process =
        new ProcessBuilder(
                TestCluster.tool("deploy", "prometheus").toString(),
                "--web.listen-address=" + address)
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
  }

  /** One label of each series that the expression gives now. None until Prometheus is up. */
  List<String> labels(String expression, String label) throws IOException, InterruptedException {
    String output = Files.readString(log);
    checkState(process.isAlive(), "Prometheus stopped: %s", output);
    if (!output.contains("ready to receive")) {
      return List.of();
    }
    String query = URLEncoder.encode(expression, StandardCharsets.UTF_8);
    String reply =
        Deployment.get(URI.create("http://" + address + "/api/v1/query?query=" + query)).body();
    return Json.MAPPER.readTree(reply).findValuesAsText(label);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
