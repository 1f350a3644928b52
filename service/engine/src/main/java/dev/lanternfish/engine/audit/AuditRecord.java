package dev.lanternfish.engine.audit;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One row of the store of records. A column that is not set is NULL. */
public final class AuditRecord {
  public enum Event {
    LOGIN,
    /** A failed login, or a statement that lacked a privilege. */
    REFUSAL,
    /** A statement about roles or privileges. */
    GRANT,
    STATEMENT
  }

  /** The stored columns. A change to them needs a migration. */
  public enum Field {
    AT(SqlType.TIMESTAMPTZ),
    USER_ID(SqlType.BIGINT),
    USER_NAME(SqlType.TEXT),
    EVENT(SqlType.TEXT),
    CLIENT(SqlType.TEXT),
    COORDINATOR(SqlType.TEXT),
    QUERY_ID(SqlType.TEXT),
    SQL(SqlType.TEXT),
    RELATIONS(SqlType.arrayOf(SqlType.TEXT)),
    MODELS(SqlType.arrayOf(SqlType.TEXT)),
    STATE(SqlType.TEXT),
    ERROR_CODE(SqlType.TEXT),
    ERROR(SqlType.TEXT),
    JOB(SqlType.TEXT),
    QUERY_TAG(SqlType.TEXT),
    STARTED_AT(SqlType.TIMESTAMPTZ),
    ENDED_AT(SqlType.TIMESTAMPTZ),
    ROWS(SqlType.BIGINT),
    ROWS_DONE(SqlType.BIGINT),
    PROGRESS(SqlType.DOUBLE),
    ESTIMATED_CALLS(SqlType.BIGINT),
    CALLS(SqlType.BIGINT),
    RETRIES(SqlType.BIGINT),
    HEDGES(SqlType.BIGINT),
    SHARED_CALLS(SqlType.BIGINT),
    CACHE_HITS(SqlType.BIGINT),
    INPUT_TOKENS(SqlType.BIGINT),
    OUTPUT_TOKENS(SqlType.BIGINT),
    COST(SqlType.DOUBLE),
    FAILED_ROWS(SqlType.BIGINT),
    FAILURE_REASONS(SqlType.TEXT),
    BUFFERED_BYTES(SqlType.BIGINT);

    @SuppressWarnings("ImmutableEnumChecker")
    private final SqlType type;

    Field(SqlType type) {
      this.type = type;
    }

    private Object fromJson(Object value) {
      if (type.equals(SqlType.DOUBLE)) {
        return Json.MAPPER.convertValue(value, Double.class);
      }
      return value instanceof Number number ? number.longValue() : value;
    }

    public Column column() {
      return new Column(name().toLowerCase(Locale.ROOT), type);
    }
  }

  private static final int MAX_TEXT_LENGTH = 20_000;

  static final ImmutableSet<Field> USAGE =
      Sets.immutableEnumSet(EnumSet.range(Field.CALLS, Field.COST));

  private final Map<Field, @Nullable Object> values = new EnumMap<>(Field.class);

  public AuditRecord(Event event, String user, long userId) {
    with(Field.AT, Instant.now())
        .with(Field.EVENT, event)
        .with(Field.USER_NAME, user)
        .with(Field.USER_ID, userId);
  }

  /** From the result of {@link #values} as JSON, which does not keep the types of numbers. */
  AuditRecord(Map<Field, Object> stored) {
    stored.forEach((field, value) -> values.put(field, field.fromJson(value)));
  }

  public AuditRecord copy() {
    var copy = new AuditRecord(Map.of());
    copy.values.putAll(values);
    return copy;
  }

  @CanIgnoreReturnValue
  public AuditRecord with(Field field, @Nullable Object value) {
    values.put(
        field,
        switch (value) {
          case Instant time -> ChronoUnit.MICROS.between(Instant.EPOCH, time);
          case Enum<?> choice -> choice.name().toLowerCase(Locale.ROOT);
          case String text -> Strings.emptyToNull(Ascii.truncate(text, MAX_TEXT_LENGTH, "..."));
          case null, default -> value;
        });
    return this;
  }

  /** Without the usage that another record of the statement has, so that sums stay right. */
  AuditRecord minusUsageOf(AuditRecord other) {
    AuditRecord rest = copy();
    for (Field field : USAGE) {
      if (values.get(field) instanceof Long all && other.values.get(field) instanceof Long part) {
        rest.with(field, all - part);
      } else if (values.get(field) instanceof Double all
          && other.values.get(field) instanceof Double part) {
        rest.with(field, all - part);
      }
    }
    return rest;
  }

  Map<Field, Object> values() {
    return ImmutableMap.copyOf(Maps.filterValues(values, Objects::nonNull));
  }

  List<@Nullable Object> row() {
    return Arrays.stream(Field.values()).<@Nullable Object>map(values::get).toList();
  }

  /** Roughly the heap that it takes. */
  long bytes() {
    return values.values().stream()
        .mapToLong(value -> value instanceof String text ? 48 + text.length() : 24)
        .sum();
  }
}
