/** What the call path knows of any model API. */
package dev.lanternfish.gateway.provider;
