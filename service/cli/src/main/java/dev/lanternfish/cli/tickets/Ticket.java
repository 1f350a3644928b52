package dev.lanternfish.cli.tickets;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;

/** A row of the sample table. */
public record Ticket(
    long id,
    LocalDateTime createdAt,
    long customerId,
    String status,
    String category,
    String body) {
  public static final List<Column> COLUMNS =
      List.of(
          new Column("id", SqlType.BIGINT),
          new Column("created_at", SqlType.TIMESTAMP),
          new Column("customer_id", SqlType.BIGINT),
          new Column("status", SqlType.TEXT),
          new Column("category", SqlType.TEXT),
          new Column("body", SqlType.TEXT));

  public boolean isOpen() {
    return status.equals("open");
  }

  List<Object> values() {
    return List.of(
        id,
        createdAt.toEpochSecond(ZoneOffset.UTC) * 1_000_000,
        customerId,
        status,
        category,
        body);
  }
}
