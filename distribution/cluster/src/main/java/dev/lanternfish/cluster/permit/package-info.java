/** The owner's side of a quota. */
package dev.lanternfish.cluster.permit;
