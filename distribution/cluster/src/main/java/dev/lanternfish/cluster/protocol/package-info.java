/** What nodes say to each other, the times they agree on, and their view of the outside world. */
package dev.lanternfish.cluster.protocol;
