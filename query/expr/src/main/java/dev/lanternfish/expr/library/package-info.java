/** The built-in functions, one family to a class. */
package dev.lanternfish.expr.library;
