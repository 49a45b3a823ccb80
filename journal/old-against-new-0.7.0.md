# 0.6.0 against 0.7.0

0.6.0 is 15487fba, and the baseline de5b29bb. Everything ran on a quiet virtual machine of 32 cores (AMD EPYC, JDK 25, `rmem_max` 4 MiB), a fresh one for each batch, whose host was shared.
*Wait* is how long its CPUs waited for the host's, summed over a round. Every run is listed, in order. Counts are per 100,000 requests.

The release was still changing, so each section names its commit. *Last* is 42cbd7b1 without 86d191e8; nothing in `core` changed after it, and nothing in the origin or the ledger after a501e63f.

**Where 0.7.0 is worse:**
- `crowd-close` refused 293 on one seed of three, where 0.6.0 refused none on any.
- The median start is later in `homes-match` (382 ms against 143), `caches-4x` (815 against 404) and `caches-2x` (501 against 283), and by 5 to 12% in four others. All of these downgrade less.
- The ledger held 2.75 million receipts a second in one run of three, against two, and resent more batches.
- An origin on one core filled about a tenth less of its cap.
- A placement's median takes 2.7 ms against 1.6, as the socket is [read less often](placement-speed.md#with-sound-and-look-ups-in-070).

## Simulations

```sh
./hearthcast sim SCENARIO.toml --seed S --no-record --out DIR [--policy tracker]    # S = 77301, 77302, 77303
```

The simulator is deterministic, so these ran side by side, once each. Every finished run kept the five promises. Nothing was tuned on the seeds, though
`crowd-close` on the first was looked at again after it did badly at 35180075. The first four scenarios take 5 to 45 minutes of a core each, and were not repeated after 62d3e527, which lacks [repeated orders](lost-orders.md).

Means of refused / downgraded, with misses in bold:

| Scenario | 0.7.0 | Mark | 0.6.0 | Baseline | `tracker` |
|---|--:|--:|--:|--:|--:|
| calm | 0 / 0 |  | 0 / 0 | 0 / 0 | 0 / 0 |
| live-final | 0 / 66 |  | 0 / 133 | 3,471 / 3,355 | 0 / 15 |
| collapse-alone | 0.1 / 36,932 |  | 0.3 / 36,833 | 2.8 / 42,024 | 0.1 / 35,483 |
| double-storm | 0.9 / **8,890** | 2 / 8,500 | 0.9 / 10,753 | 4,366 / 23,642 | 62 / 13,766 |
| homes-evening | 0 / **19** | 0 / 15 | 0 / 297 |  | 0 / 57 |
| town-final | 0 / 6 | 0 / 10 | 0 / 47 | 44 / 6,396 | 0 / 193 |
| homes-match | 0 / **718** | 0 / 700 | 0 / 2,990 |  | 295 / 3,344 |
| homes-outage | 0 / **686** | 0 / 250 | 0 / 1,645 |  | 0 / 712 |
| town-blackout | 0 / **3,963** | 0 / 3,500 | 2.6 / 9,205 | 0 / 7,560 | 11.7 / 4,203 |
| opening-night | 0 / 72 | 0 / 100 | 0 / 1,235 |  | 0 / 980 |
| six-matches | 0 / 1,107 | 5 / 4,000 |  |  |  |
| load-70-blind | 0 / **1,380** | 1 / 1,000 | 0 / 2,399 |  | 1.4 / 2,315 |
| crowd-close | **100** / **16,106** | 5 / 10,000 | 0 / 15,842 |  | 480 / 12,243 |
| dear-rung | **40** / 0 | 20 refused | 73,699 / 0 |  | 58,246 / 0 |
| caches-4x | 0 / 174 | 1 / 200 | 0 / 6,746 |  | 3.2 / 326 |
| caches-2x | 0 / 2,007 | 1 / 3,000 | 928 / 30,845 |  | 329 / 5,046 |
| premiere | 0.6 / 11,192 | 1 / 12,500 | 0 / 96,687 |  | 43,230 / 56,077 |

