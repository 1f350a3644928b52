/** The control plane of one node, as a state machine over an environment. */
package dev.lanternfish.cluster.node;
