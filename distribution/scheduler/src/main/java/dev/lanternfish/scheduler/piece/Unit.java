package dev.lanternfish.scheduler.piece;

/**
 * The least that a piece can read: a split, a range of staged rows, or a hash bucket.
 *
 * @param id the same in every run that would read the same rows
 * @param position among its stage's units
 * @param rows an estimate
 */
public record Unit(long id, int position, long rows) {}
