# Texts are shuffled in runs

**Problem.** Sorting a sender's buffer and picking its frames' rows took 9% of the samples ([3220](3220-where-cpu-and-bytes-go-with-text-keys.md)). Each text was picked from a buffer of several megabytes, with a miss for its offset and one or two for its bytes.

| Option | Verdict |
|---|---|
| Scatter the texts into their places, as numbers are | Not built. The buffer would hold the column twice, and each copy would need its exact length |
| **Put each batch in the order of its receivers as it comes, and copy one run from each batch** | Chosen, where a batch has texts or UUIDs, and 64 rows for each receiver. Wide clusters and rows of numbers are picked as before |

Whole queries were too noisy to tell. So one thread dealt 200,000 rows with a text of 36 bytes to 16 receivers, or 65,000 with three. The variants took turns, 60 times each. These are nanoseconds a row, at the fastest fifth, from two runs of that.

| | before | after |
|---|---|---|
| Hashing, sorting and picking, one text | 37-40 | 26 |
| The same, three texts, one run | 92 | 64 |
| Decoding, with texts written 16 bytes at a time, in blocks of 128 rows, one run | 25 | 20 |
| Encoding, with texts *read* in the same way. **Not kept** | 33-36 | 43-45 |

In the profile of whole queries, sorting and picking fell only from 9.3% to about 8.4%, and spelling the texts from 4.2% to 3.5%.

**Wrong guess.** Reading by blocks took 4.7 ns a row instead of 7.8 in a program of its own, and was slower inside the encoder, in two forms. We did not find out why. The first is in [rivals](rivals/3221-cutting-texts-by-blocks.patch).

A shuffle by ranges, or back to the node that asked, now finds each row's receiver in a table and not by a search. That was not measured alone.
