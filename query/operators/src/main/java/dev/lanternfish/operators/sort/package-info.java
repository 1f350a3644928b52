/** Sorting, in memory and through runs on disk. */
package dev.lanternfish.operators.sort;
