package dev.lanternfish.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.cli.tickets.TicketFiles;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import dev.lanternfish.store.S3Settings;
import java.net.URI;
import java.time.YearMonth;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "tickets",
    description = "Write sample support tickets as Parquet files.",
    sortOptions = false)
final class TicketsCommand implements Runnable {
  @Option(names = "--rows", required = true, description = "How many tickets.")
  long rows;

  @Option(names = "--out", required = true, description = "A directory or s3://bucket/prefix.")
  String out;

  @Option(names = "--seed", description = "The same options and seed give the same tickets.")
  long seed = 1;

  @Option(names = "--months", description = "How many months they span.")
  int months = 12;

  @Option(names = "--last-month", description = "The month of the newest tickets.")
  YearMonth lastMonth = Tickets.previousMonth();

  @Option(names = "--repeats", description = "The share whose text repeats another's.")
  double repeats = 0.3;

  @Option(
      names = "--placement",
      description = "Where the open tickets lie: ${COMPLETION-CANDIDATES}.")
  Tickets.Placement placement = Tickets.Placement.NATURAL;

  /**
   * Saves disk and time for a very large table. It is off, since scans of old months are then
   * unlike real ones. Turn it on for billions of rows. Its gain was not measured, and it has no
   * journal entry.
   */
  @Option(
      names = "--short-history",
      description = "Give tickets before the last month only a few words.")
  boolean shortHistory;

  @Option(
      names = "--files",
      description =
          "How many files. By default each has 4 million rows, and there are at least eight.")
  @Nullable Integer fileCount;

  @Option(names = "--parts", description = "How many machines share the writing.")
  int parts = 1;

  @Option(names = "--part", description = "Which of them this is, from 0.")
  int part;

  @Option(names = "--s3-endpoint", description = "The URL of an S3-compatible store.")
  @Nullable URI s3Endpoint;

  @Option(names = "--text-bytes", description = "The mean length of a ticket's text.")
  int textBytes = Tickets.USUAL_TEXT_BYTES;

  @Override
  public void run() {
    checkArgument(part >= 0 && part < parts, "--part must be from 0 to one less than --parts");
    checkArgument(
        fileCount == null || (fileCount >= 1 && fileCount <= rows),
        "--files must be from 1 to --rows");
    var tickets =
        new Tickets(rows, seed, lastMonth, months, repeats, placement, shortHistory, textBytes);
    TicketFiles files =
        fileCount == null ? TicketFiles.of(tickets) : new TicketFiles(tickets, fileCount);
    try (ObjectStore store = ObjectStores.open(out, new S3Settings(s3Endpoint, System.getenv()))) {
      files.write(store, part, parts);
    }
  }
}
