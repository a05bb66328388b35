"""`coref extract`: finds the people and companies that documents name. docs/documents.md is its guide.

`documents` reads a file, `tagging` finds the names in it, and `workers` does both in other processes.
`name_types` settles the type of each name, `filings` writes the lines, and `command` runs it all.
Only the workers import the libraries of the extra.
"""
