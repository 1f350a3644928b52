/**
 * Plans with preliminary steps: what a statement must find out before it can be planned in full.
 */
package dev.lanternfish.engine.prepare;
