# A restored source was followed again once it had written enough

**Found by** an independent test of connectors.

**How it showed.** The subscription stopped with "the source is behind", and went on by itself when the log had grown. It kept the lost rows and missed the new ones.

**Cause.** Only the length of the log was compared.

**Fix.** The position has a witness: the place and time of the last transaction. The stream starts there, or at what the slot has heard of if that is later, and must send that transaction and no other before the position. The slot hears of the position only afterwards. A stored flag would not have done, since a source may pass the position before anybody looks.

**Test.** `subscriptions::drifts::a_source_that_was_put_back_stops_it_however_much_it_has_written_since`.

**Cost.** A new stored form, from cluster version 10. After a restart of the source, one transaction may be sent twice.
