/**
 * The fault check. Clients load a cluster while it suffers faults and write down what they see; the
 * rules then compare that, and what reached the gateway, with each promise.
 */
package dev.lanternfish.bench.faults;
