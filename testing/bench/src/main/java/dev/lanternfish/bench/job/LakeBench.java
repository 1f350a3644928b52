package dev.lanternfish.bench.job;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The overnight job from a catalog's table to a new one there, against the same on our own. */
@Command(
    name = "lake",
    description = "Run the overnight job in an Iceberg catalog, and on our tables.")
public final class LakeBench implements Callable<Integer> {
  @Mixin RigOptions options;

  @Option(names = "--pairs", description = "Timed runs of each, in turn, after one that warms up.")
  int pairs = 2;

  @Override
  public Integer call() throws Exception {
    var server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    Path warehouse = Files.createTempDirectory("lake");
    try (Rig rig = new Rig(options);
        Sql sql = rig.connect()) {
      serve(server, warehouse);
      sql.run(
          "CREATE CATALOG lake WITH (type = 'iceberg_rest', uri = 'http://127.0.0.1:%d', locations = '%s/{namespace}/{table}')"
              .formatted(server.getURI().getPort(), warehouse));
      sql.run(
          "CREATE TABLE lake.support.tickets WITH (partitioning = 'month(created_at)') AS TABLE tickets");
      var _ = run(rig, sql, "lake.support", "warm_up");
      double own = 0;
      double lake = 0;
      for (int i = 0; i < pairs; i++) {
        own += run(rig, sql, "public", "own_" + i);
        lake += run(rig, sql, "lake.support", "lake_" + i);
      }
      System.out.printf(
          "lake to lake takes %.1f%% of the time on our own tables%n", 100 * lake / own);
    } finally {
      server.stop();
      MoreFiles.deleteRecursively(warehouse, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return 0;
  }

  private static void serve(Server server, Path warehouse) throws Exception {
    // It logs a stack trace for each table that is not found.
    ((Logger) LoggerFactory.getLogger(RESTCatalogServlet.class)).setLevel(Level.OFF);
    var catalog = new InMemoryCatalog();
    catalog.initialize("lake", Map.of("warehouse", "file://" + warehouse));
    catalog.createNamespace(Namespace.of("support"));
    var context = new ServletContextHandler();
    context.addServlet(new RESTCatalogServlet(new RESTCatalogAdapter(catalog)), "/*");
    server.setHandler(context);
    server.start();
  }

  /** Returns the seconds from SUBMIT to the commit, with no answer stored before. */
  private static double run(Rig rig, Sql sql, String schema, String name) throws SQLException {
    var job =
        new OvernightJob(
            rig.job.tickets(), schema + ".tickets", rig.job.extent(), rig.job.variant());
    sql.run("CLEAR MODEL CACHE");
    rig.gateway.reset();
    long start = System.nanoTime();
    sql.run("SUBMIT JOB " + name + " AS " + job.statement(schema + "." + name));
    sql.run("WAIT FOR JOB " + name);
    Duration elapsed = Duration.ofNanos(System.nanoTime() - start);
    var stats = rig.gateway.stats();
    double seconds = rig.check(schema + "." + name, stats, elapsed).seconds();
    System.out.printf("%-8s %.2f s, %,d requests%n", name, seconds, stats.arrivals);
    return seconds;
  }
}
