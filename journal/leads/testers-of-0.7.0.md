# Model testers' leads after 0.7.0

Each section is one tester's: what it suspected and could not show, and what held. A lead is as it was reported, and a later fix may have closed it. Their finds are in [bugs/](../bugs).

## Clients and publishing, in 0.7.0

The machine's load was 100 to 240 on 32 cores. `hours_lib.py` lets a case pass control's three hours, or its day for drafts.

1. **The reverse of `watched_recording_is_purged`.** While a replaced recording's later part is watched, its first edition is idle and goes. A seek back, or a key or large initialisation kept there, should then fail. Read only.
2. **ffmpeg on live DASH survives the three hours, seemingly by accident** (lead 9 of `parts`). In one run its first edition was not purged. By reading, each request for a segment that is not there yet falls back to that edition's index, which counts as a play. A player that stays behind the edge, and keeps its first template, may lose it. Not tried.
3. **In-place segments took about 1.1 s each** for 190 s, on three origins, after the source's tokens had changed. Then they took 40 ms. All came right. It may be the gateway's pacing, or the load. Seen once, not traced.
4. **Credentials in other media.** ID3 in MPEG-TS, live segments, parts and pictures are not searched either. Read only.
5. **One header given twice keeps only its last value** (`WebClient.send`), though `Links.Permit` provides for several. Read only.
6. **Mirrors of a folder apply to everything below it** (`WebFolder.addMirrors`, `Mirrors.groupOf`). After one failure, a representation with a single `BaseURL` may be read from another one's mirror. Read only.
7. **A replaced edition is not counted as lacking** (`Repair.isCurrent`), so disks swapped one after another, each on a healthy `/health`, could lose it under its viewers. Read only.
8. A fetched channel's first segment became a lasting gap at the start, from a source that failed about one request in six. Seen once.

Not tried: TLS sources, host names with underscores, the day after which drafts go, real browsers, and the viewer library (read only).

### What held

One run each, with scripted players that check every body.

- **Parts through relays,** with 8 boxes and 4 origins: boxes killed and paused; each origin paused; origins killed, wiped and cut off; a scheduler killed. No part was wrong or refused.
- **The same with 40 boxes** (47 relays): 14 killed, 14 paused, 10 cut off, and a takeover. After both origins crashed, the channel stood for about 20 s and then leapt, as documented.
- **Six origins in three sites,** with four events and films being published, through 11 faults: a site lost, three origins at once, splits and wipes. Every recording was whole and in order, also with a site down, and so were the five confirmed films. One live request got 503.
- **Replace, unpublish and purge** in a catalogue of 700 titles, at five homes: 20 commands, most beside a fault. Old URLs gave their own bytes or 404 as due, and bare ones the newest.
- **Fetched LL-HLS** through an encoder's restart with a new map: blocking reloads, parts as byte ranges, files chosen by query, tokens that change in path or query, lagging mirrors, errors and cut answers.
- **Fetched chunked DASH** with answers that were cut, stalled, ended early or came late. No short segment reached a player.
- **In place, on three origins,** 13 kinds of source after their tokens had expired, and `source-headers` on a replaced edition in mid-play.
- **Three hours:** a played edition of its own stayed, and an unplayed one went.

## The core, in 0.7.0

The load average was 70 to 390 on 32 cores, so nothing here judges timing.

### Not shown

1. **A lone corrupt box may keep a viewer slow.** `Download.findSources` resets its wait once a source has begun, and a corrupt link still counts in `holders()`. With one such box and an idle origin, a top-rung player's segments took 4.0 s each, and it met 27 corrupt transfers in ten. Pacing was not ruled out. Seen once, with a patched liar.
2. **A box that claims all and always says "missing" looks only busy** (`Download.onEnd`). It gets no fault or review, and keeps `holders()` above 0, which holds copies of upper rungs back from an origin. By reading.
3. **One false `Have` makes any on-demand pool `slivered` for good** (`Pool.onHave`), though the title has no slivers. By reading; it crashed nothing.
4. **IPv6-only servers are numbered by their place in the file** (`ServerLayout.of`), so adding or retiring an origin, or adding a ledger group, renumbers schedulers, and boxes change shards. With homes that are told at once it cost no request. Homes that poll every five minutes were not tried.
5. **One home can probably take all 400 places of watchers,** since `Watchers` goes by a name that the home picks. By reading.
6. **The monthly limit has no scheduler's calendar until the first poll,** which is by HTTP. A box that starts in a wrong, later month with that port shut should lend a second allowance (`Allowance.followCalendar`). By reading.
7. **With the origin dead and 10 of 50 boxes corrupting,** 8 of 64 requests for a film in slivers got 503. Parity was still being made, so this was not judged.

