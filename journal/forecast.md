# Which rung to promise, and who crosses a full link

Figures are refused / downgraded per 100,000, in the simulator.

## A link that cannot say no

`town-blackout` at a third of its size and 90 s long, seed 1. Its floor is about 4,000.

| Step | Downgraded |
|---|--:|
| Before | 10,190 |
| A try goes on only if its first transfer over the link is fast (`Crossing`) | 5,907 |
| It then stays off for the rest of the request, and insures late while on course | 5,481 |
| A try that waits for a slot is kept, and in trouble asks the origin at once | 4,956 |
| Boxes that were full are drawn less often | 4,816 |
