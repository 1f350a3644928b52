/** The binary messages between the node that asks and the node that owns a request. */
package dev.lanternfish.calls.wire;
