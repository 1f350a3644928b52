package dev.lanternfish.planner.load;

import dev.lanternfish.plan.ScanSource;
import java.util.Set;

/**
 * The files that a call with {@code only_new} has found, as {@link LoadPlan} needs them.
 *
 * @param withUris has the rows and columns of the call, and then the URI of each row's file
 * @param listing has the same columns, but one row for each file, with only what its path gives
 * @param pathColumns the positions of the folders' columns and of {@code filename}
 * @param mayDropRows whether the user has allowed the load to drop rows that a later one might keep
 */
public record NewFiles(
    ScanSource.Files withUris,
    ScanSource.Files listing,
    Set<Integer> pathColumns,
    boolean mayDropRows) {}
