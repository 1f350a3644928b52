package dev.lanternfish.expr.function;

import dev.lanternfish.expr.Signature;
import org.jspecify.annotations.Nullable;

/** A chosen overload. Only a scalar function has a kernel. */
public record Resolved(Signature signature, @Nullable Kernel kernel) {}
