/**
 * The learned proxy: a linear model on hashed n-grams, trained on a sample of the real model's
 * labels, with thresholds that a second sample proves. It makes no call and reads no file itself.
 */
package dev.lanternfish.proxy;
