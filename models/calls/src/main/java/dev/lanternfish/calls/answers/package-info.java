/** Answers that were paid for: on the owner's disk, and copied to the store for the next owner. */
package dev.lanternfish.calls.answers;
