/**
 * The process of a ZooKeeper server, which we call a voter. While it leads, its {@link
 * EnsembleReconfigurer} replaces voters that are lost.
 */
package coref.node.voter;
