/** Operators that hold no more than the page they are working on. */
package dev.lanternfish.exec.stream;
