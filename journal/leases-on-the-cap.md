# Origins' shares of the cap as leases

**Problem.** A share moved only when its origin confirmed, and a dead origin confirms nothing. With 4 of 12 origins lost, the rest could send 260 of 390 Gbps until an operator
gave each a new host. Leases from control alone would stop all egress while control is down.

## Options

The first three were worked out on paper and not built. Figures are the usable part of what origins may send, with three origins.

| Grantor | One dead | Control down | Two dead | One dead and control down |
|---|--:|--:|--:|--:|
| Nobody: fixed shares, as in 0.4.0 | 67% | 100% | 33% | 67% |
| Control | 100% | 0 | 100% | 0 |
| Most origins | 100% | 100% | **0** | 100% |
| **Any of three to keep a share, all three to move one** | 100% | 100% | 33% | 67%, or 100% if the share moved first |

With most origins as the grantor, the last of three sends nothing although every other server is well. Grantors that disagree about who is alive also need the cap cut into named slices,
since the medians of their amounts can add up to more than it.

The chosen design is asymmetric. A lease comes from most of control, or half of the origins, or most witnesses. Ending one takes most of each. A grantor answers with the share in its
own directory and stores nothing, and control's log stays the only place where shares are decided. So the end of a lease is one more kind of confirmation in `CapSplit`, and serves
a lower cap, an added origin and a retired one alike. Half of one or two origins is the holder itself, so small clusters are as before. While control answers,
an origin makes 1.5 calls a second, however many origins there are.

**What it costs.** An origin of three or more that is cut off from all three kinds of grantor stops after 8 s. No share moves while control or most witnesses are down.

## What went wrong on the way

- Control can stop between cutting a share and giving it out, or giving it back. All origins then run on 67%. Hence the *pact*: if all agree, they use even shares. A promise is the one thing that a grantor
  can forget, so an origin keeps to an even share for 9.5 s after its start.
- The property test passed the cap by 4 bytes a second at one seed of 6,000. A pact used the remainder of a division, which control also gave to a new origin.
- A real origin that was cut off lost its share only after 24.8 s, since control heard a renewal 9 s into the cut, and took it to be back. An origin that is heard but hears nothing would have
  kept its share for good, without a lease. A renewal now says whether control's answers arrive, and whether the origin knows that it is absent.
- `System.nanoTime` stands still in a suspend, and after any pause a sending thread can run before a timer. The limiter therefore reads the lease, by `CLOCK_BOOTTIME`, before each piece.
  No real machine was suspended; a test stops the one clock and moves the other.

## Checks

`LeasedCapTest` runs the split, the leases and the warden in virtual time, under crashes, old disks, pauses, one-way cuts, messages up to 15 s late, 1,000 ppm of drift, and changes of cap, origins and witnesses.
`-Dseeds=N` runs more. Six rules were taken out one at a time, and it failed for five. It passed without the wait for most of control, whose replicas lag too little in that model.

Three real origins under a cap of 24 Mbps, with eight homes asking for more, on two cores. nftables counted their packets with data. This is one run, from before the last repair to renewals.

| Event | Leases back at 97.5% of the cap after | Sent in the last 4 s | Busiest second |
|---|--:|--:|--:|
| SIGSTOP of one | 16.5 s | 91% | 94% |
| SIGCONT | 2.1 s | 91% | 94% |
| One cut off | 24.8 s | 78%, partly before that | 94% |
| One killed, with control's leader, a ledger replica and a scheduler | 16.2 s | 94% | 95% |
| It returns with an old disk | Before it was healthy | 92% | 94% |
| SIGSTOP of all of control | No dip | 89% | 94% |

Twelve real origins without homes, by their metrics: 98% of the cap was leased again 21 s after four were stopped, and 20 s after they were killed. It stayed at 98% with control dead.

Forty real origins on three cores never recovered from their start with the first version, 3a1355bd. Once control took over 0.5 s, each asked all the others, and had 92 calls under way, each costing
a handshake when it timed out. Control now has 1.5 s, and one call at a time goes to each grantor. Forty have not been run since.

## Details, as of 0.6.0

Control cuts the share of an origin that has been silent for 6 s. Once most witnesses, most of control and more than half of the origins know of the cut,
nobody can renew the old share. Control waits 9.5 s more, and gives it to the others. A new leader starts that wait again. The same wait ends any
other share that was cut and not confirmed, so a dead origin holds up neither a lower cap nor a new origin.

If just half of the origins are gone, those that were absent or standing back still get their even shares.

A share can be moved like this only after its origin has told control that it keeps to leases. An origin does so within about a second of its first start, and again
when schedulers or ledger replicas are added, removed or moved. So one of 0.4.0, or one that has never run, keeps its share, and in an upgrade nothing moves until more than half are new. Do not take an origin back to 0.4.0.

## Details, as of 0.7.0

An origin needs two replicas of control. Failing that it needs half of the origins, itself included, or more than half to pass its even share.

With two origins, what one gains while the other takes no requests is leased, so the other has its half about 12 s after the first is lost. Getting it back after catching up needs control.

A restored control that resumes without most servers cannot know whether shares had moved to the silent origins.
If they may have, and could still renew them, it gives no origin a share until those are back, or are retired or moved with `--stopped`.
A share is also held for a silent origin that only control's `cluster.toml` lists. If that never ran, take it out and run `apply --stopped`.
While most schedulers and ledger replicas are silent, all is held for an origin that only they may know of. Those with empty disks count as silent if an origin's is lost too, and a scheduler is silent or an unlisted server calls control. `--stopped`, on `control resume` or `apply`, is your word that none runs.
