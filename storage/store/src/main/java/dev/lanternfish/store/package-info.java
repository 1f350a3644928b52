/** Object stores and the catalog log. */
package dev.lanternfish.store;
