# A "char" beyond ASCII sorted as its escape

**Found by** a review of the known issues.

**How it showed.** `'é'::"char" > 'z'` was false.

**Cause.** The value is held as the text that it prints as, `\303`.

**Fix.** Tables store that text, so it stays. Comparisons, `greatest`, `least`, sort keys and extremes use a stand-in whose backslash is a character beyond ASCII. The sort keys are replaced in one last pass over the plan, since the binder compares them with the outputs.

**Test.** `catalog_details.slt`.

**Cost.** Two replacements for each such value that is sorted. An inequality on such a column prunes no row groups.
