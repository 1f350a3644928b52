package dev.lanternfish.bench.job;

import com.google.common.collect.Maps;
import com.google.common.primitives.Doubles;
import dev.lanternfish.cli.demo.OvernightJob.Extent;
import dev.lanternfish.cli.demo.OvernightJob.Variant;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.fakemodel.FakeModelClient;
import dev.lanternfish.server.NodeMemory;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import dev.lanternfish.store.S3Settings;
import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cluster, gateway and tickets of a benchmark. The defaults are the reference job. */
public final class RigOptions {
  @Option(names = "--rows", description = "Tickets in the table.")
  long rows = 1_500_000;

  @Option(names = "--months", description = "The months they span. The job takes the last.")
  int months = 1;

  @Option(
      names = "--placement",
      description =
          "${COMPLETION-CANDIDATES}. With ONE_HOT_FILE the job reads the eight files in place, and takes the open tickets.")
  Tickets.Placement placement = Tickets.Placement.NATURAL;

  @Option(names = "--repeats", description = "The share of tickets that repeat another.")
  double repeats = 0.3;

  @Option(
      names = "--short-history",
      description = "Only a few words in tickets before the last month.")
  boolean shortHistory;

  @Option(names = "--text-bytes", description = "The mean length of a ticket's text.")
  int textBytes = Tickets.USUAL_TEXT_BYTES;

  @Option(names = "--join", description = "The job joins each ticket to a table of 1,000 rows.")
  boolean join;

  @Option(names = "--agreement", description = "Below 1, a learned proxy may choose labels.")
  double agreement = 1;

  @Option(names = "--difficulty", description = "The fake model's. With a proxy, 0 means hard.")
  double difficulty;

  @Option(names = "--answer-tokens", description = "The mean length of a summary.")
  int answerTokens;

  @Option(names = "--seed", description = "New on each run unless given.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--workers")
  int workers = 8;

  @Option(names = "--coordinators")
  int coordinators = 1;

  @Option(names = "--worker-memory")
  NodeMemory workerMemory = NodeMemory.parse("2g");

  @Option(names = "--coordinator-memory", description = "Not with --nodes-of.")
  NodeMemory coordinatorMemory = NodeMemory.parse("1g");

  @Option(
      names = "--minio",
      description = "The MinIO program, to hold a local cluster's store. Not with --nodes-of.")
  @Nullable Path minio;

  @Option(names = "--quota", description = "Requests a second.")
  long quota = 15_000;

  @Option(names = "--tokens-per-minute", description = "A token limit as well.")
  long tokensPerMinute;

  @Option(names = "--token-counting", description = "The rule for that limit, on both sides.")
  @Nullable String tokenCounting;

  @Option(names = "--requests-per-minute", description = "A limit for each minute as well.")
  long requestsPerMinute;

  @Option(names = "--max-in-flight", description = "A limit on open requests as well.")
  long maxInFlight;

  @Option(names = "--http", description = "1.1 or 2.")
  String http = "2";

  @Option(names = "--pack-rows")
  int packRows = 1;

  @Option(
      names = "--gateway",
      description =
          "The URL of a running service with the fake model's answers, /stats, /reset and /config.")
  @Nullable URI gateway;

  @Option(
      names = "--pool-gateways",
      split = ",",
      description = "The URLs of three more such services, for a pool's other gateways.")
  List<URI> poolGateways = List.of();

  @Option(
      names = "--behavior",
      description = "An option of the model service, such as tail_share=0.")
  Map<String, String> behavior = new LinkedHashMap<>();

  @Option(
      names = "--connect",
      description =
          "The JDBC URL of a running, empty cluster, instead of a local one. PGPASSWORD holds admin's password.")
  @Nullable String connect;

  @Option(
      names = "--store",
      description = "That cluster's store, for a benchmark that writes to it. AWS_* hold its keys.")
  @Nullable String store;

  @Option(names = "--s3-endpoint", description = "The URL of that store's server.")
  @Nullable URI s3Endpoint;

  @Option(
      names = "--files",
      description =
          "Where 'lanternfish tickets' wrote this table, for a cluster that cannot read local files.")
  @Nullable String files;

  @Option(
      names = "--load-by-tens",
      paramLabel = "<count>",
      description =
          "The number of those files. Each ten get their own INSERT, which leaves the table in many more files.")
  int filesByTens;

  @Option(
      names = "--prepared",
      description = "The running cluster already has the table and the model.")
  boolean prepared;

  @Option(names = "--keep-logs", description = "A directory to copy the local nodes' logs to.")
  @Nullable Path keepLogs;

  @Option(
      names = "--nodes-of",
      description =
          "Another checkout, whose launcher starts the local cluster. No node may restart.")
  @Nullable Path nodesOf;

  Extent extent = Extent.LAST_MONTH;

  Tickets tickets() {
    return new Tickets(
        rows, seed, Tickets.previousMonth(), months, repeats, placement, shortHistory, textBytes);
  }

  /** Opens the store of a cluster that was already running. */
  ObjectStore openStore() {
    return ObjectStores.open(
        Objects.requireNonNull(store, "--store is not given"),
        new S3Settings(s3Endpoint, System.getenv()));
  }

  void configure(FakeModelClient gateway) {
    // Only what differs from the defaults, which any service with the same answers has.
    if (variant().difficulty() > 0) {
      gateway.configure(Map.of("difficulty", variant().difficulty()));
    }
    if (answerTokens > 0) {
      gateway.configure(Map.of("answer_tokens", answerTokens));
    }
    gateway.configure(
        Maps.transformValues(
            behavior, text -> Doubles.tryParse(text) instanceof Double number ? number : text));
  }

  Variant variant() {
    boolean hard = agreement < 1 && difficulty == 0;
    return new Variant(join, agreement, hard ? Variant.HARD : difficulty, answerTokens);
  }
}
