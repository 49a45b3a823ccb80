# Health is what homes see

**Problem.** `status` asked servers how they were, and servers could only speak of each other. Four faults passed it, each reproduced on real processes at 0.6.0:

| Fault | Got | `status` |
|---|---|---|
| Answers leave from another address than was asked | 3 of 3 segments refused | 0 |
| The ledger's ports are shut to homes | Nothing credited in 200 s | 0 |
| Each sync takes 3 s under the ledger | 0 receipts answered in 60 s, 566 waiting | 0 |
| One origin of three is shut to homes | 36 Mbps sent, against 48 | 0 |

A check for each would miss the next one. Only homes know, in all four.

## What carries the word

A word is one number: a service, a server, whether it failed, and how long ago. A message has up to twelve.

| Carrier | Verdict |
|---|---|
| A box's beat | **Used.** Idle boxes send nothing else, and the shard has checked the address. |
| An ask | Not used. Its source address can be forged, which would give one liar any number of networks. |
| The report of played bytes, over TCP, or since [by datagram](polls-by-datagram.md) with a cookie | **Used.** Viewers send it anyway. With UDP shut there is no datagram to carry the complaint, so datagrams alone cannot do. A home that has nothing played to report makes a call only when a complaint changes. Viewing figures can be a further field of it. |
| The poll by which a home that cannot enrol looks for control | **Used,** with the token's hash, since that home has no key |
| `status` tries each port itself | Not built. It runs inside the operator's network, where the ports are open. |

So each of a scheduler's two ports is reported on through the other. If both are shut at every scheduler, nobody hears.

## Who judges

| Option | Verdict |
|---|---|
| Each scheduler, added up by whoever looks | A liar speaks at every scheduler and counts that often. The rule would be written three times: in Java, in the page and in the alerts. |
| The accused server, told by schedulers | Liars could make that cost origins times schedulers. No origin can know that it is not the last. |
| **Control's leader** | One rule, and it already decides which origins are absent. It asks eight schedulers a round for at most 10,240 voices each, and reads a server only while it is blamed. `status` fails anyway while there is no leader. |

A scheduler keeps the 128 networks with the lowest salted hashes. For a beat from any other, a shard pays one hash and one comparison. A limit on the rate of words would have let liars use it up.

## What the model found

`JudgeTest` runs the real homes' notes, samples and judge against a modelled cluster. It failed twice on the first design, and thinking about its cases found two more faults.

| Fault | Change |
|---|---|
| Two outages of the homes' own lines, 30 s apart, blamed two origins for 38% and 26% of their homes | A connection clears an origin unless something else answered while its request was due |
| An origin that takes connections and sends nothing was held back for 2% of the time. A retest wiped the request that was still open. | A retest waits until the request has become a miss |
| A home behind a firewall tries every origin, so it alone speaks of the idle ones, and could have had them held back | A home that all of a kind fail counts only if most are like it |
| Homes without UDP retry all night, while content ones say nothing | A home speaks only while it starts, plays or lends, and only of what it needed in the last minute |

A review found two more, which the model then showed on 8 seeds of 8. Neither fix was run on real processes.
Idle boxes held all 16 places of their network, so its frozen viewers went unheard. Now homes that play, fetch, earn or enrol each have 16 places of their own, and the network still has one vote.
One liar's tiny uploads at one origin made a busy one look idle. Now it must be as far behind in bytes too, unless it starts no upload. Bytes are compared between origins, since a slow one may fill a small share.

A grace after each restart would have had to be 95 s, the life of a complaint. Instead a word has its age, and counts only if the judge saw the server at work by then.

## Refusals

I guessed that a frozen player shows as refusals in the core. With four hls.js players under a cap of 4 Mbps, three froze for 30 to 45 s. The core had refused each only once or twice, since it keeps
trying after the gateway has given up, and `status` passed. So the gateway's 503s count too. In the next run all four froze, and `status` failed from 20 s later until three played again.
Without a fallback the players stepped down, none froze, and `status` passed.

## Giving a share back

An origin without a share gets no passes, so the evidence against it ends. A timer alone would leave `status` failing for minutes after the cure. A bare connection alone passes an origin whose packets are lost later.
So both are used: homes retest at the pace of their reports, which does not grow with the fleet, and each relapse doubles the least wait.

Control only marks the origin as standing back. The share moves by the same cut, confirmation and lease as ever.

## An origin that trickles

To a home it looks like its own thin line, and to the origin like thin lines of all its homes. Only a comparison tells, so a viewer that crawls at an origin with room tries up to two more.
It keeps away if one is twice as fast, and says so if one is four times as fast. Control then treats the origin like a hidden one.

