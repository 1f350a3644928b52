/** The physical plan that coordinators send to workers. */
package dev.lanternfish.plan;
