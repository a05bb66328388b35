/** The commands that ask how entities are linked, and who owns a company. */
package coref.cli.links;
