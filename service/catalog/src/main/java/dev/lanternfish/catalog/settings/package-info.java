/** Settings and options, and the parsing of their values. */
package dev.lanternfish.catalog.settings;
