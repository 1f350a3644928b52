package dev.lanternfish.expr.value;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.expr.value.JsonText.Shape;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds things in valid JSON, on its UTF-8. What it returns may be a view of that. */
public final class JsonSearch {
  private static final Pattern INDEX = Pattern.compile("\\s*+(?:\\+(?!-))?(-?\\d++)");

  private JsonSearch() {}

  public static Shape shape(Slice json) {
    int first = 0;
    while (json.getByte(first) <= ' ') {
      first++;
    }
    return Shape.startingWith((char) json.getByte(first));
  }

  /** As {@link JsonText#unquote}. */
  public static @Nullable Slice unquote(Slice json) {
    return switch (shape(json)) {
      case NULL -> null;
      case STRING ->
          json.indexOfByte((byte) '\\') < 0
              ? json.slice(1, json.length() - 2)
              : Slices.utf8Slice(JsonText.decode(json.toStringUtf8()));
      default -> json;
    };
  }

  /** Of equal keys the last counts, so only where keys are unique does the first end the search. */
  public static @Nullable Slice member(Slice json, Slice key, boolean unique) {
    Slice last = null;
    if (shape(json) == Shape.OBJECT) {
      for (JsonCursor part = new JsonCursor(json); (last == null || !unique) && part.next(); ) {
        last = part.hasKey(key) ? part.value() : last;
      }
    }
    return last;
  }

  /** None if it is no array. */
  public static List<Slice> elements(Slice json) {
    List<Slice> elements = new ArrayList<>();
    if (shape(json) == Shape.ARRAY) {
      for (JsonCursor part = new JsonCursor(json); part.next(); ) {
        CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
        elements.add(part.value());
      }
    }
    return elements;
  }

  /** A negative index counts from the end. */
  public static @Nullable Slice element(List<Slice> elements, int index) {
    int position = index < 0 ? index + elements.size() : index;
    return position >= 0 && position < elements.size() ? elements.get(position) : null;
  }

  /** A path's step as an index, which may have a sign and leading space, or null if it is none. */
  public static @Nullable Integer index(String step) {
    Matcher number = INDEX.matcher(step);
    return number.matches() ? Ints.tryParse(number.group(1)) : null;
  }

  /** Where keys may repeat, the last of the values that the path leads to counts. */
  public static @Nullable Slice follow(Slice json, List<?> path, boolean unique) {
    List<Slice> found =
        List.of(path.isEmpty() ? Slices.utf8Slice(json.toStringUtf8().strip()) : json);
    for (Object step : path) {
      if (found.isEmpty() || !(step instanceof String key)) {
        return null;
      }
      List<Slice> next = new ArrayList<>(1);
      found.forEach(value -> descend(value, key, unique, next));
      found = next;
    }
    return found.isEmpty() ? null : found.getLast();
  }

  private static void descend(Slice json, String step, boolean unique, List<Slice> found) {
    if (shape(json) == Shape.OBJECT) {
      Slice key = Slices.utf8Slice(step);
      for (JsonCursor part = new JsonCursor(json); (found.isEmpty() || !unique) && part.next(); ) {
        if (part.hasKey(key)) {
          CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
          found.add(part.value());
        }
      }
    } else if (index(step) instanceof Integer index
        && element(elements(json), index) instanceof Slice element) {
      found.add(element);
    }
  }

  /** Whether one of a jsonb object's keys, an array's strings, or a string itself passes a test. */
  public static boolean anyKey(Slice jsonb, Predicate<Slice> test) {
    Shape shape = shape(jsonb);
    for (JsonCursor part = new JsonCursor(jsonb); part.next(); ) {
      Slice key = shape == Shape.OBJECT ? part.key() : part.string();
      if (key != null && test.test(key)) {
        return true;
      }
    }
    return shape == Shape.STRING && test.test(requireNonNull(unquote(jsonb)));
  }

  /** Only at the top does an array contain a bare scalar. */
  public static boolean contains(Slice outer, Slice inner) {
    return shape(outer) == Shape.ARRAY && !shape(inner).isContainer()
        ? hasPart(outer, Slices.EMPTY_SLICE, inner)
        : containsAlike(outer, inner);
  }

  private static boolean containsAlike(Slice outer, Slice inner) {
    Shape shape = shape(outer);
    if (shape != shape(inner)) {
      return false;
    }
    if (!shape.isContainer()) {
      // Only a number has two spellings in a jsonb, and only with a point.
      boolean respelled =
          shape == Shape.NUMBER
              && (outer.indexOfByte((byte) '.') >= 0 || inner.indexOfByte((byte) '.') >= 0);
      return respelled
          ? JsonText.compare(outer.toStringUtf8(), inner.toStringUtf8()) == 0
          : outer.equals(inner);
    }
    for (JsonCursor wanted = new JsonCursor(inner); wanted.next(); ) {
      if (!hasPart(outer, wanted.key(), wanted.value())) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasPart(Slice outer, Slice key, Slice value) {
    for (JsonCursor part = new JsonCursor(outer); part.next(); ) {
      if (part.hasKey(key)) {
        CancellationCheck.spend(value.length());
        boolean found = containsAlike(part.value(), value);
        if (found || key.length() > 0) {
          return found;
        }
      }
    }
    return false;
  }
}
