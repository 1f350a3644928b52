/** Rules that make a list that a query collects give a model the same question in every run. */
package dev.lanternfish.planner.lists;
