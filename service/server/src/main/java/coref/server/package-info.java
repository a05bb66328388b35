/**
 * The threads that the gateway and the shard server share. Networking runs on an event loop, and
 * each kind of work that may block has a {@link BoundedThreadPool} of its own.
 */
package coref.server;
