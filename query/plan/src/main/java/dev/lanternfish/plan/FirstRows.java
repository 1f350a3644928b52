package dev.lanternfish.plan;

/**
 * Passes its rows on, and closes the {@link GroupGate} below to the rest of a group once {@code
 * count} of its rows have passed a costly test.
 *
 * @param input the group's number, the test, and any other columns
 * @param pace if there is one, only the rows that pass leave, and the groups keep their order
 */
public record FirstRows(PlanNode input, long count, Pace pace) implements PlanNode.SameColumns {}
