/** What a statement does with the files of a call with {@code only_new}. */
package dev.lanternfish.planner.load;
