# Less `pco` on the wire

**Problem.** `pco` was used for a series of integers wherever it promised to save a twentieth. It took 3.2% of the samples of the Larkspur mix on 100 nodes, and 13% of query 03, where each receiver of a broadcast decodes the same frames.

| `pco` is used if it saves | CPU | bytes |
|---|---|---|
| **a twentieth** | | |
| a fifth | query 03: 13% of the samples become 5.5% for Rice codes | query 03: 13% more. 12: 10%, 15 and 20: 4 to 5%. The others whose plans stayed: at most 2% |
| never (a prototype) | 4% less of the mix | 2% more of the mix |

We first chose the middle. A column with a few very common values among wide ones can take many times the bytes without `pco`, and Larkspur has few of those.

Rice codes are not cheap to decode either. Plain packing in their place would add about another tenth to the bytes of query 03, so they stay.

**It was taken back.** The test of rolling upgrades demands that an encoder makes the same bytes of its sample as each release did, since it cannot tell another choice among old codecs from a new codec.
Older nodes could read these frames, but we would not ease that test for a gain of about 2%. The change is one constant, `PCO_WORTH`. It can return once the test has a release's decoder read the new frames.
