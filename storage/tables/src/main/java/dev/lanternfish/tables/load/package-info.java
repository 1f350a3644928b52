/** Loading each file once: the option {@code only_new}, and each table's record of its files. */
package dev.lanternfish.tables.load;
