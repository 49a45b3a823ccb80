# Leads

Suspicions that model testers had no time to show on real processes. Each is from reading, unless it says that it was seen.
They stand here as they were reported. What became of each is in [`leads/`](leads), by area, but for those of [the last section](#without-a-verdict).
Some verdicts are "not tried". In the three sections before that one, only the stalled homes' headers are.

## The core under faults, at 32fec20

- **Seen once:** when 5 of 18 boxes came back, central carried 70 to 100% of a live channel for 10 s. The count crossed 16, where `Channels.parts` changes to stripes; but five JVMs were starting on a full machine. `scheduler_relays` also stayed above the number of boxes (26 for 9).
- **A `RunCopy` that is told "missing" three times never asks an origin again** (`Download.mayTryOrigin`). In a box without shelves it is never dropped either (`Copies.tidy`), so a root copy made during an origin's restart may stay empty.
- **`Census.isOutage` lasts 10 minutes** after a third of a shard's boxes go without a word, which a box that is stopped seems to do too. Meanwhile a warm shard orders no fills or copies, even to idle boxes, and `--preheat` should stand still.
- **A home never leaves an origin that is merely full** (`Download.onOriginEnd`, `Central.pick`), so it can be refused as `NO_CAPACITY` while another origin's share is idle.
- **A server or box whose disk hangs on writes stops following the directory,** since `CachedDirectory.adopt` writes under its lock. A box whose reads hang goes on taking leases, and its `/health` looks only at writes.
- **An origin that was paused, or cannot hear one shard, reports healthy shards as down** (`Origin.onPoll`), and homes then pass them over for 32 s.
- **More than 16 tickets at once under one pass** can reach an origin's threads out of order, and are turned away as stale (`ReplayGuard.WINDOW`). The library allows 64 open requests.

## Clients and publishing, at 32fec20

- **A live DASH channel never ends in real players.** After ffmpeg's end and "The stream has ended", neither Shaka 5.3.8 nor dash.js 5.3.0 reached `ended` within 35 s (4 of 4); all six HLS players did. No control straight from the source, so it may be the players' own. Look at `LiveDash.render`, `Mpd.makeStatic`.
- **dash.js stuttered for the remaining 45 s after a plain `--live` restart** on the same encoder, where Shaka went on. Once, under load. The manual says that a DASH player may have to reload.
- **`discard` can erase a replaced or unpublished edition** (`control/CatalogRules.isDiscardable` spares only the listed one). Two overlapping publishes of one package share a draft. If one commits and is replaced, Ctrl-C on the other deletes an edition under its viewers (O24). An earlier Ctrl-C fails the other publish.
- **A replaced live event gets a pause of 5 minutes, whatever its length** (`control/Leftovers.pause`: a live track has 0 segments), against O24.
- **Live DASH never reads an initialisation segment again within a period** (`LiveDash.take`). A packager with a fixed start time that restarts with other settings leaves new viewers with the old one.
- **At a publisher's start, one 503 makes a gap with no retry** (`LiveTrack.look`: the first listing is never "young"), against O14.
- **HLS and DASH of one fetched title can swap rungs** if segments differ only by query and the manifests list them in other orders. `DashPackage.ofSlots` makes its paths without `WebFolder.named`.
- **The top URL's token goes to another host's mirror** (`Mirrors.first` keeps the query that `WebFolder.with` added for the top's own site).
- **`/NAME/?hearthcast-edition=N` redirects to the newest edition** (`box/.../OpenTitles.find` drops the parameter).
- **`Range: bytes=0-` on an empty file is 416** (`box/.../FileSender.send`). ffmpeg sends that header for every segment.
- **A spliced window loses unknown header tags,** such as `EXT-X-IMAGES-ONLY`, once its first segment slides out (`LiveWindow.Reading.add`).
- **A 307's `hearthcast-waited-ms` may stay in a live player's reload URL,** and shorten its patience for good (`box/.../Target.again`).
- **`--library` refuses `film.m3u8` beside its own folder `film/`** as two titles of one name (`Library.addFolders`).

## The operator's tools, at 32fec20

- **An emptied origin counts nothing of a live or ended title as lacking** (`Repair.count`). `status` should pass before an event's recording is copied.
- **A repeated `close` does not finish one that the first build left half done** (span 0, `Payouts.unclosed`). The period's export then leaves out a group.
- **Restoring an older backup and then a newer one** starts the second run of home ids below the first, and enrolments reach it in the end (`ControlState.resume`).
- **A title begun with the old key during the last pass of `--manifest-key --retire` is not seen**: the pass lists editions at its start, and takes long in a large library.
- **The runbook contradicts itself for a replica whose host is gone:** "restart neither of the other two", and for a move "first restart the other two".
- **docs/origins.md gives a week** to bytes that a restore undid. A later edition of a name that the backup has gets 3 hours (`Leftovers.of`).

## The fixes to the ledger and control

- **One restored group, auto-reconciled from a stale folder,** silently ignores `--paid NAME` for a period that group 0 knows. The next close then closes NAME again in that group, with credit earned since, which is never paid.
- **A control backup lacks `Losses.changedIn`,** so after a second restore a server that missed both overrules fallbacks and revocations undone between them.
- **Ledger commands now need the replicas to have a directory** (`inForce <= number`). After all disks are lost, `export` and `reconcile` wait for control's restore.
- **`Replica.makePrivate` fails for a user who is not the folder's owner,** as on a group-writable volume. A folder that 32fec20 ran from would not open.
- **A damaged last entry whose checksum ends in a zero byte** passes for torn (`LogRepair.endsBy`), 1 time in 256.
- **A backup taken between two groups' closes:** restore takes `latest.backup` only for the group that had not closed, and drops the other's later credit though that file has it.
- **`close` waits without limit** for `payouts/.lock`, if another close is paused.

## The fixes to publishing

- `PackageKeys.SCRIPT` also matches folders. A local key written with its whole path under `tv.example.pl/` or `x.do/` would be refused.
- `WebFolder.givesStrangers` catches only `Refused`. A source that gives strangers a login page with 200 would be retried, and end with the wrong message.
- `HttpSource.toItsEnd` asks twice for an unframed answer, which fails where a URL works only once.
- `LiveSeams`: ffmpeg writes no DISCONTINUITY-SEQUENCE. Once its tag slides out, a playlist that joins is spliced with a count, while the others go out as written, without.
- `OriginAddresses`: a detour that is not up at the publisher's start is dropped for good.
- A key that first appears in mid-stream and is refused should freeze a channel as in `ad_link_freezes_channel`.

## The fixes to the home

- **`Fetcher.wasRevoked` outlives `revoke --undo`.** Until the viewer has played something from the network, a scheduler outage is reported as `REVOKED` (V7).
- **A disk filled by other files stops a box's lending for good,** since `receipts` cannot be rewritten, with no slots nothing is written to the cache, and so `CacheRoom.onFull` never makes room (X8).
- **A proof that reaches a box after its key change** goes to the stopped core's `Outbox`: it is stored, but the new outbox has already loaded the store, so it waits for the next start (L15). Proofs may now come 5 s after a lease, and the core is replaced 4.2 s after its notice.
- **A URL with `hearthcast-edition` that the home does not know is 404 without a poll** (`OpenTitles.title`). A box that restarts on an older directory, as it now can on a full disk, tells a player that its edition has gone.
- **A request that is moved to a new core at a key change** loses what it had fetched and keeps its deadline, so on a slow line it should be refused.
- **Seen once:** after two boxes were restarted twice just after a publish, one or both had under 5 MB cached 120 s later. It may be `Census.isOutage`. Not traced.

## The fixes to restores

- `Gaps` treats `drained` and `spec` each as one setting: draining scheduler B after a restore drops a late server's drain of A, and any `apply` drops a late server's `apply`.
- A fallback that was turned off, on a title that was then unpublished, is back after a restore: `Recall.refresh` skips names that the servers no longer list.
- `AdmissionKeys.mergedWith` takes the later epoch whole. `--retire --stolen` after a restore is not held up by unheard servers, so a late one with a forced later epoch brings the stolen key back.
- `MovedOrigins` trusts `directory_controls_answering`, which is some seconds old. With a one-way cut (control reaches the origin, not the reverse) just before `apply`, the move is accepted.
- `Rejoin.waive` takes a floor from a peer of another lineage, which `onAnswers` now refuses to do.
- `LogRepair.hasHole`: an entry that starts on a sector's last byte, with that one byte zeroed, passes for torn, however much sound log follows.
- `recover` while control is half upgraded: a new leader cannot commit `SetBack`, and the old replica cannot restart to upgrade while the third is gone, so it takes a second `recover`.
- A former id's receipts: not run. Those of a box that enrolled again under 32fec20 stay in `receipts` for good, and so do a revoked id's.

## From the reading behind the fixes

- Two ladders that share a lowest rung, relayed by one box, can remove each other's cached parts.
- `Playback.guides` keeps the guide of a former top track.
- `Repair` does not compare hashes between origins, so an origin on a disk from the middle of an upload keeps what it has.
- Uploads wait out their 25 s on an origin whose disk hangs.
- `Leftovers.pause` is too short for a film of several periods.
- Files that DASH's `SegmentTemplate@index` and `@bitstreamSwitching` name are not published.
- A source that keeps every size and key but changes its manifest, before any segment is read, goes unnoticed.
- A live top playlist that hangs still holds up its round.
- The library's `findTitle` still gives null when no scheduler answers; `lookUpTitle` throws.
- A passing read error still costs a limited box its month's allowance, and its cache.

## Clients' records

`history_run.py` ran on seeds 101 and 201 at 32fec20, and on 6601 and 6602 at 925cc68b, at loads of 75 to 310 on 32 cores. The later two broke one rule, which the earlier broke too:
6 of 8,372 fetches ended up to 0.17 s late. Those printed had deadlines under 175 ms, and most were a process's first. Untrue reasons for refusals, seen before, were gone.
No key was changed in those runs, and revocation had nothing to judge.

A checker of another model tester ran on seeds 801 to 805 at 4365a818, at loads of 75 to 316, with key changes, revocations, and full, empty and old disks.
It judged 19,635 bodies, 39,234 transfers, 120,380 seconds of egress and every balance, and those promises held. 23 of 19,039 fetches were up to 0.35 s late.
A plain timer beside them was nearly as often late, but the worst came in a JVM's first seconds, and still need a quiet machine.

A third model tester ran that checker on seeds 1401 to 1403 at e04b115a, at loads of 105 to 314, and added hung, dead, full, failing and slow disks and starved processors. It judged 11,059 fetches and 5,869 requests to gateways.
The cap peaked at 98.1% in whole packets, the ledger matched the boxes' journals, and service recovered. One alarm about a command was the checker's own race. The other rules held, but for deadlines:
26 fetches were up to 0.46 s later than their process is known to have stood still, nearly all with deadlines under 0.35 s. That is not cleared. The rule on true reasons excuses `UNAVAILABLE` near any fault of an origin.

## The later fixes to publishing

- Files named as `jam-session-video=400000-1.ts` pass for tokens and are renamed, with a notice. They play, but lose the fallback. Seen once.
- `NamedKeys` refuses a fetched package whose ETags changed and whose key URL has a stamp that changes by the minute, though its bytes are the same.
- `UrlTokens.QUERY` runs through `]]`, so scrubbing a VAST URL in an MPD event's text can eat the end of its CDATA.
- `--library`: a title whose top playlist is unreadable hides the titles below it.

## The later fixes to the directory and the cap

- Under a small share, some dozens of stalled homes may turn much of the cap into headers. A closed socket's retransmissions are never charged.
- A ledger replica writes `directory.json` before it has checked that the folder is its own.
- A home that changed its key on a full disk, and restarts after `--retire`, has only the old key. One whose write of the key hangs misses later epochs.
- Any failure of the cache's probe counts as a full disk, so a disk that is remounted read-only loses its cache, at 4 MiB in 10 s.

## The last fixes to the core and the home

- With the only origin killed, the gateway said `TOO_SLOW`, "within its cap", and not `UNAVAILABLE`. Seen once.
- `Fetch.isBack` lets an abandoned top rung go first while the line's rate is unknown. It needs a real player in mid-stream.
- A look-up takes a stale scheduler's word after 0.5 s of searching, and may be 404 for a title that exists.
- A box whose own calendar is weeks behind, and is then set right, also gets a second allowance. Seen once.

## Without a verdict

From the last eight testers, at e04b115a and on the fixes since.

### The core and the home

- **Seen once:** with control silent and one scheduler killed, look-ups were 503 for up to 6.6 s, though the other was up. While a search runs, `HomeDirectory.refresh` asks only the last that answered.
- **Seen once:** with control and one scheduler paused, homes finished 50 look-ups of unknown names where e04b115a's finished 72.
- **Seen:** five fetches were `UNAVAILABLE` within 20 s of a fault of one origin's disk. Two were probably [standing back](bugs/standing_back_refuses_viewers.md); three live ones were not traced. A moved origin without a share gave that reason too.
- A transfer that an origin cuts off or sheds before its first byte counts as shut, so the cap's refusal may say `UNAVAILABLE`. 150 tries did not show it.
- A home may not wait out an origin's stall: if it is the second with nothing in between, if its pass still tells of an old silence, or if its shard is cut off from that origin.
- `Front.isLost` forgets an epoch only while control is unheard, so two short windows a minute apart could expire honest receipts.
- `Allowance` times a stuck write by the calendar, so a jump back hides it.
- **Seen, not cleared:** [the change for short buffers](bugs/household_loses_its_line.md) may have made real boxes worse.

### Players and publishing

- **Seen once:** with no scheduler, Shaka stood still for 5 s on live DASH before it went on at the fallback. `hearthcast-live/` names are never redirected.
- **Seen once:** GStreamer's live `dashsink` channels had not ended 25 s after their packager, which may write no final MPD.
- **Seen once:** a player that had followed edition 1 into 2 got lower numbers for its end once edition 3 began (`OpenTitles.isLeftBehind`). Since [shown and fixed](bugs/numbers_go_back_at_replaced_end.md).
- **Seen once:** after the cap fell to 0.1 Mbps, a live ladder's fallback was offered for 2 to 3 s more, and Shaka sent it one request.
- A key that changes under its name, or a full window, may renumber discontinuities. Lowering `--share-percent`, or a publisher's outage just longer than the window, may meet [the fallback's other numbers](bugs/fallback_has_other_numbers.md).
- With a fallback and no scheduler, `LocalFirst` gives up after 0.2 s even on a file that cannot be redirected.
- `DashPackage.dropRepeats` compares only neighbours, so a segment that an ad splits may reach the library twice.
- The rest of a grown file is dropped if the next segment is a range that starts past 0. A library viewer that changes rung misses it, or gets another rung's.

### The operator's tools

- **Seen in two of three runs:** the `apply` that ends a restore on new hosts exited with 1, for an origin's older directory. A repeat passed. With every server on new hosts, control probably never resumes by itself.
- **Seen once:** a twin that was copied from a running box sent its receipts again, and 17 expired. They had probably been paid.
- A repeated `init` without `--config` finishes a complete draft, but exits with 2. `init` also refuses an empty `data/`, such as a mount point.
- **Seen:** the archive was still named 0.3.0, so unpacking it beside the old one overwrote that. It is now 0.4.0.

### The last fixes to live and publishing

From a model tester of the fixes, at 6cf84bec.

- **Seen in four of four runs, and new with 837efecb:** with ffmpeg's `append_list`, the gateway gives a discontinuity sequence of 1 and the fallback none. hls.js that changes rung at the fallback reports a mismatch on its return, and recovers, losing 4 s if sound is separate. With no other rung it may be fatal.
- Those counts are frozen by playlist. If a publisher starts when the tag has left one rung but not the sound's playlist, they may differ for good.
- **Seen once each:** a token that is a word reaches homes if the source hangs up, or answers 500 or 404, without it, which is a known issue. From reading, a 403 and then a dropped connection on the full URL is also remembered as "not demanded".
- If the next edition is live, one failed try sets `isEndLearned` for good. If it is not, and the old index is lost, requests may be refused for good.
- **Seen once:** dash.js whose box restarts across a channel's end stalls 4 s short of it, with an old box too.
- Not tried: ended MPDs with several periods, skipped numbers with the fallback, nginx-rtmp, `isTail` through the library, and disk faults.

### The last fixes to the core and the commands

From another, at 6cf84bec.

- **Seen once:** `control restore --index 0` with another cluster's admin token exits with 0 while control runs, into a folder that no replica has locked. A refusal counts as "stopped". `ledger restore` exits with 2. Since [shown and fixed](bugs/restore_takes_refusal_for_stopped.md).
- **Seen, at e04b115a too:** a box with a title in its cache holds middle and top segments for their full 2 s with 800 Mbps idle, more often than one that fetches from central. The client read no playlist and asked back to back, so it needs a real player.
- `Central.spare` counts an origin that stands back or has no share as heard, so beside a dead one the early refusal may not come.
- Origins read files on up to 512 platform threads a pool, each with its own cached buffer. Memory with 16 MiB segments, and over 512 calls that wait on a paused peer, were not tried.
- Once a publisher has been held back, control's death costs it 10 minutes, and is reported as the wait for ids.
- Not tried: three drains at once, several shards a scheduler, live channels on a hung origin, and a first look-up that succeeds after 3 s.

## From the trials

- **Seen in two starts at a load of about 150:** `tools/homes/run` gave up, since control had no quorum when its first command's patience ended. Both started at a load of 12.
- **Seen once, on a saturated machine:** in the audit's `one-way`, restarted ledger replicas took about 60 s to elect a leader. On a calm one [every rule held](weak-tests.md#the-one-way-drill).

## At 64bf3a0a

From model testers of clients' records under faults, and of clients and publishing. Their scripts and logs were lost with the machine.

- A box's `/health` was 503 ten minutes after its full disk had been freed.
- A standby waits 25 s for an origin whose reads hang, and so may an on-demand `publish`. A box whose reads hang waits 5 s for each cached segment.
- **Seen once:** three dash.js players played 2 s in 6, and hls.js never started on a playlist of ffmpeg's `append_list`.
- Shaka Player on dated live HLS stalls for 30 s after an encoder's restart.
- ffmpeg gets 416 for a `data:` key that was moved out of a playlist with byte ranges.
- Long thumbnail segments may mislead `markEarlyEnds`.

The records of seeds 2301 to 2303, at loads of 130 to 440, had no wrong bytes in 13,433 fetches, no excess in 24,982 leases, none of 24,800 receipts lost or doubled, and the cap held in 47,364 windows.
69 of 11,045 library requests ended up to 0.5 s late, which cannot be judged at that load.

## At 3f83e226 and on the fixes since

From eight model testers: of publishing, live channels, the core, the operator's tools and upgrades, and three of the fixes. All are from reading unless they say otherwise.

- **Seen once:** with an origin's disk hung, a standby on another encoder took over in a new edition, and two listed segments got 404. They may have been gaps. Another standby that took over late turned five listed segments into gaps.
- **Seen once:** ffmpeg 5.1 got no frame from live DASH, from the earlier box too. It played for another model.
- A viewer who returns to a channel that has stayed behind may get an MPD that is minutes old, since `Standstill` advances only on requests.
- `mayEnd` waits 1 s, so one paused control replica may let a late end through.
- In a cluster of two or more, a starting origin says "missing" for up to 4 s. Restarting all with a large store may refuse early; 1,500 segments did not.
- `Search.listShards` lists four of a region's shards, so a larger region with several drains may miss boxes.
- `Recall` counts emptied servers as having answered when it judges whether a restore is blind. Two purges of one title at once share a note.
- A box of 3c44df0 writes `usage` only at its tenth review or a clean stop. If it is killed before that and upgraded under `--monthly-gb`, it may upload nothing until the next month.
- **Seen:** the README's `sim` prints `receipts_expired=8`, while the promise of credit holds. They are [replays](verdicts.md).
- Key hosts that alternate at random may make `publish` refuse an unchanged package. Fetched ASS subtitles that open with a comment are **seen** to be refused, since [the check for error texts](bugs/error_text_as_subtitles_or_key.md).