**Not tried:** a recorded run with a rotation of keys; the ageing of starts by seven days (10,080 ticks, at two a second at best); a change of time zone under a running box; lying relays of parts; the library against a liar; the cap over IPv6, from packets; an `inbound_mbps` above 0; the recorder's `slivers`, `single` and `calm`.

### What held, once each

- **Liars** (patched boxes, against unchanged ones): flipped bits in data, parity, pulls and closes; random fields in `Have`, `Feed`, `Greet`, `Subscribe`, asks, beats and receipts; 10 liars among 50 boxes with slivers and some parity. No wrong byte, and no crash but that of `false_slivers_stop_live_viewers`.
- **A shard** under 84,000 sealed datagrams with odd values, from 50 mock boxes: no process stopped, and no request failed.
- **IPv6:** a cluster with only IPv6, and one with mixed families, each through an added origin, a retired one and an added ledger group. No request was refused or wrong, and boxes were credited.
- **`--hours` and `--monthly-gb`, from packets:** no video outside the hours, also with a POSIX `TZ`. Monthly limits held, plus 5% of headers, through kills, wrong calendars, and a month that turned only at the box.
- **Three regions and 301 titles,** with a fifth of schedulers' datagrams to homes lost and one region's scheduler dead: purge, unpublish, replacement, revocation and its undoing reached every home. Nothing entered the region with `inbound_mbps = 0`. Homes polled by datagram, but it was not shown that any had lost its place as a watcher.
- **Eleven blind starts** of one box with the ledger down: all 127 receipts were credited, and none expired. A `rotate-keys` among them rightly gave 1, so no key changed.

### Records (tools/record, and a second checker of the five promises)

| Seed | Flavour | Faults | Requests | Verified, slots, credit, cap | Deadline |
|---|---|--:|--:|---|---|
| 12001 | `credit`, 120 s | 16 | 12,249 | Held | 12 library fetches late by at most 14 ms, all with deadlines under 1 s (N32) |
| 12002 | `keys`, 150 s | 23 | 14,707 | Held | 52 such, by at most 171 ms; gateways silent for up to 8.7 s (N32), and one refused connections after its restart |

The recorder's own rules also broke: 404 for listed parts (like N11), leases over 4.2 s (like N19), and refusals, late parts, a 23 s freeze and a top rung not regained. The load was 306 and 392 at worst, and none of those was traced. Seed 12002 drew no rotation of keys.

## The operator's tools, in 0.7.0

The machine's load was 60 to 350 on 32 cores.

### Seen, but too small for a case

- `set --fill-mbps 0 --shared-token off`, before any `tokens`, exits with 2 and names only the second option, but filling is then off. `SettingsCommands.Set.run` commits one option at a time. Seen once.
- docs/security.md says to "give `--stolen` on every run" for the master key, but `rotate-keys --stolen` is refused. By reading, `--retire --stolen` alone then passes, with the stolen key still in use.
- A box whose key was dropped has `/health` 200 after a minute, though no scheduler takes its datagrams. Seen once.
- With all three of control's disks hung for 9 s, two had `/health` 200, as had one of the ledger's three. They may have had no entry to store. Seen once.

### From reading, not run

1. `rotate-keys --manifest-key --retire` signs films again before homes know the key, so it should do to them what `new_manifest_key_freezes_live` does to channels. Boxes that have not heard then serve copies that others call corrupt.
2. A leader whose calendar is *behind* stamps a retirement with the last change's time, which shortens the 30 days in a quiet cluster. After a jump ahead the version stands still, so keys retired later do not age, and may fill the 64 places.
3. 0.6.0's `rotate-keys --manifest-key --retire` sends `signs-all`, so control lets it through, though it may not read parity titles' manifests.
4. A directory key's replacement that is finished in a folder without the old key seals no passes, and says nothing (`SealedPassKeys.seal`). Absent homes could then not return.
5. An origin leaves a file that it cannot read just then out of the signing (`OriginStore.manifest`, `resign`), and `--retire` passes. A repeat should mend it.
6. A replica whose folder is replaced while it runs refills, but holds no lock on the new one (`Replica.start`).
7. A bad sector that gives an error, and not wrong bytes, keeps a replica waiting for a new disk (`Supervisor.inspect`). It does not refill.

