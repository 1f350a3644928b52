package dev.lanternfish.expr.function;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.lanternfish.core.type.SqlType;
import java.util.List;

/** A set of declared functions. It is filled once, and then only read. */
public final class Library {
  private final ListMultimap<String, Overload> overloads = ArrayListMultimap.create();

  private record Use(String name, List<SqlType> arguments) {}

  /** Each rule of the planner, and each round of a recursion, resolves the same calls again. */
  private final Cache<Use, Resolved> recent = CacheBuilder.newBuilder().maximumSize(2_000).build();

  /** Declares a scalar function that works a row at a time. {@link Overload} gives the notation. */
  public Overload add(String declaration, RowFunction function) {
    return addKernel(declaration, Kernel.byRow(function));
  }

  public Overload addKernel(String declaration, Kernel kernel) {
    return put(new Overload(declaration, FunctionKind.SCALAR, kernel));
  }

  public void addAggregate(FunctionKind kind, String declaration, Implementation aggregate) {
    put(new Overload(declaration, kind, aggregate).seesNulls());
  }

  /** Declares window functions, which an operator computes. */
  public void declareWindow(String... declarations) {
    for (String declaration : declarations) {
      put(new Overload(declaration, FunctionKind.WINDOW, null).seesNulls());
    }
  }

  /** Declares a scalar function that fails with 0A000 when a call resolves to it. */
  public void refuse(String declaration) {
    put(new Overload(declaration, FunctionKind.SCALAR, null));
  }

  /** Gives every overload of a function a second name. */
  public void alias(String alias, String name) {
    overloads.putAll(alias, List.copyOf(overloads.get(name)));
  }

  public Overload addSet(String declaration, SetFunction function) {
    return put(new Overload(declaration, FunctionKind.SET_RETURNING, function));
  }

  public List<Overload> overloads(String name) {
    return overloads.containsKey(name) ? overloads.get(name) : List.of();
  }

  public List<Declaration> declarations() {
    return overloads.entries().stream()
        .flatMap(named -> named.getValue().declarations(named.getKey()))
        .toList();
  }

  public Resolved resolve(String name, List<SqlType> arguments) {
    Use use = new Use(name, List.copyOf(arguments));
    Resolved resolved = recent.getIfPresent(use);
    if (resolved == null) {
      resolved = new Resolution(name, use.arguments).choose(overloads(name));
      recent.put(use, resolved);
    }
    return resolved;
  }

  private Overload put(Overload overload) {
    overloads.put(overload.name(), overload);
    return overload;
  }
}
