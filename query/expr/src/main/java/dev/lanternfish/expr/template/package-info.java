/** The templates of to_char, to_date, to_timestamp and to_number. */
package dev.lanternfish.expr.template;
