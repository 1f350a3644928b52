/** Hash tables that number distinct keys, and spill files that split rows by key. */
package dev.lanternfish.operators.hash;
