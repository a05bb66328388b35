/** The commands. */
package coref.cli;
