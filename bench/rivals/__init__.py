"""Other ways to resolve a corpus, and the comparison with them. See bench/README.md."""
