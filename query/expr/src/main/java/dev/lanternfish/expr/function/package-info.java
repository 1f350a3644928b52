/** How functions are declared, and how a call finds its overload. */
package dev.lanternfish.expr.function;
