/** The lasting record of logins and statements. */
package dev.lanternfish.engine.audit;
