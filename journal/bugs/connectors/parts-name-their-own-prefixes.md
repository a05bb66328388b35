# Parts that named their own prefixes sent only a share of them

- **Showed:** found by reading `InputPart`. Each client exited with 0.
- **Cause:** a client divided any folder, and took it for granted that the others named the same.
- **Fix:** [the parts compare their listings](../../notes-of-senders.md). In a base a client sends the shares that nobody else has listed. Otherwise it exits with 1 if another part has named other files.
- **Test:** `parts-name-their-own-prefixes`.
- **Cost:** one small write, and the start of five files, for each part. Without `--base`, a client that ends before any other has begun cannot know, so it [sends their shares too](early-part-leaves-files-unsent.md).
