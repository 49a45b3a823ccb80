# Where the time goes in the evening peak

## Questions for a cluster, written before borrowing one

One machine carries about a hundredth of a region, so it cannot say:

1. At an eighth of `homes-region` with its whole audience, do real processes refuse what the simulator does? What does a request cost once nearly every packet leaves its machine?
2. Do servers, at the real load of an eighth and then of more, hold up joining, the mass start or the return of half the boxes?
3. Does size itself hide a fault, as it did before?
