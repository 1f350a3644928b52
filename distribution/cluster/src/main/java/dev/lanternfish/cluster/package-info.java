/** Membership, the leader, quota permits and statement leases. */
package dev.lanternfish.cluster;
