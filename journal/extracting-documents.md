# Extracting names from documents

**The problem.** `coref ingest` refused PDF and HTML, and the manual had only a recipe for a tagger. A trial on Reuters news showed a second gap: the tagger gave one name both types, so Volcker was a person and a company, which no decision can join.

## The libraries

| for | chosen | not chosen |
| --- | --- | --- |
| tagging | Transformers on PyTorch: any token classifier, by name or from a folder | spaCy's small model, with which that trial was made, took 598 CPU-seconds for 19,043 articles, so it is far faster. But it called Volcker a company in 61 of 118 mentions, and its models are packages. ONNX Runtime would spare users PyTorch, but no tagger's ONNX weights were at hand to test it |
| PDF | pypdfium2 | PyMuPDF is under the AGPL |
| HTML | Trafilatura, which also finds the date and the address | all text of the page, which would put a menu's names into every article |
| sentences | sentencex | pySBD, whose last release is of 2021 |

Only the chosen ones were run. Two models were compared, on 300 documents of 28,000 words that were put together from the sentences of the tagged Reuters set. The machine had a load of 80 on 32 cores, and each figure is one run.

| model | CPU time | mentions | names left with both types |
| --- | --- | --- | --- |
| `dslim/bert-base-NER` (the default) | 162 s, in three processes | 1,669 | 2 |
| `dslim/distilbert-NER` | 79 s, in one | 1,688 | 5 |

In 77 sampled names of each, the smaller model had more broken ones, such as ". Embassy", "de Paris" and "Chalmers Corp". That is a model's reading, and no score. Both were trained on Reuters news, so other text will do worse. A multilingual default would suit more users, but none could be tested.
Five documents take 9 CPU-seconds, nearly all for importing PyTorch and loading the model. After that a word costs about 5 ms. With 85 million weights in its layers and about 1.4 tokens a word, that is 50 GFLOP/s, which is near what a core does in 32-bit floats. Only a smaller or quantised model, or a GPU, would gain much.

## Settling types

On the 57,424 mentions that spaCy had tagged, this counts those whose type is the rarer one for their name. There are no labels, and some names rightly have both types, so the aim is not 0.

| | mentions | Volcker as a company, of 118 |
| --- | --- | --- |
| as tagged | 856 | 61 |
| settled within each document | 550 | 31 |
| and by the other documents' raw tags | 331 | 31 |
| **and by the other documents' settled types** | 270 | 0 |

The raw tags failed where the tagger is wrong half of the time, since no type has two thirds. A plain majority over the run was not tried: it would make Gerald Ford's "Ford" a company. A full name gives its type to a short form only if the tagger agreed once, since "Dell" beside Michael Dell is the company.

## Ids

A path changes when a folder is moved, and a name such as `today.pdf` is used again, which would withdraw yesterday's parties. Many pages give their site's front page as their address. Both may hold a name, and ids outlast an erasure. So the id is a hash of the bytes. The cost is that a page which is fetched again with other advertisements is a second document.
A later run may settle a type otherwise, or use another model, which under one revision would be a conflict. So the revision is the time of the run, and the service keeps the ids of the parties that stay.

## What is left

There is no OCR, no resuming of an interrupted run, and no time limit for one file. Words in capitals, and fragments such as "Holding Co Ltd" or "Oper", are the tagger's errors and are passed on.
