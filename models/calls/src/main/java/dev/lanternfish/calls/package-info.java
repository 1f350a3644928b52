/** Routing, sharing, storing, queueing and hedging of model calls. */
package dev.lanternfish.calls;
