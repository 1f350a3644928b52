package dev.lanternfish.bench;

import dev.lanternfish.bench.clients.ClientsBench;
import dev.lanternfish.bench.clients.PostgresBench;
import dev.lanternfish.bench.faults.CutWritesBench;
import dev.lanternfish.bench.faults.FaultsBench;
import dev.lanternfish.bench.job.AnalystsBench;
import dev.lanternfish.bench.job.AttachmentsBench;
import dev.lanternfish.bench.job.CallsBench;
import dev.lanternfish.bench.job.CoordinatorBench;
import dev.lanternfish.bench.job.DataCacheBench;
import dev.lanternfish.bench.job.EmbeddingsBench;
import dev.lanternfish.bench.job.EstimatesBench;
import dev.lanternfish.bench.job.JobBench;
import dev.lanternfish.bench.job.JoinsBench;
import dev.lanternfish.bench.job.LakeBench;
import dev.lanternfish.bench.job.NightBench;
import dev.lanternfish.bench.job.PipelineBench;
import dev.lanternfish.bench.job.ProxyBench;
import dev.lanternfish.bench.job.RefreshBench;
import dev.lanternfish.bench.job.SearchBench;
import dev.lanternfish.bench.job.ShapesBench;
import dev.lanternfish.bench.job.SharesBench;
import dev.lanternfish.bench.job.StoreRequestsBench;
import dev.lanternfish.bench.job.StormsBench;
import dev.lanternfish.bench.job.TokensBench;
import dev.lanternfish.bench.job.WaitingBench;
import dev.lanternfish.bench.job.WholeTableBench;
import dev.lanternfish.bench.sql.EverydayBench;
import dev.lanternfish.bench.sql.PoliciesBench;
import dev.lanternfish.bench.sql.SqlBench;
import dev.lanternfish.bench.sql.VectorBench;
import dev.lanternfish.bench.sql.WordsBench;
import dev.lanternfish.bench.storage.AnswersBench;
import dev.lanternfish.bench.storage.CommitsBench;
import dev.lanternfish.bench.storage.FeedBench;
import dev.lanternfish.bench.storage.StorageBench;
import dev.lanternfish.cli.Main;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The benchmarks. Each exits with an error if an answer is wrong. */
@Command(
    name = "lanternfish bench",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      JobBench.class,
      ShapesBench.class,
      ProxyBench.class,
      SearchBench.class,
      JoinsBench.class,
      WholeTableBench.class,
      TokensBench.class,
      NightBench.class,
      LakeBench.class,
      PipelineBench.class,
      CallsBench.class,
      RefreshBench.class,
      EstimatesBench.class,
      EmbeddingsBench.class,
      AttachmentsBench.class,
      StorageBench.class,
      StoreRequestsBench.class,
      DataCacheBench.class,
      FeedBench.class,
      CommitsBench.class,
      AnswersBench.class,
      AnalystsBench.class,
      SharesBench.class,
      CoordinatorBench.class,
      StormsBench.class,
      WaitingBench.class,
      SqlBench.class,
      EverydayBench.class,
      PoliciesBench.class,
      VectorBench.class,
      WordsBench.class,
      ClientsBench.class,
      PostgresBench.class,
      FaultsBench.class,
      CutWritesBench.class,
    })
public final class Bench {
  public static void main(String[] arguments) {
    System.exit(Main.commandLine(new Bench()).execute(arguments));
  }
}
