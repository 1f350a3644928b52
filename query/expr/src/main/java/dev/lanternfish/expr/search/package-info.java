/** Search by words: how texts and queries are split into words, matched and scored. */
package dev.lanternfish.expr.search;
