/** Statement leases: the coordinator's side and the holder's. */
package dev.lanternfish.cluster.lease;
