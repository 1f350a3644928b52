package dev.lanternfish.core.model;

import org.jspecify.annotations.Nullable;

/**
 * What a join must promise, with 95% confidence, if it asks only about the likeliest pairs.
 *
 * @param share of the pairs that the model would pass, those that must be found
 * @param embedding null if likeness is judged by the texts' letters alone
 */
public record Recall(double share, @Nullable Model embedding) {}
