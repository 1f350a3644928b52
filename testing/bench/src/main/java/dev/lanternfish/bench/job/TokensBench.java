package dev.lanternfish.bench.job;

import dev.lanternfish.cli.demo.JobReport;
import dev.lanternfish.fakemodel.Stats;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The overnight job as it meets a real gateway: long rows, slow answers, a token limit, distance.
 */
@Command(
    name = "tokens",
    description = "Run the job with a join under a token limit, beside analysts.")
public final class TokensBench implements Callable<Integer> {
  @Mixin RigOptions options = realNight();

  @Option(names = "--analysts", description = "Connected users, who each ask once a minute.")
  int analysts = 300;

  @Option(names = "--per-second", description = "Print the tokens of each second.")
  boolean perSecond;

  private static RigOptions realNight() {
    RigOptions night = new RigOptions();
    night.rows = 3_000_000;
    night.textBytes = 4000;
    night.join = true;
    night.answerTokens = 50;
    night.tokensPerMinute = 600_000_000;
    night.tokenCounting = "usage";
    return night;
  }

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException, ExecutionException {
    options.behavior.putIfAbsent("per_output_token", "54ms");
    options.behavior.putIfAbsent("round_trip", "80ms");
    try (Rig rig = new Rig(options)) {
      Analysts.createUsers(rig, analysts);
      Analysts beside = new Analysts(rig, analysts, Duration.ofMinutes(1), Map.of());
      rig.gateway.reset();
      Duration elapsed = rig.runJob("digest");
      Stats stats = rig.gateway.stats();
      Analysts.Waits waits = beside.finish();
      JobReport report = rig.check("digest", stats, elapsed);

      double billed = (double) stats.inputTokens + stats.outputTokens;
      double needed = billed * Math.min(1, (double) stats.distinctAnswered / stats.rowsAnswered);
      double limit = 60 * needed / options.tokensPerMinute;
      if (perSecond) {
        System.out.println("each second     " + stats.tokensPerSecond);
      }
      System.out.print(report.format(stats.bill));
      System.out.println("analysts        " + waits);
      System.out.printf(
          "busiest minute  %,d of %,d tokens%n", stats.maxMinuteTokens, options.tokensPerMinute);
      System.out.printf(
          "physical limit  %.1f s; took %.1f s, or %.3f times%n",
          limit, report.seconds(), report.seconds() / limit);
    }
    return 0;
  }
}
