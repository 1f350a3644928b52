/** Writes what lies under a LIMIT as a call-free list of candidates, and one chain of trials. */
package dev.lanternfish.planner.candidates;
