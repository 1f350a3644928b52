package dev.lanternfish.expr.function;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Casts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One declaration of a function, such as {@code lpad(text, int4, text?) text}.
 *
 * <p>A parameter that ends in {@code ?} may be left out, and one that ends in {@code ...} repeats.
 * {@code any} takes each type as it is, {@code typed} each but a bare literal, and {@code scalar}
 * each type but an array. {@code T} and {@code T[]} stand for the common type of their arguments;
 * {@code O} is a {@code T} that has an order. Named results read {@code key:text,value:json}.
 */
public final class Overload {
  private static final Pattern DECLARATION = Pattern.compile("(.+)\\((.*)\\) (\\S+)");

  private final String name;
  private final FunctionKind kind;
  private final List<Parameter> parameters = new ArrayList<>();
  private final int required;
  private final boolean variadic;
  private final Map<String, Parameter> results = new LinkedHashMap<>();
  private final @Nullable Implementation implementation;
  private boolean isVolatile;
  private boolean strict = true;
  private boolean preferred;

  Overload(String declaration, FunctionKind kind, @Nullable Implementation implementation) {
    Matcher parts = DECLARATION.matcher(declaration);
    if (!parts.matches()) {
      throw new IllegalArgumentException(declaration);
    }
    List<String> words = Splitter.on(", ").omitEmptyStrings().splitToList(parts.group(2));
    words.forEach(
        word -> parameters.add(Parameter.parse(CharMatcher.anyOf("?.").trimTrailingFrom(word))));
    this.name = parts.group(1);
    this.kind = kind;
    this.required = (int) words.stream().filter(word -> !word.contains("?")).count();
    this.variadic = parts.group(2).endsWith("...");
    for (String column : Splitter.on(',').split(parts.group(3))) {
      int colon = column.indexOf(':');
      results.put(
          colon < 0 ? name : column.substring(0, colon),
          Parameter.parse(column.substring(colon + 1)));
    }
    this.implementation = implementation;
  }

  /** One that is only there to be chosen among others. */
  Overload(List<SqlType> types) {
    types.forEach(type -> parameters.add(new Parameter.Fixed(type)));
    this.name = "";
    this.kind = FunctionKind.SCALAR;
    this.required = types.size();
    this.variadic = false;
    this.implementation = null;
  }

  /** Declares that the function is called even when an argument is NULL. */
  public Overload seesNulls() {
    strict = false;
    return this;
  }

  /** Declares that two calls in one statement can differ, so that none is folded or shared. */
  public Overload volatileResult() {
    isVolatile = true;
    return this;
  }

  /** Declares that it is the one to take when the arguments' types leave a choice. */
  public Overload preferred() {
    preferred = true;
    return this;
  }

  boolean isPreferred() {
    return preferred;
  }

  public FunctionKind kind() {
    return kind;
  }

  String name() {
    return name;
  }

  /** One for each number of arguments, and none if it is declared only to be refused. */
  Stream<Declaration> declarations(String calledAs) {
    if (kind == FunctionKind.SCALAR && implementation == null) {
      return Stream.empty();
    }
    List<Integer> types = parameters.stream().map(Parameter::oid).toList();
    int result = results.size() > 1 ? Declaration.RECORD : results.values().iterator().next().oid();
    return IntStream.rangeClosed(required, types.size())
        .mapToObj(
            count ->
                new Declaration(
                    calledAs,
                    kind,
                    types.subList(0, count),
                    variadic && count == types.size(),
                    result,
                    isVolatile));
  }

  Parameter parameter(int index) {
    return parameters.get(Math.min(index, parameters.size() - 1));
  }

  /** This overload applied to the arguments, if implicit casts can make them fit. */
  Optional<Resolved> bind(List<SqlType> arguments) {
    if (arguments.size() < required || (arguments.size() > parameters.size() && !variadic)) {
      return Optional.empty();
    }
    List<SqlType> elements = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      parameter(i).element(arguments.get(i)).ifPresent(elements::add);
    }
    SqlType element = Casts.findCommonType(elements).map(SqlType::unbounded).orElse(null);
    if (element == null) {
      return Optional.empty();
    }
    List<SqlType> types = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      SqlType argument = arguments.get(i);
      SqlType type = parameter(i).bind(argument, element);
      if (type == null || !Casts.isImplicit(argument, type)) {
        return Optional.empty();
      }
      types.add(argument.unbounded().equals(type) ? argument : type);
    }
    List<Column> columns = new ArrayList<>();
    for (Map.Entry<String, Parameter> result : results.entrySet()) {
      SqlType type = result.getValue().bind(SqlType.UNKNOWN, element);
      if (type == null) {
        throw SqlException.unsupported("an array of arrays");
      }
      columns.add(new Column(result.getKey(), type));
    }
    return Optional.of(
        new Resolved(
            new Signature(name, kind, List.copyOf(types), List.copyOf(columns), isVolatile, strict),
            implementation));
  }
}
