# Under a low cap, a home of 0.4.0 got no further directory

**Found by** a model tester of upgrades.

**How it showed.** Under 1 Mbps, such a home still played an unpublished title after 100 s, and had not changed its key.

**Cause.** It allows 4 s for a whole page, and starts again after that. A page of 26 KB was paced at 3.2 KB/s.

**Fix.** A scheduler works out the share under which the pages that it is asked for cross in 2 s. If that is more than its own, it tells control, and origins make room as for any other change.
All schedulers together get at most half of the origins' part. The need ends 3 minutes after the last such request.

**Not chosen.** A larger least share would cost every small cap a fifth, with or without old homes. Sending the page on credit would pass the cap in that second.

**Cost.** Anyone who can ask for a page can take that much of a small cap: about 18 KB/s for each scheduler. Control's log has a new entry, which 0.5.0 cannot read.

**What cannot be fixed.** Under about 0.25 Mbps with two schedulers, half of what is left does not carry a full page in 4 s, and at 0 nothing does. The cap comes first there.

**Tests.** In `DirectoryShareTest`, `underALowCapAWholePageComesToCrossInTheTimeThatAnOldHomeAllows` and the two before it. The tester's script holds.
