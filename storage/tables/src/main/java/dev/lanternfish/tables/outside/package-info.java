/** Other systems' catalogs, and the scans of their tables. */
package dev.lanternfish.tables.outside;
