/** Makes texts ready for a model: without markup and quotations, counted, and in chunks. */
package dev.lanternfish.expr.text;
