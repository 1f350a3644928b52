/** Membership, the keeper, quota permits and statement leases. */
package dev.lanternfish.cluster;