One origin of three had a tenth of the line that its homes needed. Before, 16 and 26 requests of about 580 were refused from 20 s into the fault, and `status` passed. Now none was: the origin sent nothing, and `status` named it.
The mark of 2% downgraded was missed, with 4% and 16%, at a load of 227 on 32 cores. Those downgrades fell on 18 of the 24 homes, after all had left the slow origin.
A second run, at a load of 130 to 220, downgraded 2 of 618 and refused 1, so it missed too. With a third of the line, at a load of up to 590, 5 of 863 were refused and half were downgraded. None ran on a quiet machine.

## A way that loses large packets

Homes connected, so every origin counted uploads and bytes, and all alike. Nothing bore out the complaints of one or two networks. An origin's counts said what it had sent, and none said what had arrived.

| Count | Verdict |
|---|---|
| The share of bytes that were never acknowledged | A liar who acknowledges nothing sets it as high as he likes. |
| Acknowledged bytes | Small answers get through, and so do the first packets where a middlebox cuts in later. |
| **Uploads of more than a packet that were acknowledged whole** | No liar can lower it. Complaints are borne out if it has stood still for 30 s while some upload was lost. |

An upload is lost if its connection ends after a timeout with nothing acknowledged since. So a line that is only thin loses none, and nor does an origin of 0.6.0, which has neither count.
Both come from the `TCP_INFO` that the cap already reads, and from one more reading when a connection ends in mid-upload.
The same counts bear out refusals, since a home that gets an upload's first bytes says that the origin has served it. One home that still gets its uploads hides the fault, until three networks complain.

`explain --homes` once listed a playing home by a word that was 141 s old. Each scheduler named its own worst, so one to which a home had since said that it was well named nothing. Now all are asked again about those that any has named.

## The floating address

The source was chosen once, at the start. Looking again every second would mend that trigger, but not a cloud's NAT to a second private address, which no setting names.
Now each datagram says where it arrived, and a byte for each of 16,384 hashes of peers remembers it, since notices and receipts' answers leave later. Its cost on a busy shard was not measured.

## On real processes

Two origins, four boxes and twelve viewers, all on one address, at a load of 80 to 300 on 32 cores. One run.

| Shut to homes | Named after | Cleared after |
|---|--:|--:|
| One scheduler's UDP port | 42 s | 2 s |
| Every shard's answers | 36 s | 3 s |
| The ledger's answers | 75 s | 2 s |
| One scheduler's TCP port | 50 s | 5 s |
| Every scheduler's TCP port | 71 s | 1 s |
| Every origin's answers | 17 s | 1 s |
| One origin's answers | 27 s | 4 s |
| Control's port | 88 s | 2 s |

With one origin of three shut, the other two sent 51 Mbps, against 48 before.

Nothing was found of a cluster with no homes, of a healthy one, while the homes' own lines were dead for 12 or 45 s, or in a rolling restart of all eleven servers.

## One hidden replica

With the UDP port of the ledger's leader shut to homes, its followers relayed and boxes were paid, but `status` passed for 150 s. Boxes spoke only of the group.
Now they also speak of each replica that they call, and blame one only while the group pays them. On real processes it was named after 88 and 89 s, and nothing was in 150 s without the fault.

| Option | Why not |
|---|---|
| A follower that relays is unhealthy | It names the wrong server, and one repeated batch makes it relay |
| The leader stands aside | One liar could then force elections, and relaying already pays everyone |
| Boxes also try idle followers | New traffic under the cap, from every box, for a fault that is named as soon as it harms anyone |

## What it cannot tell

- A liar who blames an idle server that no other network needs looks just like the one box of a hidden ledger. It gets an alarm, and an idle origin's share goes to busy ones.
- A liar who really fetches four times what an origin sends, from another, can still make it look idle, if no other network speaks for it, as when its homes are of 0.6.0. It then looks just like the only homes of a slow origin.
  Also demanding that the origin use little of its own share adds nothing: with even shares, a quarter of another's bytes is at most a quarter of its own share. So the share goes where it can be used, and the harm is the alarm.
- Within one network there is only the majority of those that came first. A fault that hits a few homes of a single address is not named.
- A hidden ledger replica that no box calls, or one of control, harms nobody and is not named. Nor is a failure to renew keys.

## Details, as of 0.7.0

Homes can lie, so each network (a /24 or /48) has one vote. A complaint is believed if it comes from:

- three networks or more, that are a fifth of those that need the server, and that another server of its kind serves; or
- most networks, if they are three or more, or the server's own counts show that it serves next to nobody. For refusals, origins must count a shortage, or that no upload of theirs is acknowledged.

So one liar can raise an alarm only about an idle server that no other network needs. An origin is idle if it starts no upload, or has at most a quarter of both the most uploads and the most bytes of any. A ledger group is judged as a whole.

An origin is `slow` if homes get four times as much from another; they then keep away for up to three minutes. An origin is held back only while another serves homes. It gets its share again once homes reach it, when it restarts, and for a trial every ten minutes. After a relapse it waits a minute, and then twice as long each time.
