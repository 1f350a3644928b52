/** PostgreSQL's regular expressions, run by RE2/J in time that is linear in the text. */
package dev.lanternfish.expr.regex;