- 0.6.0 refuses `six-matches`, for its parts, as `tracker` does. Its `premiere` is of the first seed alone.
- The baseline was tried only on the six scenarios shown. Neither old build reports clean viewings or switches.
- `tracker` ran at db025c98, but for the first four scenarios' last two seeds, at 62d3e527. `fastest-first` was not run.
- **`final-low-latency` and its outage have no result:** they were stopped after 290 and 263 s on three threads. `homes-calm` and `four-isps` had one seed, and the share that crossed ISPs was not kept.
- A first batch was cut short by its time limit, on a disturbed host. Of its stopped runs, those of 0.7.0 at 35180075 and two of 0.6.0's `premiere` were not repeated.
- `dear-rung` has about 1,650 scored requests, so one refusal is 61.

Every run, by seed:

| Scenario | Build | Refused | Downgraded | First segment, median, ms | p99 | Clean viewings, % | Switches a minute | Central, % |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| calm | 62d3e527 | 0; 0; 0 | 0; 0; 0 | 557; 547; 546 | 1,101; 1,094; 1,109 | 100; 100; 100 | 0; 0; 0 | 0; 0; 0 |
|  | 35180075 | 0 | 0 | 548 | 1,121 | 100 | 0 | 0 |
|  | 0.6.0 | 0; 0; 0 | 0; 0; 0 | 590; 576; 582 | 1,102; 1,114; 1,124 |  |  | 0; 0; 0 |
|  | Baseline | 0; 0; 0 | 0; 0; 0 | 449; 449; 449 | 862; 849; 864 |  |  | 0; 0; 0 |
|  | `tracker` | 0; 0; 0 | 0; 0; 0 | 1,605; 1,605; 1,619 | 2,685; 2,724; 2,673 | 100; 100; 100 | 0; 0; 0 | 0; 0; 0 |
| live-final | 62d3e527 | 0; 0; 0 | 73; 59; 67 | 602; 585; 591 | 3,598; 3,607; 3,635 | 100; 100; 100 | 0.01; 0.01; 0.01 | 0.1; 0.1; 0.1 |
|  | 0.6.0 | 0; 0; 0 | 124; 133; 143 | 706; 699; 711 | 3,637; 3,680; 3,680 |  |  | 0.2; 0.2; 0.2 |
|  | Baseline | 1,820.7; 2,826.5; 5,766.9 | 1,823; 2,829; 5,414 | 449; 449; 449 | 916; 949; 1,596 |  |  | 0.4; 0.4; 0.7 |
|  | `tracker` | 0; 0; 0 | 14; 16; 16 | 1,404; 1,379; 1,392 | 2,701; 2,669; 2,755 | 100; 100; 100 | 0; 0; 0 | 0.3; 0.3; 0.3 |
| collapse-alone | 62d3e527 | 0.2; 0; 0 | 36,904; 36,877; 37,014 | 712; 699; 699 | 3,680; 3,680; 3,680 | 99.99; 100; 100 | 1.83; 1.84; 1.81 | 14.4; 14.5; 14.4 |
|  | 35180075 | 0 | 36,869 | 719 | 3,680 | 100 | 1.84 | 14.4 |
|  | 0.6.0 | 0.2; 0.5; 0.3 | 36,756; 36,820; 36,923 | 717; 700; 700 | 3,398; 3,465; 3,434 |  |  | 14; 14.2; 14.1 |
|  | Baseline | 3.2; 2.5; 2.8 | 42,117; 41,893; 42,063 | 472; 476; 449 | 2,427; 2,427; 2,427 |  |  | 13.3; 13.3; 13.3 |
|  | `tracker` | 0.2; 0; 0 | 35,445; 35,422; 35,581 | 1,450; 1,444; 1,446 | 2,834; 2,841; 2,750 | 99.99; 100; 100 | 1.58; 1.59; 1.58 | 12.3; 12.3; 12.4 |
| double-storm | 62d3e527 | 0.9; 1.1; 0.7 | 8,987; 8,814; 8,870 | 734; 706; 740 | 3,680; 3,680; 3,680 | 99.96; 99.95; 99.97 | 0.99; 0.97; 0.96 | 0.4; 0.4; 0.4 |
|  | 0.6.0 | 1.0; 1.0; 0.7 | 10,753; 10,798; 10,708 | 879; 859; 882 | 3,680; 3,680; 3,680 |  |  | 0.6; 0.6; 0.6 |
|  | Baseline | 4,363.4; 4,375.7; 4,359.5 | 23,454; 23,699; 23,772 | 449; 449; 449 | 2,798; 2,771; 2,851 |  |  | 0.9; 0.9; 0.9 |
|  | `tracker` | 78.6; 49.0; 58.3 | 13,873; 13,805; 13,619 | 1,394; 1,388; 1,380 | 2,836; 2,779; 2,810 | 96.41; 97.7; 97.29 | 1.02; 1; 1 | 0.7; 0.7; 0.7 |
| homes-evening | Last | 0; 0; 0 | 41; 16; 0 | 712; 723; 738 | 1,734; 1,775; 1,770 | 100; 100; 100 | 0; 0; 0 | 1.5; 1.6; 1.6 |
|  | 62d3e527 | 0; 0; 0 | 41; 16; 0 | 712; 723; 738 | 1,734; 1,775; 1,770 | 100; 100; 100 | 0; 0; 0 | 1.5; 1.6; 1.6 |
|  | 35180075 | 0 | 41 | 765 | 1,743 | 100 | 0 | 1.5 |
|  | 0.6.0 | 0; 0; 0 | 90; 375; 425 | 714; 710; 735 | 1,778; 1,743; 1,780 |  |  | 1.5; 1.6; 1.6 |
|  | `tracker` | 0; 0; 0 | 25; 147; 0 | 1,765; 1,766; 1,587 | 3,416; 2,763; 2,748 | 100; 100; 100 | 0; 0.02; 0 | 0.2; 1.2; 0.9 |
| town-final | Last | 0; 0; 0 | 15; 3; 0 | 552; 510; 521 | 3,316; 1,437; 1,459 | 100; 100; 100 | 0; 0; 0 | 0.2; 0.2; 0.2 |
|  | 62d3e527 | 0; 0; 0 | 29; 3; 0 | 567; 510; 521 | 3,529; 1,437; 1,459 | 100; 100; 100 | 0; 0; 0 | 0.2; 0.2; 0.2 |
|  | 35180075 | 0 | 19 | 572 | 3,551 | 100 | 0 | 0.2 |
|  | 0.6.0 | 0; 0; 0 | 93; 12; 35 | 640; 617; 635 | 3,611; 2,949; 3,592 |  |  | 0.3; 0.3; 0.3 |
|  | Baseline | 80.9; 13.5; 37.1 | 5,724; 7,191; 6,272 | 457; 457; 457 | 2,955; 3,058; 2,920 |  |  | 0.9; 0.9; 0.9 |
|  | `tracker` | 0; 0; 0 | 212; 187; 179 | 1,309; 1,371; 1,400 | 2,525; 2,552; 2,599 | 100; 100; 100 | 0.03; 0.02; 0.02 | 0.4; 0.4; 0.4 |
| homes-match | Last | 0; 0; 0 | 765; 584; 804 | 383; 363; 400 | 1,837; 1,294; 1,738 | 100; 100; 100 | 0.18; 0.12; 0.17 | 0.8; 0.8; 0.8 |
|  | 62d3e527 | 0; 0; 0 | 765; 450; 746 | 382; 370; 390 | 1,837; 1,397; 1,750 | 100; 100; 100 | 0.18; 0.09; 0.15 | 0.8; 0.8; 0.8 |
|  | 35180075 | 0 | 645 | 372 | 1,604 | 100 | 0.13 | 0.8 |
|  | 0.6.0 | 0; 0; 0 | 3,453; 2,724; 2,793 | 127; 151; 150 | 898; 986; 932 |  |  | 0.9; 0.9; 0.9 |
|  | `tracker` | 302.1; 278.2; 305.8 | 3,470; 3,009; 3,553 | 222; 196; 249 | 1,934; 1,952; 2,023 | 90.26; 91.13; 89.91 | 0.81; 0.72; 0.85 | 1.8; 1.8; 1.8 |
| homes-outage | Last | 0; 0; 0 | 592; 992; 473 | 701; 709; 713 | 1,784; 1,812; 1,794 | 100; 100; 100 | 0.09; 0.19; 0.08 | 2.3; 1.8; 2.3 |
|  | 62d3e527 | 0; 0; 0 | 592; 992; 473 | 701; 709; 713 | 1,784; 1,812; 1,794 | 100; 100; 100 | 0.09; 0.19; 0.08 | 2.3; 1.8; 2.3 |
|  | 35180075 | 0 | 613 | 709 | 1,775 | 100 | 0.1 | 2.5 |
|  | 0.6.0 | 0; 0; 0 | 1,538; 2,083; 1,315 | 650; 673; 688 | 1,780; 1,777; 1,777 |  |  | 2.9; 2.8; 2.8 |
|  | `tracker` | 0; 0; 0 | 639; 1,065; 431 | 1,761; 1,765; 1,761 | 2,765; 2,761; 2,744 | 100; 100; 100 | 0.14; 0.26; 0.08 | 1.6; 1.6; 1.5 |
| town-blackout | Last | 0; 0; 0 | 4,392; 3,598; 3,899 | 547; 536; 586 | 1,976; 2,779; 2,062 | 100; 100; 100 | 0.86; 0.74; 0.79 | 0.7; 0.7; 0.7 |
|  | 62d3e527 | 0; 0; 0 | 4,392; 3,598; 3,899 | 547; 536; 586 | 1,976; 2,779; 2,062 | 100; 100; 100 | 0.86; 0.74; 0.79 | 0.7; 0.7; 0.7 |
|  | 35180075 | 0 | 4,398 | 573 | 1,976 | 100 | 0.86 | 0.7 |
|  | 0.6.0 | 3.9; 2.0; 2.0 | 9,573; 8,844; 9,199 | 715; 705; 705 | 2,947; 3,037; 3,324 |  |  | 0.7; 0.7; 0.7 |
|  | Baseline | 0; 0; 0 | 8,423; 6,796; 7,460 | 482; 482; 482 | 1,745; 1,781; 1,833 |  |  | 0.5; 0.5; 0.5 |
|  | `tracker` | 15.6; 7.8; 11.7 | 4,714; 3,881; 4,014 | 1,408; 1,586; 1,563 | 3,236; 3,043; 3,752 | 99.64; 99.82; 99.73 | 0.6; 0.52; 0.56 | 0.6; 0.6; 0.6 |
| opening-night | Last | 0; 0; 0 | 50; 72; 94 | 599; 598; 580 | 980; 1,004; 1,154 | 100; 100; 100 | 0.01; 0.03; 0.03 | 3.6; 3.1; 4.3 |
|  | 62d3e527 | 0; 0; 0 | 67; 100; 228 | 615; 582; 588 | 1,153; 1,051; 1,351 | 100; 100; 100 | 0.02; 0.03; 0.06 | 3.8; 3.1; 4.3 |
|  | 35180075 | 0 | 33 | 643 | 1,350 | 100 | 0.01 | 3.6 |
|  | 0.6.0 | 0; 0; 0 | 1,456; 689; 1,561 | 573; 550; 564 | 1,898; 1,330; 3,680 |  |  | 18.2; 16.8; 20.3 |
|  | `tracker` | 0; 0; 0 | 989; 1,172; 778 | 1,425; 1,229; 1,101 | 2,460; 2,814; 2,759 | 100; 100; 100 | 0.09; 0.11; 0.09 | 2.3; 2.3; 3 |
| six-matches | Last | 0; 0; 0 | 1,258; 1,094; 968 | 951; 977; 936 | 2,140; 2,099; 2,028 | 100; 100; 100 | 0.1; 0.1; 0.09 | 3.1; 3.1; 3 |
|  | 62d3e527 | 0; 0; 5.5 | 1,547; 924; 574 | 954; 984; 920 | 2,063; 1,977; 1,918 | 100; 100; 99.83 | 0.1; 0.08; 0.09 | 3.1; 3; 3 |
|  | 35180075 | 0 | 1,263 | 979 | 2,064 | 100 | 0.09 | 3.1 |
| load-70-blind | Last | 0; 0; 0 | 2,266; 941; 933 | 1,128; 1,053; 1,031 | 2,613; 2,509; 2,269 | 100; 100; 100 | 0.25; 0.15; 0.13 | 0.2; 0.2; 0.1 |
|  | 62d3e527 | 0; 0; 0 | 2,266; 941; 933 | 1,128; 1,053; 1,031 | 2,613; 2,509; 2,269 | 100; 100; 100 | 0.25; 0.15; 0.13 | 0.2; 0.2; 0.1 |
|  | 35180075 | 0 | 2,229 | 1,140 | 2,583 | 100 | 0.24 | 0.2 |
|  | 0.6.0 | 0; 0; 0 | 3,472; 1,646; 2,078 | 1,084; 957; 944 | 2,505; 2,810; 2,441 |  |  | 0.3; 0.2; 0.2 |
|  | `tracker` | 0; 0; 4.1 | 3,183; 1,813; 1,948 | 1,677; 1,778; 1,758 | 2,800; 2,816; 2,828 | 100; 100; 99.89 | 0.42; 0.24; 0.25 | 1; 1; 1 |
| crowd-close | Last | 0; 293.3; 7.5 | 14,881; 20,266; 13,172 | 185; 192; 180 | 1,438; 1,077; 1,457 | 100; 92.2; 99.8 | 1.86; 1.92; 1.63 | 1; 1.1; 1 |
|  | 62d3e527 | 0; 300.9; 0 | 15,380; 18,175; 13,603 | 183; 188; 172 | 1,118; 1,329; 1,457 | 100; 92; 100 | 1.97; 1.93; 1.69 | 1; 1.1; 1 |
|  | 35180075 | 30.1 | 23,279 | 181 | 1,074 | 99.2 | 2.65 | 1.3 |
|  | 0.6.0 | 0; 0; 0 | 16,504; 16,207; 14,814 | 183; 182; 184 | 1,118; 1,272; 1,491 |  |  | 1.1; 1.1; 1.1 |
|  | `tracker` | 461.5; 496.4; 481.2 | 13,181; 11,468; 12,080 | 537; 446; 407 | 2,523; 2,281; 3,015 | 90.87; 90.53; 90.8 | 2.26; 1.9; 2.01 | 2.2; 2.1; 2.1 |
| dear-rung | Last | 60.5; 0; 60.8 | 0; 0; 0 | 2,015; 2,185; 2,109 | 3,641; 3,375; 4,002 | 98.53; 100; 98.55 | 0; 0; 0 | 2.8; 3.1; 2.7 |
|  | 62d3e527 | 0; 60.6; 0 | 0; 0; 0 | 2,002; 2,185; 2,134 | 3,285; 3,672; 3,547 | 100; 98.55; 100 | 0; 0; 0 | 2.9; 3.1; 2.7 |
|  | 35180075 | 0 | 0 | 2,002 | 3,285 | 100 | 0 | 2.9 |
|  | 0.6.0 | 76,527.5; 76,727.3; 67,841.9 | 0; 0; 0 | 4,002; 4,002; 4,002 | 4,002; 4,002; 4,002 |  |  | 13.1; 13.6; 9.5 |
|  | `tracker` | 54,325.5; 64,121.2; 56,291.8 | 0; 0; 0 | 4,002; 4,002; 4,002 | 4,002; 4,002; 4,002 | 29.41; 26.09; 37.68 | 0; 0; 0 | 5.4; 6.5; 5.7 |
| caches-4x | Last | 0; 0; 0 | 228; 161; 133 | 863; 706; 875 | 2,404; 2,478; 2,228 | 100; 100; 100 | 0.03; 0.02; 0.01 | 0.3; 0.2; 0.6 |
|  | 62d3e527 | 0; 0; 0 | 228; 161; 133 | 863; 706; 875 | 2,404; 2,478; 2,228 | 100; 100; 100 | 0.03; 0.02; 0.01 | 0.3; 0.2; 0.6 |
|  | 35180075 | 0 | 161 | 809 | 2,689 | 100 | 0.02 | 0.3 |
|  | 0.6.0 | 0; 0; 0 | 7,360; 7,920; 4,957 | 548; 274; 391 | 2,269; 2,228; 2,310 |  |  | 1; 1; 0.9 |
|  | `tracker` | 9.5; 0; 0 | 874; 38; 66 | 1,721; 1,758; 1,758 | 3,269; 2,556; 3,103 | 99.75; 100; 100 | 0.12; 0.01; 0.01 | 0.9; 0.5; 0.6 |
| caches-2x | Last | 0; 0; 0 | 2,051; 1,738; 2,232 | 736; 280; 488 | 2,275; 2,241; 2,746 | 100; 100; 100 | 0.18; 0.19; 0.2 | 0.8; 0.8; 0.9 |
|  | 62d3e527 | 0; 0; 0 | 2,099; 1,757; 2,232 | 735; 439; 488 | 2,275; 2,267; 2,746 | 100; 100; 100 | 0.18; 0.18; 0.2 | 0.8; 0.8; 0.9 |
|  | 35180075 | 0 | 2,346 | 782 | 2,275 | 100 | 0.19 | 0.8 |
|  | 0.6.0 | 1,424.5; 579.3; 778.7 | 30,190; 29,421; 32,925 | 274; 280; 295 | 4,002; 4,002; 1,905 |  |  | 1.4; 1.3; 1.4 |
|  | `tracker` | 427.4; 47.5; 512.8 | 6,562; 2,640; 5,935 | 1,758; 1,758; 1,758 | 4,002; 4,002; 4,002 | 93.23; 99.01; 91.54 | 0.22; 0.2; 0.2 | 1; 1; 1 |
| premiere | Last | 0; 0; 1.9 | 12,032; 10,534; 11,009 | 250; 250; 248 | 1,510; 1,158; 1,493 | 100; 100; 99.95 | 1.03; 0.67; 0.7 | 1.5; 1.4; 1.5 |
|  | 62d3e527 | 0; 0; 0 | 12,838; 12,292; 14,675 | 250; 246; 235 | 1,465; 1,156; 1,071 | 100; 100; 100 | 1.21; 1.12; 1.46 | 1.5; 1.5; 1.5 |
|  | 35180075 | 0 | 11,864 | 250 | 1,510 | 100 | 0.84 | 1.5 |
|  | 0.6.0 | 0 | 96,687 | 223 | 1,721 |  |  | 9.8 |
|  | `tracker` | 42,950.1; 43,437.0; 43,303.6 | 56,318; 55,957; 55,955 | 4,002; 4,002; 4,002 | 4,002; 4,002; 4,002 | 0.05; 0.2; 0.29 | 0.33; 0.27; 0.33 | 18.4; 18.7; 18.5 |
| homes-calm | 62d3e527 | 0 | 6 | 757 | 2,359 | 100 | 0 | 0.8 |
| four-isps | 62d3e527 | 0 | 5 | 782 | 2,402 | 100 | 0 | 0.8 |
| three-storms-small | Last | 2.1; 2.1; 7.8 | 6,644; 6,515; 6,890 | 591; 599; 604 | 3,412; 3,207; 3,418 | 99.92; 99.92; 99.72 | 0.62; 0.6; 0.59 | 0.5; 0.5; 0.6 |

