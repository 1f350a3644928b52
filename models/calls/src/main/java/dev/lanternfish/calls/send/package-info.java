/** Turns at a gateway: the fair queue, permits, budgets, and one bill for each request. */
package dev.lanternfish.calls.send;
