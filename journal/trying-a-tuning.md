# Trying a tuning on a sample

## The problem

`coref tune --strictness 4 --dry-run` printed no effect. Applying it moved 24,527 of a million mentions in front of all analysts, and going back did not bring all ids back.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| an epoch that is not published | exact, but it takes the cluster as long as a refit does, and changes the loop of epochs |
| the stored confidences, or the suggestions | they judge single moves, and not what the search does after them |
| a slice of the snapshot, or mentions at random | a sample of 1% has one of 10,000 pairs, so nearly all its mentions stand alone |
| whole entities at random | shows splits, and no merges |
| **whole surnames, resolved twice by the batch resolver in the command** | chosen. The service only streams, so nothing that it stores can change |

Both sides are resolved afresh. Comparing with the served entities would count the sample's gaps, the decisions and the idle search as effects. The price is a download of all mentions, since no stream selects by name. A name with more mentions than the sample may have is left out, and counted.

## How well it foretells

Strictness 0 to 4 on 300,000 generated mentions, one run each, at a load of 120 to 150 on 32 cores.

| | mentions | more entities | split, of 100 entities | merges, for 100 entities | wall | the command's CPU |
| --- | --- | --- | --- | --- | --- | --- |
| the default sample | 18,141 | 5.6% | 5.6 | 0.4 | 16 s | 20 s |
| `--sample 300000` | 300,000 | 7.1% | 6.9 | 0.6 | 40 s | 60 s |
| the real change, between two exports | 300,000 | 6.9% | 6.6 | 0.3 | | |

So the sample understated the effect by a fifth, perhaps since it already parts the mentions of one entity that differ in their surname. On a service of 3,000 mentions a dry run takes 9 s.

A stricter setting shows a few merges too: a piece that leaves one entity may join another, and the search takes another course. With an unchanged tuning both counts are 0.

`random-histories` compares the counts and the examples with two runs of `coref resolve` on an export, for a sample that holds the whole corpus. `NameSampleTest` covers the drawing.

## Left

The tuning page and the Python client show no sample. The sample is not scored against labels.
