package dev.lanternfish.bench.faults;

import com.google.common.base.Stopwatch;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.tables.TableWork;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Catches a coordinator in the middle of some work on a table, which its metrics show. */
final class Ambush {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private Ambush() {}

  /** Waits until one of the nodes is at such work, and returns that one at once. */
  static LocalNode await(TableWork work, List<LocalNode> nodes, Function<LocalNode, String> address)
      throws IOException, InterruptedException {
    Pattern busy =
        Pattern.compile("lanternfish_table_work\\{kind=\"%s\"} [1-9]".formatted(work.label()));
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (var waited = Stopwatch.createStarted(); waited.elapsed().compareTo(PATIENCE) < 0; ) {
        for (LocalNode node : nodes) {
          URI metrics =
              URI.create(
                  "http://%s:%d/metrics".formatted(address.apply(node), node.status().httpPort()));
          var request = HttpRequest.newBuilder(metrics).timeout(PATIENCE).build();
          if (busy.matcher(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
              .find()) {
            return node;
          }
        }
        Thread.sleep(5);
      }
    }
    throw new IllegalStateException("no coordinator was seen in a " + work.label());
  }
}
