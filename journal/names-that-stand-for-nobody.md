# Names that stand for nobody

**The problem.** 150 filings of "CURRENT OWNER", each at its own address in one of 30 towns, became 30 entities. The name is rare by its words, and the fit took its own merges for the truth. A longer list would not have the next register's word.
Filings without any name merged too if they shared a small town: 30 in ten towns became ten.

**Nameless mentions** now keep one whole address, phone or e-mail address, beside a birth date and an identifier. Weighing a role as a common name was not enough, since a town of five still paid for the rest.

**The fit** takes a name for a placeholder if it has twelve distinct contacts, none on over a fifth of its mentions, and hardly any birth date, identifier or legal form. That needs no partition.
A common name in a list without dates looks the same, so its words have to be rare among other names too.

| test of the words | B-cubed recall, generated households (.997 before) |
| --- | --- |
| the rarest is in fewer other names than a third of the contacts | .991: names of 9 to 46 people were taken for roles |
| **the contacts are twice the product of the numbers of names with each word** | .997 |

**Between fits,** and for a role that is too rare for the sample, the watch for common values now counts a bare mention's name by its contact. From about 64 mentions on, the name is listed, and such mentions keep only that contact.

| beside 6,000 generated mentions, one run each | entities before | after |
| --- | --- | --- |
| 150 "CURRENT OWNER" in 30 towns | 30 | 150 |
| 40 "Occupant" | 30 | 40 |
| 100 companies "Name Not On File" | 1 | 100 |
| one "Zorvana Stores Ltd" at 60 addresses | 1 | 1 |

**Companies.** The first rule treated both types alike, and 80 "Starbucks" or 14 "Deutsche Bahn" at their branches' addresses fell into single mentions. We found nothing in the addresses that tells a chain from a role, and among companies the chain is the usual kind.
So a company's name needs 200 contacts in the fit's sample, and the watch does not count it by its contacts, unless it has a word for a role or for absence (`RoleWords`). That list can be loose, since the data have to agree. The 200 is a judgement, and was not tuned.

**Given up.** A larger chain without a legal form, a number or a common phone is the same bytes as a role, and stays apart. A rarer role among companies, in words that the list lacks, joins strangers. "John Doe" has a common word, so it needs very many addresses. Three filings of a role at one address stay three entities, as those of "Unknown" do.

**The cost,** together with the other new readings of names, numbers and dates, on 100,000 generated mentions and a busy machine, in three alternating runs: `resolve` took 38.2 to 39.3 CPU-seconds before and 38.6 to 40.3 after. A load into `serve` took 72.4 to 77.7 before and 74.5 to 77.8 after.
