/** Drivers, memory budgets, streaming operators and the asynchronous call operator. */
package dev.lanternfish.exec;
