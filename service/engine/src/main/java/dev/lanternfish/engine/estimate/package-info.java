/** The strategy that sizes the samples of estimates. */
package dev.lanternfish.engine.estimate;
