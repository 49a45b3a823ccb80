# The journal

One entry for each design decision: the problem, the options with their numbers, and what failed. Each tells what was so when it was written; [the manual](../README.md#documentation) tells what is so now.

## Placing requests

- [Leases: who may book a box's slots](leases.md)
- [Runs: one ask for sixteen segments](runs.md)
- [Pools: the shard introduces, and homes decide late](pools.md)
- [Availability: three numbers from the box, and a predictor that learns in place](availability.md)
- [Fewer datagrams for each decision](fewer-datagrams.md)
- [Backing off: overloaded shards, and queues that all sources share](backing-off.md)
- [Late boxes: a tenth of a fleet that held up the rest](late-boxes.md)
- [A throng's joiners, and the median start](joiners.md)
- [A city starts together](mass-start.md)
- [Hoarding: how many slots one home can hold](hoarding.md)
- [A shard's work at a region's size](region-size.md)
- [What a decision costs](placement-speed.md)
- [What a request costs inside the shard](shard-misses.md)
- [Who tells a box of a viewer](porters.md)
- [Why a shard seemed not to recover](standing-queues.md), [its stall](stalls-of-shards.md), and [playing before joining](playing-before-joining.md)
- [Polls by datagram](polls-by-datagram.md)
- [Sound on the picture's grants](sound-on-the-pictures-grants.md)
- [Batches, the collector and the kernel](kernel-path.md)
- [Five trade-offs, each built both ways](trade-offs.md)
- [ISPs: one draw that prefers the asker's own](isps.md)

## Rungs, hedges and shortage

- [Playing the top rung whenever there is supply](top-rung.md)
- [Which rung to promise, and who crosses a full link](forecast.md)
- [Choosing the rung late, for players that we do not control](late-choice.md)
- [Shortage: who gets which rung](shortage.md)
- [Hedging: when to ask for a second source](hedging.md)
- [A new viewer's first segment](first-segment.md)
- [Playing whatever the line can carry](thin-lines.md)
- [Overload](overload.md)
- [Homes on a full processor](full-hosts.md)
- [Ranking: how many viewers a byte serves, and how soon](ranking.md)
- [Searching for bad worlds](bad-worlds.md)
- [Players that cannot read ahead, and other needless refusals](blind-players.md)
- [Making an unmodified player step down](steering-players.md)
- [Browsers in a sudden shortage](real-players.md)

## Caches

- [Shelves: what a box holds](shelves.md)
- [Filling empty caches](cold-start.md)
- [Cold copies: getting a run from one box to many](cold-copies.md)
- [Nonces: a key names bytes only within an edition](nonces.md)
- [Small caches: rationing cells](small-caches.md)
- [Slivers: coded pieces where boxes are few and slow](slivers.md)

## Live crowds

- [Crowds: live finals and surges](crowds.md)
- [The live cascade](live-cascade.md)
- [Relays: live in stripes, pulled through a tree](relays.md)
- [Many matches: feeders that are slow, and relays that are empty](many-matches.md)
- [Feeds: relays subscribe](feeds.md)
- [Following a channel: the edge from relays, and deltas](following-a-channel.md)
- [Premiere: a throng on a title that no box has](premiere.md)
- [Parts: from origins to viewers](parts.md), [publishing them](publishing-parts.md), [low latency at the gateway](low-latency-players.md), and [answering what was listed](answering-listed-urls.md)
- [Players at the edge, through restarts and takeovers](edge-through-faults.md)

## Between homes

- [The peer transport](peer-transport.md)
- [Filling the line, and what that costs a box](packet-path.md)
- [What a request costs on real sockets](request-cost.md)
- [Reaching boxes behind routers](routers.md)
- [Several routers, a carrier's NAT, and changing addresses](nested-routers.md)
- [Awkward lines](awkward-lines.md)
- [Short buffers on a busy host](short-buffers.md)
- [Viewers that report false times of arrival](false-arrivals.md)

## The box and its gateway

- [A box in 128 MB](box-footprint.md)
- [What a gateway may hold, and for whom](gateway-limits.md)
- [Carrying HLS on a transport that knows only numbered segments](hls-index.md)
- [DASH on the same index as HLS](dash.md)
- [The index states how a rendition is played](stated-order.md)
- [Pausing and starting over](start-over.md)
- [A way back to the CDN](fallback.md)
- [What a home says of a channel that it cannot see](cut-off-homes.md)
- [Who can reach each port](listeners.md)
- [What the library lists of a hole](holes-in-the-library.md)

## Publishing

- [Reading sources as CDNs serve them](sources.md)
- [A source's names are private unless they are declared public](private-sources.md)
- [Accepting a fetched file by its structure](accepting-by-structure.md)
- [Five things that a publisher cannot tell](changing-sources.md)
- [Editions: drafts, old editions and titles in place](editions.md)
- [Two copies before a title is confirmed](two-copies.md)
- [One verdict for a ladder, from every segment](one-verdict-for-a-ladder.md)
- [One author of a live timeline](live-programmes.md)
- [A live playlist's numbers, through a change of edition](live-numbering.md)
- [A standby for a live channel](standby.md)
- [One content for each key, through a takeover](takeover.md)
- [Control counts standbys, so that a publisher knows when to leap](counted-standbys.md)
- [Where a publisher cannot tell, it refuses](cannot-tell-in-publishing.md)
- [A live event's past: pages, and two starts](pages.md)
- [A past that is only away](prologue.md)
- [Where watchers go on after a leap](landing-a-leap.md)
- [A period that is announced late](late-periods.md)
- [Getting lost segments back from boxes](recall.md)
- [One gate for every live edition](listing-gate.md)
- [No earlier publisher undoes a removal](removals.md)
- [What is left when a page is lost](salvage.md)
- [Sealing an event's past](sealed-past.md)
- [One seam for a ladder, and a past that only grows](one-seam.md)
- [Hours and a budget for filling](filling.md)
- [The publisher's packages](publisher-packages.md)

## Origins and the cap

- [Origins' shares of the cap as leases](leases-on-the-cap.md)
- [The directory under the cap](directory-under-the-cap.md)
- [An origin that is short of CPU](origin-speed.md)
- [Publishing, the gateway and live ingest, against their floors](other-paths.md)
- [The whole fleet's servers](whole-fleet.md): [orders that are lost](lost-orders.md), and [schedulers that die or all restart](scheduler-restarts.md)
- [Bytes in flight at an origin](origin-intake.md)
- [Origins: one upload, and repair from each other](origin-repair.md)
- [A publisher knows origins by their runs](origin-runs.md)
- [Three origins keep a channel](keepers.md)
- [What a live title must hold](inventory.md)
- [Servers reserve egress before they send](reserving-egress.md)
- [Goodput at every door](goodput.md)
- [The HTTP ports: on Netty, newest handshake first](doors.md)

## Control and the directory

- [Getting control's decisions to 14M homes without depending on control](directory.md)
- [Homes fetch only the titles that they use](titles-on-demand.md)
- [Enrolling, revoking and readmitting millions of homes](enrolment-at-scale.md)
- [Keys: who holds what, and how they change](keys.md)
- [How boxes hear of a revocation](revocation.md)
- [Who may lend](who-may-lend.md)
- [Commands that are in force, and a restore that does not go back on them](in-force.md)
- [What the dashboard can know, and how the demo runs its storms](screens.md)
- [Restores: every command has a stamp, and one merge takes in any copy](restores.md)
- [Founding control, and what keeps a second founding from wiping the first](founding-control.md)
- [Health is what homes see](what-homes-see.md)
- [Sick is as survivable as dead](sick-servers.md)
- [Viewing figures: a sample of the present, counted by networks](viewing-figures.md)
- [A device's token is its id](device-tokens.md)

## The ledger and replication

- [Receipts that nothing honest can expire](receipts.md)
- [One receipt for a grant](totals.md)
- [Crediting exactly once with a little state per box](ledger-duplicates.md)
- [Remembering several starts of a box](several-starts.md)
- [Keeping a box's recent starts, and a model with restores](recent-starts.md)
- [2.75M receipts a second through snapshots](ledger-throughput.md)
- [Paying each credit exactly once](payouts.md)
- [Credit for bytes that never left the house](farming.md)
- [Rejoining after a lost disk](replica-rejoin.md)
- [Recovery: no copy is given up for one that has not heard it](recovery.md)
- [Copied data folders](copied-folders.md)
- [A ledger group that has gone back must say so](ledger-sightings.md)
- [No ledger group speaks for the others](ledger-groups.md)
- [Forgetting a start by its age](start-ages.md)
- [Two races in Ratis 3.3.0](ratis-races.md)

## Formats and releases

- [Formats: changed once, with room for what comes next](formats.md)
- [One offline migration](migration.md)
- [Upgrades to 0.4.0](upgrades.md)
- [The upgrade to 0.7.0, and its archives](release-0.7.0.md)
- [One module to a package, and the old shelves](packages.md)
- [Switches that are off by default](switches.md)
- [The work after 0.5.0: what is back, and what stays in history](unreleased-work.md)
- [What served only homes and servers before 0.6.0](old-homes.md)

## Measuring and testing

- [Random broadcasts: the live path's main test](random-broadcasts.md)
- [What their sweeps left](broadcast-sweeps.md)
- [The simulator's design](simulator.md)
- [A world of real homes](real-homes.md)
- [Baseline](baseline.md)
- [Making the baselines hard to beat](baselines.md)
- [One set of rules, for files and for a running simulation](checking.md)
- [What the harness got wrong](honest-harness.md)
- [The drill](drill.md)
- [A load generator that does not measure itself](load-generator.md)
- [Running the schedulers at full scale](scale.md)
- [Three storms on 100 and on 997 machines](many-machines.md)
- [Where the time goes in the evening peak](where-time-goes.md)
- [Turns: bounding what reaches an origin](turns.md)
- [Knocks that kept shards behind](knocks.md)
- [A fleet that gets no answers](unanswered-fleets.md)
- [Homes that are short of CPU](short-of-cpu.md)
- [The box on ARM and on Android](devices.md)
- [Start-up time, and tests side by side](start-up.md)
- [Tests that could fail by chance](steady-tests.md)
- [Planted faults](planted-faults.md)
- [One queue for all tests](one-queue.md)

## Records of checks, not designs

- [The last checks of 0.7.0](checks-of-0.7.0.md)
- [The last checks of 0.6.0](checks-of-0.6.0.md)
- [What the fixes of 0.6.0 cost in speed](costs-of-0.6.0.md)
- [0.6.0 against 0.7.0](old-against-new-0.7.0.md)
- [Figures of earlier builds](earlier-figures.md)
- [What the correctness fixes cost](cost-of-fixes.md)
- [The cases and clients' records at 0.4.0](last-run.md)
- [Changed tests](changed-tests.md)
- [Weak tests](weak-tests.md)
- [Are the changed tests as strict as before? (K154)](second-reading.md)
- [A second reading of the verdicts of "impossible"](impossible.md)
- [The open bugs' exact conditions](open-bugs.md)
- [Verdicts on the bugs that were known at 0.5.0](verdicts.md)
- [The known lists](known-lists.md), and [verdicts on those of 0.7.0](known-0.7.0.md)
- [Leads](leads.md), [those in control of 0.7.0](leads/control-of-0.7.0.md), and [testers' since](leads/testers-of-0.7.0.md)
- [Sightings that no test shows](sightings.md)
- [Sightings beside an origin's hung disk (K45, K67, K115)](live-sightings.md)
- [Where the manual's pages disagreed](pages-that-disagreed.md)
- [Second reading of 0.7.0: changed tests, and what cannot be fixed](second-reading-0.7.0.md)
- [A trial of the upgrade from 0.6.0, of parts, tokens and viewing figures](upgrade-and-parts-trial.md)

[`bugs/`](bugs) has a note for each bug that was fixed, [`leads/`](leads) has suspicions, and [`0.2.0/`](0.2.0) has that release's figures.
