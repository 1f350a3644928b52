package dev.lanternfish.sql;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A function that the binder replaces, since workers know neither session nor catalog. */
public sealed interface CatalogFunction {
  List<SqlType> parameterTypes();

  SqlType resultType();

  /** Computed while binding, so its arguments must be constant. Values are as in {@link Values}. */
  record Computed(List<SqlType> parameterTypes, SqlType resultType, Body body)
      implements CatalogFunction {}

  /** Replaced by a SQL expression over {@code $1}, {@code $2} and so on. It may hold subqueries. */
  record Inlined(List<SqlType> parameterTypes, SqlType resultType, String expression)
      implements CatalogFunction {}

  interface Body {
    @Nullable Object apply(List<@Nullable Object> arguments);
  }
}
