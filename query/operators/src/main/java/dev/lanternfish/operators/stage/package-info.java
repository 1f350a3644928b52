/**
 * What the holding operators share: work as a lazy stream of pages, and the rule for when to spill.
 */
package dev.lanternfish.operators.stage;
