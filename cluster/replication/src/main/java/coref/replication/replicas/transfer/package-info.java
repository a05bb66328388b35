/** Moves a file's bytes: to three nodes when it is new, and from any that has it afterwards. */
package coref.replication.replicas.transfer;
