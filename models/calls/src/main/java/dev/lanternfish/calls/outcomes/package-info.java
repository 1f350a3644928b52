/**
 * Each statement's table of outcomes, in which the first entry for a call wins. Every outcome is
 * entered before a row gets it. docs/internals/answer-store.md has the states and invariants.
 */
package dev.lanternfish.calls.outcomes;
