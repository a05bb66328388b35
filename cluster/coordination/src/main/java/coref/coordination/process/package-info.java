/**
 * The JVMs that a node consists of. A {@link ChildSpec} describes one, and a {@link ChildProcess}
 * restarts it whenever it exits.
 */
package coref.coordination.process;