Not tried: a change of keys above 16 real homes; slow disks; XFS or btrfs; a snapshot under a disk fault; several ledger groups, DASH, low latency or `drain` in the upgrade; `apply` beyond moving schedulers; `migrate`.

### What held

- **Replicas' disks,** each its own ext4 on a loop device, in two runs of about four minutes: power cuts that dropped unflushed writes, I/O errors, full disks, no inodes and freezes, on up to all three of both groups; and a leader's folder deleted, its disk swapped, or its log and snapshot damaged. No replica exited or stuck. `bench ledger` found no wrong balance in 1,840,105 receipts, and all 64 stored suspensions and 44 closes stayed.
- **The upgrade from 0.6.0,** twice, after a restore, under a film and a channel. Each server's step had a kill, pause or cut, and random commands and rotations; replicas were emptied, and taken back to 0.6.0. Of 8,738 requests for the film none was refused or wrong; 22 met their own home's restart. Control's three states were equal, mixed and upgraded, and the periods added up to the balances. Credit was not compared receipt by receipt.
- **Four live publishers,** paused or cut off through `--manifest-key` and its retirement, went on and lost no segment. Once.
- **`--manifest-key` with four homes** that polled about two minutes apart cost nothing. Once.

## The live publisher's fixes

All at fa971b6c, with ffmpeg 5.1, on a machine at four to twelve times its capacity. "0.7.0" means its publisher on a cluster of this code.

### Leads

1. **Seen once:** a still picture, and an encoder that restarts while its publisher is down. The picture got 4 gaps, for segments that the encoder still listed. Probably the cause of `still_picture_hides_other_encoder`.
2. **Read:** the radio ladder of `radio_standby_never_finishes` never has `wroteAdopted`, so it should leap on its own encoder while an origin is away.
3. **Read:** `LiveSource.lastWrittenMs` dates only the last playlist's last segment. If that is a gap without a file, a stored slate, or subtitles made beforehand, a spare's stub should replace the recording.
4. **Read:** a spare that stops after the recording's last index replaces it with less. The manual allows that; the changelog's "No rerun or standby replaces one with less" does not.
5. **Read:** an untyped event that starts above number 1 (epoch numbers, or after a leap) "may slide" in `LiveWindow.maySlideTo`. A restart at the next number, first seen with over half as many segments, should drop its past.
6. **Read:** `ControlClient.stampAt` counts a delayed reply as lifetime. A `publish --live` just after `unpublish`, on a lossy line, may exit with 0 and publish nothing.
7. **Read:** `LiveSeams.Lane.leader` and `owed` also assume that numbers are alike in all playlists. Try drifting numbers with ads, leaps, and a rung that returns.
8. **Seen, untraced, perhaps the harness:** at a load of 400, one watcher got nothing after an encoder's restart. In two runs a home that had been watching lacked `ENDLIST` at its one look 3 s after the publisher's exit, once with 0.7.0's publisher.

### What held, one run each

- ffmpeg restarted by SIGKILL or SIGTERM. HLS: `EVENT`, untyped, sliding, fMP4, `append_list`, epoch numbers, silent sound, and a restart with the same bytes. DASH: with and without a timeline, and with HLS beside it. With no standby, one on the same encoder, or one on a spare; not every combination.
  Recordings lacked only last segments that a killed ffmpeg seems never to have listed. In the epoch run, a whole middle run was missing too, which seems to have been overwritten before its publisher had started again. No URI changed its bytes.
- Takeovers from a publisher of 0.7.0: an HLS event, a sliding window, and DASH.
- `unpublish` or `purge`, followed at once by `--live`, `--standby` or a film. The old publisher exited with 0.
- Reruns on the finished encoder kept the recording; on a spare, in HLS and DASH, they exited with 2.
- Fetched packages with a token (AES-128, fMP4, AC-3) were not refused.

