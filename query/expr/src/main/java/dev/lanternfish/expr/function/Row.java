package dev.lanternfish.expr.function;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.value.Zones;
import io.airlift.slice.Slice;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arguments of one call. The typed accessors are for arguments that are not NULL. */
public final class Row {
  private final Kernel.Batch batch;
  private final int position;

  /** Each argument is decoded once, however often a function asks for it. */
  private final @Nullable Object[] decoded;

  public Row(Kernel.Batch batch, int position) {
    this.batch = batch;
    this.position = position;
    this.decoded = new Object[count()];
  }

  public Kernel.Batch batch() {
    return batch;
  }

  public int position() {
    return position;
  }

  public int count() {
    return batch.arguments().size();
  }

  public SqlType type(int index) {
    return batch.argument(index).type();
  }

  public ZoneId zone() {
    return batch.context().timeZone();
  }

  /** The zone that an optional argument names, or else the session's. */
  public ZoneId zone(int index) {
    return index < count() ? Zones.ofArgument(text(index)) : zone();
  }

  public @Nullable Object nullable(int index) {
    if (decoded[index] == null) {
      decoded[index] = batch.argument(index).get(position);
    }
    return decoded[index];
  }

  public Object value(int index) {
    return requireNonNull(nullable(index));
  }

  public boolean bool(int index) {
    return (Boolean) value(index);
  }

  /** An argument of type integer or smallint. */
  public int integer(int index) {
    return (int) whole(index);
  }

  /** An integer of any width, a date, a time or a timestamp. */
  public long whole(int index) {
    return (Long) value(index);
  }

  public double real(int index) {
    return (Double) value(index);
  }

  public BigDecimal numeric(int index) {
    return (BigDecimal) value(index);
  }

  public String text(int index) {
    return (String) value(index);
  }

  /** A text as it is stored, for a set-returning function or under {@link Kernel#onUtf8}. */
  public Slice utf8(int index) {
    return batch.argument(index).bytes().slice(position);
  }

  /** An optional argument. */
  public String text(int index, String absent) {
    return index < count() ? text(index) : absent;
  }

  public byte[] bytes(int index) {
    return Values.encode(value(index)).getBytes();
  }

  public Interval interval(int index) {
    return (Interval) value(index);
  }

  public List<?> array(int index) {
    return (List<?>) value(index);
  }
}