## The three storms on real processes

```sh
./hearthcast drill scenarios/drill/three-storms-small.toml --shrink 256 --out DIR    # with its seed replaced
```

Six in turn would not have fitted in the time left. So **each pair ran at once,** on nine cores each, which they swapped each round, with placement on the other fourteen. All kept the five promises.

| Seed | Build | Refused | Downgraded | First segment, ms: median; p99 | Clean viewings, % | Switches a minute | Timers late at p99, ms | Homes' CPU a request, ms | Wait, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 11, a rehearsal | 0.6.0 | 147.5 | 14,356 | 623; 3,611 | | | 51.5 | 4.33 | Up to 199 |
| | a501e63f | 61.0 | 7,598 | 577; 3,682 | 97.93 | 0.94 | 33.5 | 4.04 | |
| 77301 | 0.6.0 | 29.1 | 10,777 | 596; 3,682 | | | 44.3 | 4.68 | 3 |
| | Last | 1.4 | 6,721 | 543; 3,682 | 99.95 | 0.66 | 3.7 | 3.83 | |
| 77302 | 0.6.0 | 22.7 | 10,687 | 592; 3,631 | | | 44.0 | 4.55 | 8 |
| | Last | 2.8 | 6,423 | 546; 3,652 | 99.90 | 0.66 | 3.5 | 3.77 | |
| 77303 | 0.6.0 | 156.0 | 16,493 | 611; 3,682 | | | 60.2 | 4.42 | 45 |
| | Last | 14.2 | 7,210 | 556; 3,682 | 99.48 | 0.76 | 26.4 | 4.53 | |

