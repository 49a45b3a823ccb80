# Editions: drafts, old editions and titles in place

## Drafts have names

In 0.2.0 an id got its name only at the commit, so `purge` could not find what a killed publish had left. Now control records the name when it gives out the id. The same record lets a later run resume.

Resuming and skipping compare the SHA-256s that the origins hold. File sizes and times would spare reading the package, but a wrong match would mix two encodings under one id, which boxes keep for good. So
an unchanged title is read in full, and over HTTP downloaded in full.

Many titles go at once through the ordinary commands, and wait for players once; no batch commands were needed. On a shared 32-core machine at a load of 15, with two origins, 300 titles of 250 KB took
4.1 s (1.3 s when unchanged), and 5,000 of 4 KB took 13 s.

## When an old edition goes

| Option | Why not, or why |
|---|---|
| A fixed time after it was replaced | Cuts off whoever paused, or keeps every edition for the worst case. |
| When origins stop serving it | Boxes serve nearly everything, so origins do not see it played. |
| When schedulers hear no ask for it | Chosen. It costs a shard one bit for each ask. |

The allowed pause is the title's running time, between 5 minutes and 3 hours; those bounds are a judgement, not a measurement. On real processes, an edition that nobody played went 7 minutes after it was
replaced (origins count an upload as use for two), and one that was being played went 5 minutes after its last request.

Asks alone were not enough: a home that plays from its own cache makes none. Playing 75 segments so, slowly and with a 90 s pause, the last 25 were 404. Such a home now names replaced editions in its
sealed report after each poll of the directory, and polls at least once a minute while it plays from its cache. All 75 then played, and the edition went 414 s after the last.

Replaced editions have a map of their own in a page. Among the titles, a 0.2.0 box would have found the old one by name.

## Titles in place

A file for each link would take a 4 KB block for 0.65 KB, so 64 share one: a title of 200 segments has 130 KB of links. Gzip gives the file its checksum.

At first one stamp for the whole title said whose links were newer. A test found an origin that had missed a title's move, then took a new token, and so never accepted the new URL. Each link now has its own stamp.

There is no reading ahead from the source: boxes stock every 128th segment, so it would mostly pay for bytes that nobody asked for. From nginx on the same machine, an uncached 1 MB segment reached the gateway's caller in
25 ms (median of 80). A distant store has not been measured.

## Details, as of 0.6.0

An origin reads an in-place title's manifests again only every 5 s while that does not help.

## Details, as of 0.7.0

After a read from an in-place source has timed out, the next reads from that host get 45 s, and 30 s to begin, until one is quick. An origin rereads a title's manifests at most once a second.
When a title is published from a new URL, no URL changes until all files have been compared. A new control leader counts the idle times of editions anew.
