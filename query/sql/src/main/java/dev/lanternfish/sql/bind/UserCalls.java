package dev.lanternfish.sql.bind;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.sql.UserCall;
import dev.lanternfish.sql.parse.CallPlaces;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The overload that each call of a user's function has chosen. */
final class UserCalls {
  /** The types are in the order of the call's arguments. */
  record Choice(QualifiedName written, List<SqlType> given, List<SqlType> parameters) {}

  private final IdentityHashMap<QualifiedName, Choice> choices = new IdentityHashMap<>();

  void note(QualifiedName function, Choice choice) {
    choices.put(function, choice);
  }

  /** The calls in the text that was bound, by the signature under its name as written. */
  ListMultimap<QualifiedName, UserCall> at(CallPlaces places) {
    ListMultimap<QualifiedName, UserCall> calls = ArrayListMultimap.create();
    for (CallPlaces.Place call : places.calls()) {
      if (choices.get(call.function()) instanceof Choice choice) {
        calls.put(
            choice.written(),
            new UserCall(
                call.name().start(),
                call.name().end(),
                aliasAt(call, places),
                conversions(call, choice)));
      }
    }
    return calls;
  }

  private static @Nullable Integer aliasAt(CallPlaces.Place call, CallPlaces places) {
    return places.unnamed().stream()
        .filter(item -> item.span().contains(call.name()))
        .findFirst()
        .filter(item -> ColumnNames.of(item.value()).equals(call.function().name()))
        .map(item -> item.span().end())
        .orElse(null);
  }

  private static List<UserCall.Conversion> conversions(CallPlaces.Place call, Choice choice) {
    return IntStream.range(0, call.arguments().size())
        .filter(i -> choice.given().get(i).oid() != choice.parameters().get(i).oid())
        .mapToObj(
            i ->
                new UserCall.Conversion(
                    call.arguments().get(i).start(),
                    call.arguments().get(i).end(),
                    nameOf(choice.parameters().get(i))))
        .toList();
  }

  /** The catalog's names have no length, where {@code character} means one character. */
  private static String nameOf(SqlType type) {
    return type.kind() == Kind.ARRAY
        ? nameOf(type.elementType()) + "[]"
        : type.kind().catalogName();
  }
}
