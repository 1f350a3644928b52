package dev.lanternfish.calls.answers;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What a look-up of many keys found, by each key's position.
 *
 * @param answers the newest answer, or null if it is certain that there is none
 * @param stragglers the keys that it says nothing about, because they must wait for the store or
 *     for another worker. Each needs a {@link Lookup} of its own
 */
public record AnswerPage(@Nullable Stored[] answers, BitSet stragglers) {}
