package dev.lanternfish.cli.tickets;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.parquet.ParquetFileWriter;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Sample tickets as Parquet files of equal row counts, in the order of their ids. */
public record TicketFiles(Tickets tickets, int files) {
  private static final int PAGE_ROWS = 2048;
  private static final long ROWS_PER_FILE = 4_000_000;
  private static final List<SqlType> TYPES = Ticket.COLUMNS.stream().map(Column::type).toList();

  /** Eight files, or more for a large table. */
  public static TicketFiles of(Tickets tickets) {
    return new TicketFiles(
        tickets,
        (int) Math.min(tickets.rows(), Math.max(8, Math.ceilDiv(tickets.rows(), ROWS_PER_FILE))));
  }

  /** Writes every {@code parts}-th file, starting from number {@code part}. */
  public void write(ObjectStore out, int part, int parts) {
    IntStream.range(0, files).filter(file -> file % parts == part).boxed().toList().parallelStream()
        .forEach(file -> write(out, file));
  }

  private void write(ObjectStore out, int file) {
    long end = tickets.rows() * (file + 1) / files;
    try (var writer =
        new ParquetFileWriter(
            out.createOrReplace("tickets-%05d.parquet".formatted(file)),
            TableSchema.ofColumns(Ticket.COLUMNS))) {
      for (long id = tickets.rows() * file / files; id < end; id += PAGE_ROWS) {
        writer.append(
            Values.page(
                TYPES,
                LongStream.range(id, Math.min(end, id + PAGE_ROWS))
                    .mapToObj(tickets::get)
                    .map(Ticket::values)
                    .toList()));
      }
      writer.finish();
    }
  }
}