**Not tried:** faults of origins or control, pages, low-latency parts, subtitles, single files, live fetched sources, real players, and servers of 0.7.0.

## The gateway's fixes

The load was 120 to 800. The scripts and logs that it names were not kept.

1. **Channels that have stood still or been replaced for 50 s refuse their last parts, and whole segments, with 503 after 7 to 9 s.** Perhaps a step back.
   With three lenders and three such channels asked for at once (three_still_channels.py), new homes refused 15 of 36 requests in two runs, and homes of 0.7.0 none of 24.
   Without lenders all came, in up to 8 s. A running channel answered within 1 s. soak-a.log has 20 parts refused on one channel, among many other requests.
   One channel alone held in 2 of 2 (one_still_channel_holds.py), so the trigger is not isolated.
   By reading: `EditionParts.covers` counts parts and not time, so `PartFinder.find` and `assemble` ask for parts that origins have forgotten. `await` retries
   whatever may be overload until its patience ends, and never tries the segment. That code is in 0.7.0 too, so the difference may lie in the core.
2. **After a spare took over low-latency DASH, one new home gave 503 for every later segment of both published rungs,** for 14 s until the run ended. The home of 0.7.0 played. Once in 9 takeovers (soak-c.log, dspare). Perhaps `assemble` again.
3. **NO_SCHEDULER for older segments, with both schedulers running** (soak-e.log). The script's burst may have met the limit on grants.
4. **A plain restart of the publisher loses the growing segment's parts** after 40 s (503). The journal says so, but docs/low-latency.md promises two minutes, and neither the README nor limits.md was seen to except it.
5. **A takeover on the same encoder drops a growing DASH segment's connection,** for a standby and for plain `--live`, in both releases (4 takeovers). P-LIVE-20 allows that if the file differs.
6. After a takeover by a standby of 0.7.0, a gateway that had read no index gives 503 for all older parts, since the records are dropped.
7. By reading: the hinted part gives a segment's whole rest, and the playlist then lists that in shares (`-0of2`). A player that used the hint may get media twice. No real player was tried.
8. By reading: `Contents.brink` takes a hole that is still owed for an abandoned segment, and gives 204.
9. By reading: `LiveOrder.entries` takes an absolute URI for an unread segment, so while there are promises it may list keys that never come.

Not run: `liveOrder` on real processes, a shortage under the cap, browsers, paged playlists.

### The excuses, as second reader

| Excuse | Verdict |
|---|---|
| Past lost at a leap | Sound for HLS. Too wide for MPDs: any new edition counts, once a story has two starts. |
| New programme after an origin failed | Too wide: `haveFailed` covers the rest of the story. It should need the past to be out of reach then. |
| Hung rendition's 404 | Too wide: `mayHaveLeftLadder` has no time bound, and takes a short lag or restart. publishing.md gives a 404 no ground there. |
| File that never was | Sound, though wider than a long window. With DASH it covers every unidentified segment. |
| Sliding window's backlog | Unsound for a successor: publishing.md promises what the encoder still lists after an outage, and the newest 40 s first at a start. |
| No seam without timestamps; an ad that goes on | Sound |
| The other encoder's turn | Too wide: one later moment of the other excuses every earlier loss, even long before the takeover. |
| 503 while a story runs | Unsound as a check: it also takes dropped connections, with no fault at all, so it cannot see leads 1, 2, 4 or 5. |
| Absent key in `liveOrder` | Sound by the manual, but any playlist's promise excuses any absent key. |

### What held

With three lenders, homes of both releases, and publishers of both as main and standby: standbys on the same and another encoder, rivals, a paused publisher, an encoder's restart and end,
and a killed origin, lender and scheduler. In about 7,000 answers no published rung's URL gave two sets of labels, and no new home gave 404 for a listed part. Shares of a rest had the right parts.
Where it was checked, no automatic segment in parts mixed rungs.

## Control's fixes

