package dev.lanternfish.scheduler.piece;

import com.fasterxml.jackson.annotation.JsonFilter;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.ser.PropertyWriter;
import com.fasterxml.jackson.databind.ser.impl.SimpleBeanPropertyFilter;
import com.fasterxml.jackson.databind.ser.impl.SimpleFilterProvider;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.Fragment;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * Finds where a fragment reads its statement's {@code now()}. It walks the fragment's JSON form,
 * which has every expression of every kind of node. A time that the planner has folded is a
 * constant like any other.
 */
final class TimeReads extends SimpleBeanPropertyFilter {
  private static final String FILTER = "expressions";

  @JsonFilter(FILTER)
  private interface Visited {}

  private static final ObjectMapper WALKER = Json.MAPPER.copy().addMixIn(Expr.class, Visited.class);

  private boolean found;

  private final boolean withCasts;

  private TimeReads(boolean withCasts) {
    this.withCasts = withCasts;
  }

  /** Counts any cast of text to a time, since the text may be 'now' or 'today'. */
  static boolean mayOccurIn(Fragment fragment) {
    return find(fragment, new TimeReads(true));
  }

  static boolean occurIn(Fragment fragment) {
    return find(fragment, new TimeReads(false));
  }

  private static boolean find(Fragment fragment, TimeReads reads) {
    try {
      WALKER
          .writer(new SimpleFilterProvider().addFilter(FILTER, reads))
          .writeValue(OutputStream.nullOutputStream(), fragment);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return reads.found;
  }

  @Override
  public void serializeAsField(
      Object owner, JsonGenerator out, SerializerProvider provider, PropertyWriter field)
      throws Exception {
    found = found || readsTheTime((Expr) owner);
    super.serializeAsField(owner, out, provider, field);
  }

  private boolean readsTheTime(Expr expr) {
    return switch (expr) {
      case Expr.Call call ->
          call.arguments().isEmpty()
              ? !Functions.isVolatile(call)
              : call.function().equals("age") && call.arguments().size() == 1;
      case Expr.Special cast
          when cast.form() == Expr.Form.CAST || cast.form() == Expr.Form.ASSIGN ->
          withCasts
              && category(cast.type()) == Category.DATETIME
              && category(cast.arguments().getFirst().type()) == Category.STRING;
      default -> false;
    };
  }

  private static Category category(SqlType type) {
    return Category.of(type.kind() == Kind.ARRAY ? type.elementType() : type);
  }
}
