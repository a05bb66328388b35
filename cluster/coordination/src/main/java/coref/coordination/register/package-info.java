/**
 * Confirms reads without a clock, a disk or ZooKeeper's leader. Each voter's process keeps a {@link
 * coref.coordination.register.Register} in memory, with a copy of the znodes that every request
 * needs. A {@link coref.coordination.register.RegisterReader} uses a copy once a majority of the
 * voters hold it.
 *
 * <p>It is the atomic register of Attiya, Bar-Noy and Dolev (1995), with ZooKeeper as the only
 * source of values. journal/reads-from-registers.md has the argument.
 */
package coref.coordination.register;
