# A blackout emptied the top playlist

**Found by** random broadcasts.

**How it showed.** `moments=18 window=3 start@0 blackout@22600+10600`. Once every window had only gaps, newcomers got a top playlist without variants. The publisher then took that for a lone playlist, and began another programme or never ended.

**Cause.** A variant without content was left out, also when all were so.

**Fix.** It is left out only while another has content.

**Cost.** None.

**Tests.** That story and two more, in `holding.txt`.
