/** The coordinator that decides who is a member and who holds which part of each quota. */
package dev.lanternfish.cluster.leader;
