# Definitions that changed beside a key or a default

An independent check interleaved writes with changes of definitions, and found two bugs.

**A commit failed with XX001 after a concurrent `ADD COLUMN`.** Its second check of keys is the only query that reads rows *newer* than its table's definition.
The decoder of inlined rows took their extra column for damage. Such a commit now fails with 40001 before it reads them.

**A default stored NULL after its sequence was dropped.** `DROP SEQUENCE .. CASCADE` left the defaults alone, and one whose sequence was gone counted as dropped.
But a plain `DROP` also succeeds beside an open transaction that is defining such a default, and nobody had asked to drop that.
`CASCADE` now removes the defaults, and one that has lost its sequence is an error. The two transactions still do not conflict, as they should.
