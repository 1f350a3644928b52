/** Gives each random answer a key that says which call and which row it belongs to. */
package dev.lanternfish.planner.keys;
