/**
 * The commands that talk to a running service, through its HTTP API. {@code verify} is here too,
 * and checks what {@code export} wrote.
 */
package coref.cli.client;
