/** PostgreSQL's regular expressions, in time that is linear in the text. */
package dev.lanternfish.expr.regex;
