/**
 * Brings a Maven build up to date in seconds. Maven itself compiles a whole module for one changed
 * file, and then every module that depends on it.
 */
package dev.lanternfish.runner.build;
