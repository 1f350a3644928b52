/** What every format implements to be scanned or written. */
package dev.lanternfish.tables.spi;
