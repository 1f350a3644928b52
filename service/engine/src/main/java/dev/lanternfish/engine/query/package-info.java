/** From a parsed statement to its rows or its staged files. */
package dev.lanternfish.engine.query;