**The gain in refusals is not all the product's.** Each build brings its own harness, and 0.6.0's called every run saturated, for its late timers, on about half of its nine cores. So did the rehearsal of 0.7.0.

## Placement

```sh
./hearthcast bench placement --mix homes --rate R
```

0.6.0 was given [the same mix](placement-speed.md#with-sound-and-look-ups-in-070): 14190abe's changes under `lab/src/main`, with `ExcerptQuery.inQuery` made public. Its generator still lacks
[pauses between repeats](scheduler-restarts.md#the-generator-was-not-a-home), and its sound asks for grants of its own, as that release does.
The builds took turns, on six cores at 30,000 and eight at 80,000, beside the drills. No grant was wrong, and no poll failed. An undecided request counts as 10 s.

| Requests a second | Build | Held | Requests per CPU-second | Asks a second | Per CPU-second | p50; p99; p99.9, ms | Undecided | Bytes a box | Datagrams in; out |
|--:|---|---|--:|--:|--:|--:|--:|--:|--:|
| 30,000 | 0.6.0, a rehearsal | Yes | 40,268 | 4,852 | 6,500 | 1.6; 7.4; 10.6 | 0 | 2,192 | 0.46; 1.12 |
| 30,000 | 0.6.0 | Yes | 40,983 | 4,918 | 6,700 | 1.6; 7.4; 10.7 | 0 | 2,080 | 0.46; 1.13 |
| 30,000 | Last | Yes | 104,529 | 3,476 | 12,100 | 2.6; 5.2; 7.2 | 0 | 2,408 | 0.45; 0.38 |
| 30,000 | 0.6.0 | Yes | 48,387 | 4,849 | 7,800 | 1.6; 3.5; 5.7 | 0 | 1,749 | 0.46; 1.12 |
| 30,000 | Last | Yes | 94,936 | 3,458 | 10,900 | 2.7; 5.3; 9.0 | 0 | 1,733 | 0.45; 0.38 |
| 30,000 | 0.6.0 | Yes | 46,948 | 4,857 | 7,600 | 1.6; 3.9; 5.8 | 0 | 2,079 | 0.46; 1.12 |
| 30,000 | Last | Yes | 109,489 | 3,483 | 12,700 | 2.7; 5.3; 7.8 | 0 | 1,853 | 0.45; 0.38 |
| 80,000 | a501e63f, a rehearsal | No | 100,125 | 9,824 | 12,300 | 3.9; 190; 210 | 0 | 1,568 | 0.44; 0.34 |
| 80,000 | 0.6.0 | No | 58,910 | 15,638 | 11,500 | 2.1; 248; 10,000 | 1,180 | 1,645 | 0.49; 1.08 |
| 80,000 | Last | No | 140,347 | 9,233 | 16,200 | 2.3; 7.4; 277 | 20 | 1,838 | 0.45; 0.36 |
| 80,000 | 0.6.0 | No | 60,138 | 14,628 | 11,000 | 1.9; 209; 10,000 | 756 | 1,563 | 0.48; 1.08 |
| 80,000 | Last | No | 130,276 | 9,497 | 15,500 | 2.5; 26; 10,000 | 103 | 1,938 | 0.45; 0.37 |
| 80,000 | 0.6.0 | No | 57,028 | 15,334 | 10,900 | 2.4; 10,000; 10,000 | 1,601 | 1,483 | 0.49; 1.02 |
| 80,000 | Last | No | 108,828 | 9,665 | 13,100 | 2.9; 33; 10,000 | 108 | 1,721 | 0.46; 0.32 |

Between the two runs at 30,000, on the same cores, one core of each of these gave so many replies a CPU-second:

| | Rehearsal | Round 1 | 2 | 3 |
|---|--:|--:|--:|--:|
| Debian's opentracker, 2 peers | 102,473 | 125,697 | 152,672 | 116,774 |
| With 30 | 86,774 | 108,251 | 130,915 | 116,516 |
| A UDP echo in C, batched; plain | 215,010; 146,402 | 193,201; 161,787 | 228,543; 176,175 | 181,006; 157,118 |
| A lease script in Redis | 22,332 | 40,611 | 42,023 | 27,675 |

The median is 2.2 times 0.6.0's at both rates. At 30,000 it is 0.62 to 0.94 of opentracker's, against a mark of 2.
**Neither build held 80,000.** The last one left requests undecided there, which the rehearsal had not. The shard and the generator both changed in between, and we did not find which is the cause.

## The origin

```sh
./hearthcast bench origin --cores 1 --segment-kb 20 --rate 5000 --files 10000
./hearthcast bench origin --cores 1 --segment-kb 200 --rate 2000 --files 2000
./hearthcast bench origin --cores 1 --segment-kb 2000 --rate 200 --files 200
```

The new build is a501e63f. The builds took turns. The three sizes ran at once on four, five and five cores, with the ledger on the rest. nginx is Debian's 1.22.1.
The waits were 2,825, 422 and 48 s for 0.6.0, and 536, 113 and at most 199 for the new build, so **the first round of 0.6.0 says nothing of it.** In that round it lost 597 transfers, and nginx 2,046. No others were lost, and no byte was wrong.

| Size | Build | Transfers per CPU-second | nginx | Cold | nginx | p99, ms | nginx | Offered 8 Gbps, Mbps in time |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 20 KB | 0.6.0 | 3,244; 12,225; 12,690 | 9,242; 8,945; 9,634 | 2,140; 9,434; 8,696 | 6,803; 8,547; 8,772 | 877; 4.6; 6.0 | 692; 18; 3.0 | 23; 10; 28 |
| | New | 10,309; 14,881; 13,441 | 8,865; 9,881; 9,785 | 6,897; 9,091; 9,524 | 7,813; 8,403; 8,696 | 25; 3.8; 4.5 | 68; 6.4; 3.5 | 3; 19; 10 |
| 200 KB | 0.6.0 | 1,304; 3,683; 4,386 | 1,577; 2,066; 2,242 | 1,003; 2,778; 2,703 | 1,493; 2,326; 2,198 | 680; 47; 4.7 | 987; 179; 129 | 630; 7,010; 6,976 |
| | New | 3,284; 4,338; 4,773 | 1,874; 2,235; 2,516 | 2,381; 2,985; 2,941 | 1,980; 2,273; 2,326 | 71; 6.0; 4.4 | 442; 264; 70 | 4,944; 6,261; 6,236 |
| 2 MB | 0.6.0 | 290; 399; 454 | 200; 235; 275 | 132; 294; 313 | 215; 253; 323 | 557; 37; 21 | 926; 220; 20 | 1,632; 7,074; 7,314 |
| | New | 375; 438; 460 | 245; 260; 297 | 220; 351; 385 | 227; 345; 385 | 44; 19; 18 | 136; 15; 24 | 5,809; 6,786; 6,722 |

The new build's ratios to nginx are like 0.6.0's, so no gain shows. They are higher than [on a saturated machine](origin-speed.md#070-and-the-roofline), mostly because nginx made about 40% fewer transfers here; we do not know why.
At the cap the new build sent 4 to 11% less in the last two rounds, which was not traced. At 20 KB the cap is nearly four times what the core can send, and both builds finish almost nothing in time.

## The ledger

```sh
./hearthcast bench ledger --rate 2750000 --boxes 4000000 --seconds 25
```

The builds took turns, alone on the machine. No balance was wrong.

| Build | Held | Receipts per CPU-second | p50, ms | p99, ms | Max, ms | Batches resent | Restart, s | Wait, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 0.6.0, just after the simulations | No | 266,672 | 33.9 | 346 | 1,056 | 5,340 | 12.5 | Unknown |
| 35180075 | No | 285,686 | 18.4 | 103 | 1,053 | 28,126 | 12.5 | 4 |
| 0.6.0 | Yes | 288,396 | 16.9 | 74 | 1,035 | 1,334 | 13.7 | 5 |
| 35180075 | No | 285,480 | 17.1 | 102 | 1,046 | 14,189 | 12.3 | 2 |
| 0.6.0 | Yes | 302,061 | 14.5 | 75 | 1,034 | 671 | 11.5 | 0 |
| 35180075 | Yes | 272,001 | 21.0 | 89 | 1,065 | 12,923 | 13.7 | 17 |

The cost is the same within the spread. The new build resent more in every pair, which was not traced.

**A wrong guess:** we first gave it 18 cores beside the origins, and neither build kept up. 0.6.0 credited 0.47, 2.09 and 2.25 million a second, and a501e63f 2.14, 2.15 and 2.70,
at 173, 287 and 269 thousand a CPU-second against 263, 267 and 299, with no balance wrong.
