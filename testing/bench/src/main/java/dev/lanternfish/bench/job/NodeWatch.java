package dev.lanternfish.bench.job;

import static java.util.stream.Collectors.toMap;

import dev.lanternfish.bench.job.NodeCounts.Series;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.store.Requests;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Follows the counters of the nodes that run when it starts. It reads them every two seconds, so a
 * node that dies takes only its last moments' counts with it.
 */
public final class NodeWatch implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Pattern SAMPLE = Pattern.compile("(\\w+_total)\\{?(.*?)}? (\\S+)");
  private static final Pattern LABEL = Pattern.compile("(\\w+)=\"([^\"]*)\"");

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ScheduledExecutorService timer;
  private final List<Node> nodes;
  private final Map<Series, Double> totals = new ConcurrentHashMap<>();
  private final NodeCounts atStart;

  static NodeWatch of(Rig rig) throws SQLException {
    try (Sql sql = rig.connect()) {
      return new NodeWatch(sql);
    }
  }

  public NodeWatch(Sql sql) throws SQLException {
    nodes =
        sql.rows("SELECT host, http_port FROM system.nodes").stream()
            .map(row -> URI.create("http://%s:%s/metrics".formatted(row.get(0), row.get(1))))
            .map(Node::new)
            .toList();
    atStart = readAll();
    timer = Executors.newScheduledThreadPool(nodes.size(), Thread.ofVirtual().factory());
    for (Node node : nodes) {
      var _ = timer.scheduleWithFixedDelay(node::read, 0, PERIOD.toSeconds(), TimeUnit.SECONDS);
    }
  }

  public NodeCounts sinceStart() {
    return readAll().since(atStart);
  }

  private NodeCounts readAll() {
    Requests.forEach(nodes, Node::read);
    return new NodeCounts(Map.copyOf(totals));
  }

  private final class Node {
    private final HttpRequest request;
    private final Map<Series, Double> last = new HashMap<>();

    Node(URI metrics) {
      request = HttpRequest.newBuilder(metrics).timeout(TIMEOUT).build();
    }

    synchronized void read() {
      try {
        http.send(request, HttpResponse.BodyHandlers.ofString())
            .body()
            .lines()
            .map(SAMPLE::matcher)
            .filter(Matcher::matches)
            .forEach(this::add);
      } catch (IOException _) {
        // The node is down or frozen, and its earlier counts stay.
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }

    private void add(Matcher sample) {
      var series =
          new Series(
              sample.group(1),
              LABEL
                  .matcher(sample.group(2))
                  .results()
                  .collect(toMap(label -> label.group(1), label -> label.group(2))));
      double now = Double.parseDouble(sample.group(3));
      double before = last.getOrDefault(series, 0.0);
      last.put(series, now);
      // A counter that fell is that of a restarted node.
      totals.merge(series, now < before ? now : now - before, Double::sum);
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
    http.shutdownNow();
  }
}
