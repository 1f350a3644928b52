/** Reads Excel workbooks, in bounded memory. */
package dev.lanternfish.tables.workbook;
