/**
 * The messages between the distributor and its resident workers, and the clock and the network that
 * both sides are given. A test replaces those two with simulated ones.
 */
package coref.workers.protocol;
