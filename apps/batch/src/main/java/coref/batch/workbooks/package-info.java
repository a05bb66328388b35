/** What the library for Excel workbooks leaves to its user: formats, merged cells and formulas. */
package coref.batch.workbooks;
