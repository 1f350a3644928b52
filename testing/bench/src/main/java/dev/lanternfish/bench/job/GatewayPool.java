package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.cli.demo.JobReport;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.FakeModelProcess;
import dev.lanternfish.fakemodel.FakeModelClient;
import dev.lanternfish.fakemodel.Stats;
import java.io.IOException;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Four unequal gateways that together have the benchmark's quota. The rig's own is the largest, and
 * the smallest is bound by tokens.
 */
final class GatewayPool implements AutoCloseable {
  /** What a request takes beyond its ticket's text, as measured on the reference job. */
  private static final int OTHER_TOKENS = 30;

  record Shape(String name, double share, String median, boolean byTokens) {}

  private static final Shape MAIN = new Shape("main", 0.4, "300ms", false);
  private static final Shape QUICK = new Shape("quick", 0.2, "150ms", false);
  private static final List<Shape> OTHERS =
      List.of(
          new Shape("slow", 0.3, "600ms", false), QUICK, new Shape("metered", 0.1, "400ms", true));

  /**
   * @param tokensPerMinute 0 for no limit
   */
  record Member(
      Shape shape,
      FakeModelClient service,
      RigOptions options,
      long requestsPerSecond,
      long tokensPerMinute) {
    String name() {
      return shape.name();
    }

    /** Tells the service its limits and its latency. */
    void configure() {
      service.configure(
          Map.of(
              "quota",
              requestsPerSecond,
              "median",
              shape.median(),
              "tokens_per_minute",
              tokensPerMinute,
              "token_counting",
              "usage"));
      options.configure(service);
    }

    void checkLimits(Stats stats) {
      checkState(
          stats.refused429 == 0
              && stats.maxWindow <= requestsPerSecond
              && (tokensPerMinute == 0 || stats.maxMinuteTokens <= tokensPerMinute),
          "gateway %s was over a limit",
          name());
    }

    /** The requests a second that its limits allow, at the sizes that it met. */
    double capacity(Stats stats) {
      return tokensPerMinute == 0 || stats.answered == 0
          ? (double) requestsPerSecond
          : Math.min(
              (double) requestsPerSecond,
              tokensPerMinute / 60.0 * stats.answered / (stats.inputTokens + stats.outputTokens));
    }
  }

  private final List<FakeModelProcess> processes = new ArrayList<>();
  private final List<Member> members = new ArrayList<>();

  /** Lowers the quota of the rig's gateway, and adds the others to its model. */
  void define(Rig rig, RigOptions options) throws IOException, SQLException {
    List<URI> running = options.poolGateways;
    checkArgument(
        running.isEmpty() || running.size() == OTHERS.size(), "give three gateways or none");
    try (Sql sql = rig.connect()) {
      add(sql, MAIN, rig.gateway, options);
      for (Shape shape : OTHERS) {
        if (running.isEmpty()) {
          processes.add(FakeModelProcess.start());
        }
        FakeModelClient service =
            running.isEmpty()
                ? processes.getLast().client()
                : new FakeModelClient(running.get(OTHERS.indexOf(shape)));
        add(sql, shape, service, options);
      }
    }
  }

  private void add(Sql sql, Shape shape, FakeModelClient service, RigOptions options)
      throws SQLException {
    long share = Math.round(shape.share() * options.quota);
    long requests = shape.byTokens() ? 2 * share : share;
    long tokens = shape.byTokens() ? 60 * share * (options.textBytes / 4 + OTHER_TOKENS) : 0;
    var member = new Member(shape, service, options, requests, tokens);
    member.configure();
    members.add(member);
    String settings =
        "url = %s, http = %s, requests_per_second = %d%s"
            .formatted(
                Sql.literal(service.url()),
                Sql.literal(options.http),
                requests,
                tokens == 0 ? "" : ", token_counting = 'usage', tokens_per_minute = " + tokens);
    if (sql.rows("SELECT name FROM system.gateways").contains(List.of(shape.name()))) {
      sql.run("ALTER GATEWAY %s SET (%s)".formatted(shape.name(), settings));
    } else {
      sql.run("CREATE GATEWAY %s WITH (%s)".formatted(shape.name(), settings));
      sql.run("ALTER MODEL small ADD GATEWAY " + shape.name());
    }
  }

  List<Member> members() {
    return List.copyOf(members);
  }

  /** Kills the local gateway that has a fifth of the quota, and returns its name. */
  String killOne() {
    checkState(!processes.isEmpty(), "the pool's gateways are not this command's to kill");
    processes.get(OTHERS.indexOf(QUICK)).close();
    return QUICK.name();
  }

  /** Submits the job, checks every row and every limit, and prints what each gateway did. */
  void runJob(Rig rig, String table, boolean perSecond)
      throws IOException, SQLException, InterruptedException {
    members.forEach(member -> member.service().reset());
    Duration cpuBefore = rig.cpu();
    Duration elapsed = rig.runJob(table);
    Duration cpu = rig.cpu().minus(cpuBefore);
    DigestCheck digest = rig.check(table, rig.gateway.stats(), elapsed).digest();
    double seconds = elapsed.toNanos() / 1e9;
    System.out.printf(
        "%n%s%nrows            %,d, each checked against its own ticket%n", table, digest.rows());
    double capacity = 0;
    long answered = 0;
    for (Member member : members) {
      Stats stats = member.service().stats();
      var report = new JobReport(digest, stats, Math.round(member.capacity(stats)), elapsed);
      System.out.printf(
          "%-15s %,d calls; %.1f%% of %,d a second in steady state; at most %,d in one%s%n",
          member.name(),
          stats.arrivals,
          100 * report.steadyUse(),
          report.quota(),
          stats.maxWindow,
          member.tokensPerMinute() == 0
              ? ""
              : ", and %,d of %,d tokens in a minute"
                  .formatted(stats.maxMinuteTokens, member.tokensPerMinute()));
      if (perSecond) {
        System.out.println("each second     " + stats.arrivalsPerSecond);
      }
      member.checkLimits(stats);
      capacity += member.capacity(stats);
      answered += stats.answered;
    }
    long needed = digest.distinctRequests();
    System.out.printf(
        "time            %.1f s, or %,.0f rows an hour%n", seconds, digest.rows() / seconds * 3600);
    System.out.printf("answers         %,d for %,d distinct inputs%n", answered, needed);
    System.out.printf(
        "quota use       %.1f%% of %,.0f requests a second useful from submit to commit%n",
        100 * Math.min(needed, answered) / capacity / seconds, capacity);
    if (!cpu.isZero()) {
      System.out.printf("cluster CPU     %.1f s%n", cpu.toMillis() / 1e3);
    }
  }

  @Override
  public void close() {
    processes.forEach(FakeModelProcess::close);
  }
}