- `KeyReplacement.take` rewrites `join.json` with the enrolment token that it read at its start, now after a wait of up to five minutes.
- After a needless founding, `Enrolled` keeps that founding's marks. If a box enrolled meanwhile, `revoke` may refuse the first cluster's box of the same serial in another region or group.
- A blank control with `init`'s `cluster.toml` asks only those addresses. If every server has moved since, it founds anew, and `RestoreMerge.afterSetback` may not find them before an `apply`.
- `apply` that adds and retires origins commits all else first. If the retirement is then refused, it exits with 2 without confirming that part, such as a lower cap.
- `OnlyCopies` checks eight titles at once, so a live title may pass long before a large film does. That would widen `retiring_misses_end_of_event` without any cut.
- Publishers of 0.7.0 send no `checked`, and are upgraded last, so `retiring_misses_new_title` probably remains for them.

Not tried: enrolment in a crowd through `LatestSettings`, wrong calendars, `recover` during the upgrade, a restore from before a region, 0.6.0 schedulers beside `suspend`.

### What held

- The upgrade from 0.7.0 by the changelog's steps, once, under load: two ledger groups, two origins, 2,234 requests with none refused or wrong, and 119 of 119 live segments across a takeover. Tokens, a revocation, `--shared-token off`, the ISP table and the closed period were unchanged. 0.7.0's control and ledger backups restored, and no period paid twice.
- Blank control started after the others, also with new directory and manifest keys: titles, caches and a live event stayed.
- Blank control started first: the cap, the ISP table, devices' tokens, a replaced enrolment token and a stolen epoch all came back right.

## The ledger's fixes

- `Ceiling.extended` scales by the late group's own calendar length, not by the length that gave the ceiling. After `--length-s`, or a start that was guessed after a restore, a close that is finished late can multiply a long period's ceiling. For an added group (start unknown) it adds too little.
- `Onlookers.attend` runs under `scheduleWithFixedDelay`, so one unchecked exception ends it silently. A report that parses with a null `sighting` or `cluster` might do that: no start, or no more reports.
- `Onlookers.hasLeader` takes a deposed leader's word, as just after a pause, and is never asked again.
- `restore --index` on a sound group with one lagging replica restores that one and spares two. It should then stay out, and say "restore the rest".
- An image of an added group's folder from just after `ledger found` contains `founded`. Putting three back overrides every sighting.
- An added group with blank but founded folders is spared as "newer than the backup", with advice to add `--all-lost`, which then changes nothing.
- `Rejoin.waived` stays set. `recover` on one of two restored replicas, and a later silence of the spared third, may let the two go on.
- `Reconciliation.isStale` compares counts of periods, not names.
- `SightingDesk.take` syncs under one lock for all groups: up to 512 writes a second on control with 256 groups.
- Not tried: a mix of 0.7.0 and this build, power cuts, hung disks.

### What held

- Two groups under viewing, 483 receipts: kills of a whole group, with one disk wiped or old, or with control and a scheduler; a paused leader; two killed closes. No false alarm, no balance fell, and the periods added up. Neither close was seen to stop between the groups.
- `founded` three times over, with a late third replica.
- `restore --index` spares the one survivor of two lost disks. Emptying the other two again and `recover` brought back its credit.
- `restore` goes on over damaged snapshots, and spares damaged logs whose snapshots hold more.

### Seen once, without a case

- With that survivor spared, the two restored replicas advise "restore the rest", and the survivor says only "follower, no leader". Only `restore`'s own output gives the safe remedy.
- With one character of `replica/cluster` changed on all three, `restore` set aside later credit without `--accept-loss`. `Restore.holdsMore` counts another's folder as empty, so a wrong `--index` with `--data` should do the same.

## The fixes of the ports, and of who may lend

- A request whose header lines end in a bare LF now gets 400, where 0.7.0 gave 200. Hand-written health probes may do that, and the changelog is silent. Seen once on each.
- `porters_outlive_isp_marks`, with half the wards on 0.7.0 and judged early (60 to 86 s, so inside the 103 s): one datagram of 29 bytes went from a ward of 0.8.0 to a marked box. Nobody lodged. Not traced, nor run with the full wait.
- After a restore from before its region, a restarted box had `/health` 200 though its only scheduler was unlisted; one that had not restarted had 503. Meanwhile `revoke` and `explain --box` call such a box "not the id of a box in this cluster".
- The directory's retransmissions are also charged only afterwards (`Outlet.onResent`). Steady loss there was not tried.
- Not run: `crowd_stops_enrolment`, `suspended_box_keeps_its_relay`, cut account lists, and callers that vanish in the middle of a reply.
