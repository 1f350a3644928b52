package dev.lanternfish.engine.session;

import com.google.common.collect.Maps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A session's prepared statements, or its portals, by name. The empty name may be used anew. */
final class Registry<T> {
  private static final int MAX_ENTRIES = 10_000;

  private record Numbered<T>(long number, T value) {}

  private final String noun;
  private final SqlState missing;
  private final SqlState duplicate;
  private final Consumer<T> onRemoval;
  private final Map<String, Numbered<T>> entries = new HashMap<>();
  private long added;

  Registry(String noun, SqlState missing, SqlState duplicate, Consumer<T> onRemoval) {
    this.noun = noun;
    this.missing = missing;
    this.duplicate = duplicate;
    this.onRemoval = onRemoval;
  }

  void add(String name, T entry) {
    if (name.isEmpty()) {
      remove(name);
    } else if (entries.containsKey(name)) {
      throw new SqlException(duplicate, noun + " \"" + name + "\" already exists");
    } else if (entries.size() >= MAX_ENTRIES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have at most " + MAX_ENTRIES + " " + noun + "s");
    }
    entries.put(name, new Numbered<>(++added, entry));
  }

  long added() {
    return added;
  }

  /** Removes what came after {@link #added} gave this count, unless it is to stay. */
  void removeAfter(long count, Predicate<T> stays) {
    List.copyOf(
            Maps.filterValues(
                    entries, entry -> entry.number() > count && !stays.test(entry.value()))
                .keySet())
        .forEach(this::remove);
  }

  void removeIf(Predicate<T> goes) {
    removeAfter(0, goes.negate());
  }

  Stream<T> values() {
    return valuesAfter(0);
  }

  /** What came after {@link #added} gave this count. */
  Stream<T> valuesAfter(long count) {
    return entries.values().stream().filter(entry -> entry.number() > count).map(Numbered::value);
  }

  T get(String name) {
    Numbered<T> entry = entries.get(name);
    if (entry == null) {
      throw new SqlException(missing, noun + " \"" + name + "\" does not exist");
    }
    return entry.value();
  }

  void remove(String name) {
    Numbered<T> entry = entries.remove(name);
    if (entry != null) {
      onRemoval.accept(entry.value());
    }
  }

  /** Removes one entry, which must exist, or with null all of them. */
  void close(@Nullable String name) {
    if (name == null) {
      removeIf(_ -> true);
    } else {
      get(name);
      remove(name);
    }
  }
}
