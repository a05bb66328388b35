/** The command that copies a snapshot, its entities or its changes out of a service. */
package coref.cli.export;
