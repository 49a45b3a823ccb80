# Polls by datagram

**Problem.** A poll by HTTP cost a scheduler about 250 µs and 36 system calls, on a new connection each time, since a home of a large fleet polls every five minutes. With reports and look-ups that was half of its CPU.

## One exchange or two

| Option | Verdict |
|---|---|
| The report rides on the poll, as in the trial | Not built. A report whose datagram is unanswered may have been counted, so it can never be sent elsewhere. Every home of a dead scheduler would lose five minutes of bytes to "unconfirmed". |
| **The poll, and then the report** | A report goes only to a scheduler that has just answered, as before. The poll's answer also brings the cookie. It costs two more datagrams for each viewer's poll, 0.03 a request. |
| A version number on beats | Ends no polls while the catalogue changes between them, and viewers do not beat. |

## What HTTP had given for nothing

| It gave | Now |
|---|---|
| A proven address. Words and viewing are weighed by network, so one liar with forged addresses would have had any number of votes. | A cookie over the home, its network and the half minute |
| Proof that the TCP port is open, which new homes need. Homes that poll by datagram would never have noticed it shut, and `status` would have passed. | A scheduler whose port has been idle for 15 s declines polls. That costs one by HTTP when the port works, and sends every home to it when it does not. |
| A home that left a scheduler which failed it. With short answers arriving and long ones not, it would have stayed, and behind, for good. | After any failure of HTTP, the next call there is by HTTP |
| Lanes under a small cap | A datagram is answered only if nobody waits and there is room at once. Otherwise the home comes by HTTP, and waits in its lane. |
| A thread on which nonsense could throw | The shard's thread catches everything from these handlers, and declines |

For the TCP port I also weighed having one poll in 64 go by HTTP. Those who failed would keep complaining while the others said nothing, so a few bad routes would have passed for a fifth of the homes.
What is left: a port that is shut to some networks only is noticed by those of their homes that need something long, and no longer by all.

A way that drops large packets passes a quiet poll and loses a look-up. Had any answer counted as a cure, every look-up would have waited 300 ms. So only a routine poll whose answer is padded to full size does.

## Which scheduler a URL is of

A home knows schedulers by URL and shards by address. It first took a URL's place in the list for its scheduler's, which is wrong once one has two hosts. An independent trial found every home throwing at each poll, without pause, once the first scheduler died.
The directory could have listed the URLs by scheduler, but 0.6.0 reads that list. So a home matches port and address, or else counts two hosts for each. With names, one port and only some schedulers on two hosts it cannot tell: it then polls by HTTP, and reports nothing of the directory's health.

## What it gained

`bench placement --mix homes --rate 30000`, one shard, on a quiet 32-core EPYC. The variants ran side by side on eight cores each, three times, before porters. No grant was wrong.

| | Requests per CPU-second | p99.9, ms | Bytes allocated a request |
|---|---|---|--:|
| By HTTP | 37,200; 46,500; 43,500 | 12; 4; 12 | 2,310 |
| By datagram, with reports in JSON | 61,700; 59,500; 62,800 | 6; 4; 6 | 1,000 |
| With reports packed, and plain answers kept | 54,300; 59,300; 55,800 | **185**; 5; 7 | 800 |

So datagrams saved 6.8 µs of 23, and no call fell back to HTTP. The trial had halved the cost of a mix with fewer asks.

**Packing showed no gain in the whole process,** and if anything a loss. Its mix also had homes show a tally, as real ones do, so the rows are not quite alike. In one profile of each, the calls fell from 1.00 to 0.64 µs a request,
beside 4.1 and 4.2 for the shard, and it was kept for that and for the garbage. The mix's homes all poll from one version, which flatters the answers that are kept.

## On real processes

Two homes, one run each.

| Trial | Result |
|---|---|
| Half of the answers lost; datagrams over 1,000 bytes lost | Played bytes were counted exactly, and a new title was found |
| Schedulers and boxes of 0.6.0 | The same, by HTTP |
| Every scheduler's TCP port shut | `status` named both after 89 s. It did not within 150 s when no home lent, since only beats then carry the word; its own complaint that none lends was set aside. |

## Details, as of 0.7.0

| The home uses HTTP | Because |
|---|---|
| For its first poll, for parts, and with control or another region | It has no socket yet, or no shard to go through |
| If the scheduler declines | The answer is too long, or nobody has used the TCP port for 15 s. New homes need that port, and cannot say that it is shut. |
| If two tries of 150 ms, or of twice the last round trip, go unanswered | The way loses datagrams, the scheduler is of 0.6.0, or its share has no room at once |
| After that, until a routine poll has passed at full size both ways | A way may lose only large ones. That is tried after a minute at most, and then ever more rarely, down to once an hour. |
| After HTTP has failed, until it works | So that it leaves a scheduler from which it can get nothing long |

## Since then

- **A home whose poll fails says so by datagram,** once it blames that scheduler. That call has only words. As a report, its number would have made an unanswered one pass for a repeat.
  With every TCP port shut and no box lending, `status` named both schedulers after about 63 and 88 s, and passed for 150 s before.
- **Two schedulers of one shard, on one host's consecutive ports,** give the same ring as one of two. A home then polled one through the other. A count in the directory would change a hash that schedulers of 0.6.0 make again.
  But only a scheduler's first port serves the directory, so each has one shard just if the ring's highest port is a URL's. The choice of shards still goes by the ring alone, as 0.6.0's must.
- **Names** are looked up where nothing else tells whose a URL is.
- **Datagrams have a lane of their own,** since [waiting replies shut them out for good](bugs/polls_keep_each_other_on_http.md).
